package rpcproxy

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// DefaultMethods is the entry of Options.Methods for the methods of a public endpoint.
const DefaultMethods = "default"

// subject is what the first parameter of a history method selects.
type subject int

const (
	subjectBlock subject = iota + 1
	subjectTransaction
	subjectLogs
)

var (
	blockMethods = []string{
		"eth_getBlockByNumber", "eth_getBlockByHash", "eth_getHeaderByNumber", "eth_getHeaderByHash", "eth_getBlockReceipts",
		"eth_getBlockTransactionCountByNumber", "eth_getBlockTransactionCountByHash",
		"eth_getTransactionByBlockNumberAndIndex", "eth_getTransactionByBlockHashAndIndex",
		"eth_getRawTransactionByBlockNumberAndIndex", "eth_getRawTransactionByBlockHashAndIndex",
		"eth_getUncleCountByBlockNumber", "eth_getUncleCountByBlockHash", "eth_getUncleByBlockNumberAndIndex", "eth_getUncleByBlockHashAndIndex",
		"debug_getRawHeader", "debug_getRawBlock", "debug_getRawReceipts",
	}
	transactionMethods = []string{"eth_getTransactionByHash", "eth_getTransactionReceipt", "eth_getRawTransactionByHash", "debug_getRawTransaction"}
	// otherReadMethods read public data.
	otherReadMethods = []string{
		"eth_getLogs", "eth_getFilterLogs", "eth_blockNumber", "eth_chainId", "eth_config", "eth_syncing",
		"eth_call", "eth_createAccessList", "eth_estimateGas", "eth_simulateV1",
		"eth_getBalance", "eth_getCode", "eth_getProof", "eth_getStorageAt", "eth_getStorageValues", "eth_getTransactionCount",
		"eth_baseFee", "eth_blobBaseFee", "eth_feeHistory", "eth_gasPrice", "eth_maxPriorityFeePerGas",
		"net_listening", "net_peerCount", "net_version", "web3_clientVersion", "web3_sha3",
	}
	// effectMethods send transactions that are already signed, or change subscriptions and filters.
	effectMethods = []string{
		"eth_sendRawTransaction", "eth_sendRawTransactionSync", "eth_subscribe", "eth_unsubscribe",
		"eth_newFilter", "eth_newBlockFilter", "eth_newPendingTransactionFilter", "eth_getFilterChanges", "eth_uninstallFilter",
	}
	// readOnlyPrefixes start the methods outside DefaultMethods that are known to have no effect.
	readOnlyPrefixes = []string{"debug_trace", "trace_", "txpool_"}
	// signingPrefixes start the methods that use the upstream's keys. No pattern matches those.
	signingPrefixes = []string{"eth_sign", "eth_sendtransaction", "eth_resend", "personal_", "account_"}
)

// getSubject returns 0 unless method reads history.
func getSubject(method string) subject {
	switch {
	case slices.Contains(blockMethods, method):
		return subjectBlock
	case slices.Contains(transactionMethods, method):
		return subjectTransaction
	case method == "eth_getLogs":
		return subjectLogs
	}
	return 0
}

// isReadOnly is false for an unknown method.
func isReadOnly(method string) bool {
	return getSubject(method) != 0 || slices.Contains(otherReadMethods, method) ||
		slices.ContainsFunc(readOnlyPrefixes, func(prefix string) bool { return strings.HasPrefix(method, prefix) })
}

// allowList is a set of method names and patterns "NAMESPACE_*".
type allowList map[string]bool

func parseAllowList(entries []string) (allowList, error) {
	allowed, entryPattern := allowList{}, regexp.MustCompile(`^[a-z0-9]+_(\*|[a-z0-9]\w*)$`)
	for _, entry := range entries {
		switch entry = strings.TrimSpace(entry); {
		case strings.EqualFold(entry, DefaultMethods):
			for _, method := range slices.Concat(blockMethods, transactionMethods, otherReadMethods, effectMethods) {
				allowed[method] = true
			}
		case entryPattern.MatchString(entry):
			allowed[entry] = true
		default:
			return nil, fmt.Errorf("invalid upstream method %q: expected a case-sensitive name such as eth_call, a pattern such as txpool_*, or %s", entry, DefaultMethods)
		}
	}
	return allowed, nil
}

func (a allowList) matchMethod(method string) bool {
	if a[method] {
		return true
	}
	namespace, _, _ := strings.Cut(method, "_")
	return a[namespace+"_*"] && !slices.ContainsFunc(signingPrefixes, func(prefix string) bool { return strings.HasPrefix(strings.ToLower(method), prefix) })
}
