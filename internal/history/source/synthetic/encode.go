package synthetic

import (
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/bitutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// originTimestamp is the timestamp of block 0: 2020-01-01T00:00:00Z.
	originTimestamp = 1_577_836_800
	// slotDuration separates header timestamps, whatever Config.BlockInterval is.
	slotDuration = 12 * time.Second
	// blockGasLimit fits maxTransactionCount transactions.
	blockGasLimit = 120_000_000
	baseFee       = params.GWei
	// failurePeriod is the mean distance between failures among the transactions
	// without logs.
	failurePeriod = 8
)

// encoder holds the reusable buffers for generating one piece.
type encoder struct {
	random      stream
	randomBytes []byte
	envelope    []byte
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

// appendList appends the RLP list whose content writeContent writes.
func appendList(output []byte, writeContent func(rlp.EncoderBuffer)) []byte {
	buffer := rlp.NewEncoderBuffer(nil)
	list := buffer.List()
	writeContent(buffer)
	buffer.ListEnd(list)
	output = buffer.AppendToBytes(output)
	_ = buffer.Flush() // Without a writer, Flush only returns the buffer to its pool.
	return output
}

// appendPiece is appendList with an encoder that draws from random.
func appendPiece(output []byte, random stream, writeContent func(*encoder, rlp.EncoderBuffer)) []byte {
	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	e.random = random
	return appendList(output, func(buffer rlp.EncoderBuffer) { writeContent(e, buffer) })
}

// drawBytes returns size pseudorandom bytes that are valid until the next call.
func (e *encoder) drawBytes(size int) []byte {
	e.randomBytes = slices.Grow(e.randomBytes[:0], size)[:size]
	e.random.fillBytes(e.randomBytes)
	return e.randomBytes
}

func (p blockPlan) computeBloom() (bloom types.Bloom) {
	for index := range p.logCount {
		bitutil.ORBytes(bloom[:], bloom[:], p.getEvent(index).bloom[:])
	}
	p.addTransfersToBloom(&bloom)
	return bloom
}

func (p blockPlan) appendHeader(output []byte, parent ledger.Hash, roots trieRoots, bloom types.Bloom) []byte {
	return appendPiece(output, p.key.deriveStream(labelHeader), func(e *encoder, buffer rlp.EncoderBuffer) {
		var nonce types.BlockNonce
		buffer.WriteBytes(parent[:])
		buffer.WriteBytes(types.EmptyUncleHash[:])
		buffer.WriteBytes(e.drawBytes(common.AddressLength)) // fee recipient
		buffer.WriteBytes(e.drawBytes(common.HashLength))    // state root
		buffer.WriteBytes(roots.transactions[:])
		buffer.WriteBytes(roots.receipts[:])
		buffer.WriteBytes(bloom[:])
		buffer.WriteUint64(0) // difficulty
		buffer.WriteUint64(p.number)
		buffer.WriteUint64(blockGasLimit)
		buffer.WriteUint64(p.getCumulativeGas(p.transactionCount))
		buffer.WriteUint64(originTimestamp + p.number*uint64(slotDuration/time.Second))
		buffer.WriteBytes(nil)                            // extra data
		buffer.WriteBytes(e.drawBytes(common.HashLength)) // RANDAO mix
		buffer.WriteBytes(nonce[:])
		buffer.WriteUint64(baseFee)
		buffer.WriteBytes(types.EmptyWithdrawalsHash[:])
	})
}

func (p blockPlan) appendBody(output []byte) []byte {
	return appendPiece(output, p.key.deriveStream(labelBody), func(e *encoder, buffer rlp.EncoderBuffer) {
		transactions := buffer.List()
		remainingSize := p.callDataSize
		for index := range p.transactionCount {
			dataSize := 0
			if !p.isTransfer(index) {
				dataSize = e.random.drawShare(remainingSize, p.countOtherTransactions(index))
			}
			remainingSize -= dataSize
			e.writeTransaction(buffer, p, index, dataSize)
		}
		buffer.ListEnd(transactions)
		buffer.ListEnd(buffer.List()) // ommers
		buffer.ListEnd(buffer.List()) // withdrawals
	})
}

func (e *encoder) writeTransaction(buffer rlp.EncoderBuffer, p blockPlan, index, dataSize int) {
	transactionType := p.getTransactionType(index)
	e.envelope = appendList(append(e.envelope[:0], transactionType), func(fields rlp.EncoderBuffer) {
		if p.hasTransfers {
			e.writeSignedFields(fields, p, index, dataSize)
			return
		}
		e.writeUnsignedFields(fields, transactionType, dataSize)
		e.writeSignature(fields, transactionType, p.getCurvePoint(index))
	})
	if transactionType == types.LegacyTxType {
		_, _ = buffer.Write(e.envelope[1:]) // Writes to memory do not fail.
	} else {
		buffer.WriteBytes(e.envelope)
	}
}

// writeFeeFields writes the fields before the recipient.
func (e *encoder) writeFeeFields(buffer rlp.EncoderBuffer, transactionType byte) {
	if transactionType != types.LegacyTxType {
		buffer.WriteUint64(ChainID)
	}
	buffer.WriteUint64(e.random.drawBelow(1 << 16)) // nonce
	if transactionType == types.DynamicFeeTxType {
		buffer.WriteUint64(e.random.drawBelow(baseFee)) // priority fee
	}
	buffer.WriteUint64(baseFee + e.random.drawBelow(3*baseFee))                    // gas price or fee cap
	buffer.WriteUint64(meanTransactionGas + gasSpread + e.random.drawBelow(1<<20)) // gas limit
}

func (e *encoder) writeUnsignedFields(buffer rlp.EncoderBuffer, transactionType byte, dataSize int) {
	e.writeFeeFields(buffer, transactionType)
	buffer.WriteBytes(e.drawBytes(common.AddressLength)) // recipient
	buffer.WriteUint64(e.random.drawUint64())            // value
	buffer.WriteBytes(e.drawBytes(dataSize))
	if transactionType != types.LegacyTxType {
		buffer.ListEnd(buffer.List()) // access list
	}
}

func (e *encoder) writeSignature(buffer rlp.EncoderBuffer, transactionType byte, curvePoint []byte) {
	v := e.random.drawBelow(2)
	if transactionType == types.LegacyTxType {
		v += 35 + 2*ChainID // EIP-155
	}
	// EIP-2 limits s to half the curve order, and RLP forbids a leading zero.
	s := e.drawBytes(common.HashLength)
	s[0] = byte(1 + e.random.drawBelow(0x7e))
	buffer.WriteUint64(v)
	buffer.WriteBytes(curvePoint)
	buffer.WriteBytes(s)
}

func (p blockPlan) appendReceipts(output []byte) []byte {
	return appendPiece(output, p.key.deriveStream(labelReceipts), func(e *encoder, buffer rlp.EncoderBuffer) {
		logIndex, remainingSize := 0, p.logDataSize
		for index := range p.transactionCount {
			if p.isTransfer(index) {
				p.writeTransferReceipt(buffer, index)
				continue
			}
			logCount := e.random.drawShare(p.logCount-logIndex, p.countOtherTransactions(index))
			receipt := buffer.List()
			buffer.WriteUint64(uint64(p.getTransactionType(index)))
			buffer.WriteBool(logCount > 0 || e.random.drawBelow(failurePeriod) != 0) // status
			buffer.WriteUint64(p.getCumulativeGas(index + 1))
			logs := buffer.List()
			for range logCount {
				dataSize := e.random.drawShare(remainingSize, p.logCount-logIndex)
				writeLog(buffer, p.getEvent(logIndex), e.drawBytes(dataSize))
				logIndex, remainingSize = logIndex+1, remainingSize-dataSize
			}
			buffer.ListEnd(logs)
			buffer.ListEnd(receipt)
		}
	})
}

func writeLog(buffer rlp.EncoderBuffer, event *event, data []byte) {
	log := buffer.List()
	buffer.WriteBytes(event.address[:])
	topics := buffer.List()
	for index := range event.topics {
		buffer.WriteBytes(event.topics[index][:])
	}
	buffer.ListEnd(topics)
	buffer.WriteBytes(data)
	buffer.ListEnd(log)
}
