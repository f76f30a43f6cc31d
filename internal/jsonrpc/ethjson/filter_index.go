package ethjson

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// maxIndexedAddressCount bounds the index reads of one filter. Those of more addresses cost more than the headers.
	maxIndexedAddressCount = 16
	// A topic with smallNumberZeroCount leading zero bytes is probably an amount, an ID or the zero address. Those are
	// in most blocks.
	smallNumberZeroCount = 24
)

// SelectIndexedAddresses returns addresses of which the transaction of every matching log touches one, or nil. It
// prefers a topic, which usually names an account, to the emitter, which is usually a busy contract.
func (f *LogFilter) SelectIndexedAddresses() (addresses []common.Address) {
	var accounts, smallNumbers []alternatives
	for _, topic := range f.topics {
		switch zeroCounts := countLeadingZeros(topic); {
		case len(topic) == 0 || slices.Min(zeroCounts) < common.HashLength-common.AddressLength:
		case slices.Max(zeroCounts) < smallNumberZeroCount:
			accounts = append(accounts, topic)
		default:
			smallNumbers = append(smallNumbers, topic)
		}
	}
	for _, values := range slices.Concat(accounts, []alternatives{f.addresses}, smallNumbers) {
		if len(values) > 0 && len(values) <= maxIndexedAddressCount {
			for _, value := range values {
				addresses = append(addresses, common.BytesToAddress(value))
			}
			break
		}
	}
	return addresses
}

func countLeadingZeros(values alternatives) (counts []int) {
	for _, value := range values {
		counts = append(counts, len(value)-len(bytes.TrimLeft(value, "\x00")))
	}
	return counts
}
