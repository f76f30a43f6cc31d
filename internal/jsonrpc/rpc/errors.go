package rpc

import (
	"errors"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// JSON-RPC error codes of EIP-1474. Other errors get -32000. viem retries only
// codeInternalError and codeLimitExceeded, so those mark exactly the conditions
// that a retry may resolve. geth's -32002 and -32003 are not used: viem retries
// neither, and after -32003 it does not try its fallback transports.
const (
	codeMethodNotFound = -32601
	codeInvalidParams  = -32602
	codeInternalError  = -32603
	codeLimitExceeded  = -32005
)

// codedError is an error with a JSON-RPC error code.
type codedError struct {
	code    int
	message string
}

func (e codedError) Error() string  { return e.message }
func (e codedError) ErrorCode() int { return e.code }

// keepErrorCode is wrapFetchError for an error that may have its own code.
func keepErrorCode(err error) error {
	if coded, ok := errors.AsType[gethrpc.Error](err); ok {
		return coded
	}
	return wrapFetchError(err)
}

// wrapFetchError marks a failed fetch as a condition that a retry may resolve, unless it needs an upgrade.
func wrapFetchError(err error) error {
	if err == nil || errors.Is(err, ledger.ErrUpgradeRequired) {
		return err
	}
	return fetchError{err}
}

// fetchError is a failed fetch that a retry may resolve.
type fetchError struct{ error }

func (fetchError) ErrorCode() int  { return codeInternalError }
func (e fetchError) Unwrap() error { return e.error }
