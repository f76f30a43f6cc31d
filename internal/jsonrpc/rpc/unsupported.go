package rpc

import "encoding/json"

// unsupportedPrefix matches the pattern by which ethers recognizes an
// unsupported method, "the method .* does not exist". ethers ignores the code.
const unsupportedPrefix = "the method requested does not exist here: Nuvola serves block history only, and this method needs "

var (
	errNeedsState            = codedError{codeMethodNotFound, unsupportedPrefix + "account state; use a full node"}
	errNeedsTransactionPool  = codedError{codeMethodNotFound, unsupportedPrefix + "a transaction pool; use a full node"}
	errNeedsTransactionIndex = codedError{codeMethodNotFound, unsupportedPrefix +
		"a transaction index; use eth_getTransactionByBlockNumberAndIndex or eth_getBlockReceipts, or start the endpoint with --hint-url or --index-transactions"}
)

// ignored is an optional argument of any type.
type ignored = *json.RawMessage

// unsupportedAPI explains why the common eth methods outside block history
// fail. Any other method gets the server's generic error, with the same code.
type unsupportedAPI struct{}

func (unsupportedAPI) Call(_, _, _, _ ignored) error          { return errNeedsState }
func (unsupportedAPI) CreateAccessList(_, _, _ ignored) error { return errNeedsState }
func (unsupportedAPI) EstimateGas(_, _, _, _ ignored) error   { return errNeedsState }
func (unsupportedAPI) GetBalance(_, _ ignored) error          { return errNeedsState }
func (unsupportedAPI) GetCode(_, _ ignored) error             { return errNeedsState }
func (unsupportedAPI) GetProof(_, _, _ ignored) error         { return errNeedsState }
func (unsupportedAPI) GetStorageAt(_, _, _ ignored) error     { return errNeedsState }
func (unsupportedAPI) GetStorageValues(_, _ ignored) error    { return errNeedsState }
func (unsupportedAPI) GetTransactionCount(_, _ ignored) error { return errNeedsState }
func (unsupportedAPI) SimulateV1(_, _ ignored) error          { return errNeedsState }

func (unsupportedAPI) GetRawTransactionByHash(ignored) error { return errNeedsTransactionIndex }
func (unsupportedAPI) GetTransactionByHash(ignored) error    { return errNeedsTransactionIndex }
func (unsupportedAPI) GetTransactionReceipt(ignored) error   { return errNeedsTransactionIndex }

func (unsupportedAPI) SendRawTransaction(ignored) error { return errNeedsTransactionPool }
func (unsupportedAPI) SendTransaction(ignored) error    { return errNeedsTransactionPool }
