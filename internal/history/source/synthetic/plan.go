package synthetic

import (
	"github.com/ethereum/go-ethereum/core/types"
)

const (
	// payloadPerTransaction and payloadPerLog give a 200 kB block about 170
	// transactions and 330 logs, so verifying it has a realistic per-item cost.
	payloadPerTransaction = 1200
	payloadPerLog         = 600
	// maxTransactionCount and maxLogCount are the sizes of the tables. Blocks
	// above 1.2 MB have larger items instead of more.
	maxTransactionCount = 1024
	maxLogCount         = 2048

	// Mean encoded sizes without the variable-length data, in bytes.
	transactionOverhead = 125
	receiptOverhead     = 9
	logOverhead         = 110
	// logDataDivisor gives logs a quarter of the variable-length data.
	logDataDivisor = 4

	// A transaction uses meanTransactionGas plus or minus gasSpread.
	meanTransactionGas = 100_000
	gasSpread          = 50_000
)

// blockID names one of the at most two blocks that ever have a number.
type blockID struct {
	number uint64
	// isOrphan selects the variant that a reorganization replaces.
	isOrphan bool
}

func (id blockID) deriveKey(seed uint64) stream {
	label := uint64(labelFinal)
	if id.isOrphan {
		label = labelOrphan
	}
	return stream(seed).deriveStream(label).deriveStream(id.number)
}

// generator maps block IDs to plans. It is immutable.
type generator struct {
	seed         uint64
	sizes        sizeModel
	hasTransfers bool
}

// blockPlan holds everything on which the header, the body and the receipts of
// a block must agree, so that each can be generated without the other two.
type blockPlan struct {
	number                     uint64
	key                        stream
	transactionCount, logCount int
	callDataSize, logDataSize  int
	// With hasTransfers, the logs and sizes above are those of the other transactions.
	hasTransfers bool
}

func (g generator) planBlock(id blockID) blockPlan {
	plan := blockPlan{number: id.number, key: id.deriveKey(g.seed)}
	payloadSize := g.sizes.computePayloadSize(id.number, plan.key)
	if payloadSize == 0 {
		return plan
	}
	plan.transactionCount = min(1+payloadSize/payloadPerTransaction, maxTransactionCount)
	plan.logCount = min(payloadSize/payloadPerLog, maxLogCount)
	dataSize := payloadSize - plan.transactionCount*minPayloadSize - plan.logCount*logOverhead
	if plan.logCount > 0 {
		plan.logDataSize = dataSize / logDataDivisor
	}
	plan.callDataSize = dataSize - plan.logDataSize
	if g.hasTransfers {
		plan.reserveTransfers()
	}
	return plan
}

// getTransactionType returns dynamic-fee for 3 transactions in 4.
func (p blockPlan) getTransactionType(index int) byte {
	return byte(min(p.key.deriveStream(labelType).deriveStream(uint64(index))%8, types.DynamicFeeTxType))
}

// getCumulativeGas returns the gas used by the first count transactions.
func (p blockPlan) getCumulativeGas(count int) uint64 {
	if count == 0 {
		return 0
	}
	return uint64(count)*meanTransactionGas + uint64(p.key.deriveStream(labelGas).deriveStream(uint64(count))%gasSpread)
}

func (p blockPlan) getCurvePoint(transactionIndex int) []byte {
	return getTables().curvePoints[(uint64(p.key)+uint64(transactionIndex))%maxTransactionCount][:]
}

func (p blockPlan) getEvent(logIndex int) *event {
	return &getTables().events[(uint64(p.key)+uint64(logIndex))%maxLogCount]
}
