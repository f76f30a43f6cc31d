package rpc

// JSON-RPC error codes of EIP-1474 and geth. Other errors get -32000.
const (
	codeMethodNotFound      = -32601
	codeInvalidParams       = -32602
	codeResourceUnavailable = -32002
	codeResponseTooLarge    = -32003
	codeLimitExceeded       = -32005
)

// codedError is an error with a JSON-RPC error code.
type codedError struct {
	code    int
	message string
}

func (e codedError) Error() string  { return e.message }
func (e codedError) ErrorCode() int { return e.code }

// wrapFetchError marks a failed fetch as a condition that a retry may resolve.
func wrapFetchError(err error) error {
	if err == nil {
		return nil
	}
	return codedError{codeResourceUnavailable, err.Error()}
}
