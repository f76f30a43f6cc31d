package synthetic

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

// tables holds values that are too expensive to compute per block. A block uses
// consecutive entries and never repeats one, so they do not make it compressible.
type tables struct {
	// curvePoints holds x coordinates on secp256k1. With one of them as r, a
	// signature with any s recovers to some sender, so nothing has to be signed.
	curvePoints [maxTransactionCount][32]byte
	events      [maxLogCount]event
}

// event is the indexed part of a log. Its precomputed bloom gives a header its
// logs bloom without generating the receipts or storing 256 bytes per block.
type event struct {
	address common.Address
	topics  []common.Hash
	bloom   types.Bloom
}

// maxTopicCount is the EVM's limit (LOG4).
const maxTopicCount = 4

// getTables builds the tables on first use: most processes never need them.
var getTables = sync.OnceValue(func() *tables {
	result := new(tables)
	random := stream(0).deriveStream(labelTables)
	for index := range result.curvePoints {
		result.curvePoints[index] = drawCurvePoint(&random)
	}
	for index := range result.events {
		result.events[index] = drawEvent(&random)
	}
	return result
})

func drawCurvePoint(random *stream) [32]byte {
	const evenYPrefix = 0x02
	compressed := [33]byte{evenYPrefix}
	for { // Half of all x coordinates are on the curve.
		random.fillBytes(compressed[1:])
		if _, err := crypto.DecompressPubkey(compressed[:]); err == nil && compressed[1] != 0 {
			return [32]byte(compressed[1:])
		}
	}
}

func drawEvent(random *stream) event {
	result := event{topics: make([]common.Hash, 1+random.drawBelow(maxTopicCount))}
	random.fillBytes(result.address[:])
	result.bloom.Add(result.address[:])
	for index := range result.topics {
		random.fillBytes(result.topics[index][:])
		result.bloom.Add(result.topics[index][:])
	}
	return result
}
