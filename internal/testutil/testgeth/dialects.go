package testgeth

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// RefuseMethods returns a Dialect.RefuseCall for the methods with one of prefixes.
func RefuseMethods(code int, prefixes ...string) func(string) int {
	return func(method string) int {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(method, prefix) }) {
			return code
		}
		return 0
	}
}

// RefusePeriodically returns a Dialect.RefuseCall for one call in every callCount.
func RefusePeriodically(code int, callCount int64) func(string) int {
	var receivedCount atomic.Int64
	return func(string) int {
		if receivedCount.Add(1)%callCount == 0 {
			return code
		}
		return 0
	}
}

// WrapTypedReceipt puts a typed receipt into an RLP string, as releases of Besu and reth do.
func WrapTypedReceipt(encoded string) string {
	wrapped, _ := rlp.EncodeToBytes(decodeReceipt(encoded)) // A decoded receipt always encodes.
	return hexutil.Encode(wrapped)
}

func decodeReceipt(encoded string) *types.Receipt {
	receipt := new(types.Receipt)
	if err := receipt.UnmarshalBinary(hexutil.MustDecode(encoded)); err != nil {
		panic(fmt.Errorf("geth sent an invalid receipt: %w", err))
	}
	return receipt
}

// DialectWithoutStateRoots has a status in every receipt, as reth and Erigon do.
var DialectWithoutStateRoots = Dialect{
	RewriteObject: func(object Object) {
		if object["root"] != nil {
			object["status"] = "0x1"
			delete(object, "root")
		}
	},
	RewriteRawReceipt: func(encoded string) string {
		receipt := decodeReceipt(encoded)
		if len(receipt.PostState) > 0 {
			receipt.PostState, receipt.Status = nil, types.ReceiptStatusSuccessful
		}
		rewritten, _ := receipt.MarshalBinary() // A decoded receipt always encodes.
		return hexutil.Encode(rewritten)
	},
}
