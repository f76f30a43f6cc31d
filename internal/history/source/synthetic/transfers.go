package synthetic

import (
	"math/big"
	"math/bits"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
)

// This file holds Config.HasTransfers: every second transaction is an ERC-20 transfer, and addresses repeat.

const (
	// Ranks are log-uniform, which is Zipf's law with exponent 1. So the first sender has a tenth of
	// the transactions, the first token an eighth of the transfers, and the first recipient a twentieth.
	senderCount    = maxTransactionCount
	tokenCount     = 256
	recipientCount = 1 << 20
	// transferFailurePeriod is the mean distance between transfers that revert, and so have no log.
	transferFailurePeriod = 16
	// transferDataSize is the selector and two arguments.
	transferDataSize = 4 + 2*common.HashLength
)

var (
	transferSelector = crypto.Keccak256([]byte("transfer(address,uint256)"))[:4]
	transferTopic    = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))
)

// account is a key that anybody can derive. It also serves as the nonce of signatures, which
// then cost two multiplications in place of one on the curve.
type account struct {
	address      common.Address
	key, inverse *big.Int
	// x and yParity describe the public key.
	x       *big.Int
	yParity uint
}

// getAccounts builds the senders on first use.
var getAccounts = sync.OnceValue(func() []account {
	accounts, random := make([]account, senderCount), stream(0).deriveStream(labelAccounts)
	for index := range accounts {
		var secret [32]byte
		random.fillBytes(secret[:])
		key := crypto.ToECDSAUnsafe(secret[:]) // All but 2^-128 of the values are valid.
		encoded, scalar := crypto.FromECDSAPub(&key.PublicKey), new(big.Int).SetBytes(secret[:])
		accounts[index] = account{
			address: crypto.PubkeyToAddress(
				key.PublicKey,
			),
			key:     scalar,
			inverse: new(big.Int).ModInverse(scalar, crypto.S256().Params().N),
			x:       new(big.Int).SetBytes(encoded[1:33]),
			yParity: uint(encoded[64] & 1),
		}
	}
	return accounts
})

// signDigest returns the ECDSA signature of a, with the low s of EIP-2.
func (a *account) signDigest(digest []byte, nonce *account) (yParity uint, r, s *big.Int) {
	order := crypto.S256().Params().N
	s = new(big.Int).Mul(nonce.x, a.key)
	s.Add(s, new(big.Int).SetBytes(digest))
	s.Mod(s.Mul(s, nonce.inverse), order)
	if negated := new(big.Int).Sub(order, s); negated.Cmp(s) < 0 {
		return nonce.yParity ^ 1, nonce.x, negated
	}
	return nonce.yParity, nonce.x, s
}

// drawRank returns a value in [0, count) whose probability falls as 1/(rank+1).
func (s *stream) drawRank(count int) uint64 {
	// Each power of two is equally likely. Integers give every machine the same ledger.
	octave := s.drawBelow(uint64(bits.Len(uint(count)) - 1))
	return 1<<octave - 1 + s.drawBelow(1<<octave)
}

func deriveAddress(label, rank uint64) (address common.Address) {
	random := stream(0).deriveStream(label).deriveStream(rank)
	random.fillBytes(address[:])
	return address
}

// parties is what the body, the receipts and the bloom must agree on for one transaction.
type parties struct {
	sender           *account
	recipient, token common.Address
	amount           common.Hash
	hasFailed        bool
}

func (p blockPlan) drawParties(index int) (drawn parties) {
	random := p.key.deriveStream(labelParties).deriveStream(uint64(index))
	drawn.sender = &getAccounts()[random.drawRank(senderCount)]
	if rank := random.drawRank(recipientCount); rank < senderCount {
		drawn.recipient = getAccounts()[rank].address
	} else {
		drawn.recipient = deriveAddress(labelRecipients, rank)
	}
	drawn.token = deriveAddress(labelTokens, random.drawRank(tokenCount))
	drawn.amount = common.BigToHash(new(big.Int).SetUint64(random.drawUint64()))
	drawn.hasFailed = random.drawBelow(transferFailurePeriod) == 0
	return drawn
}

func (p blockPlan) isTransfer(index int) bool { return p.hasTransfers && index%2 == 1 }

// countOtherTransactions counts the transactions from index on that are no transfers.
func (p blockPlan) countOtherTransactions(index int) int {
	if p.hasTransfers {
		return (p.transactionCount - index + 1) / 2
	}
	return p.transactionCount - index
}

// reserveTransfers takes the bytes and the logs of the transfers from those of the other transactions.
func (p *blockPlan) reserveTransfers() {
	count := p.transactionCount / 2
	p.hasTransfers = true
	p.logCount -= count
	p.callDataSize = max(0, p.callDataSize-count*(transferDataSize+common.HashLength))
}

// getEvent returns the log of a successful transfer, without its bloom.
func (t parties) getEvent() *event {
	topics := []common.Hash{transferTopic, common.BytesToHash(t.sender.address[:]), common.BytesToHash(t.recipient[:])}
	return &event{address: t.token, topics: topics}
}

func (p blockPlan) addTransfersToBloom(bloom *types.Bloom) {
	for index := 1; p.hasTransfers && index < p.transactionCount; index += 2 {
		if transfer := p.drawParties(index); !transfer.hasFailed {
			logged := transfer.getEvent()
			bloom.Add(logged.address[:])
			for _, topic := range logged.topics {
				bloom.Add(topic[:])
			}
		}
	}
}

func (p blockPlan) writeTransferReceipt(buffer rlp.EncoderBuffer, index int) {
	transfer, receipt := p.drawParties(index), buffer.List()
	buffer.WriteUint64(uint64(p.getTransactionType(index)))
	buffer.WriteBool(!transfer.hasFailed)
	buffer.WriteUint64(p.getCumulativeGas(index + 1))
	logs := buffer.List()
	if !transfer.hasFailed {
		writeLog(buffer, transfer.getEvent(), transfer.amount[:])
	}
	buffer.ListEnd(logs)
	buffer.ListEnd(receipt)
}

// writeSignedFields writes the fields of a transaction whose sender is one of the accounts.
func (e *encoder) writeSignedFields(buffer rlp.EncoderBuffer, p blockPlan, index, dataSize int) {
	drawn, transactionType := p.drawParties(index), p.getTransactionType(index)
	unsigned := appendList(nil, func(fields rlp.EncoderBuffer) {
		e.writeFeeFields(fields, transactionType)
		if p.isTransfer(index) {
			fields.WriteBytes(drawn.token[:])
			fields.WriteUint64(0) // value
			fields.WriteBytes(
				slices.Concat(transferSelector, common.BytesToHash(drawn.recipient[:]).Bytes(), drawn.amount[:]),
			)
		} else {
			fields.WriteBytes(drawn.recipient[:])
			fields.WriteUint64(e.random.drawUint64()) // value
			fields.WriteBytes(e.drawBytes(dataSize))
		}
		if transactionType != types.LegacyTxType {
			fields.ListEnd(fields.List()) // access list
		}
	})
	fields, _, _ := rlp.SplitList(unsigned) // appendList has written a list.
	signed, firstV := slices.Concat([]byte{transactionType}, unsigned), uint64(0)
	if transactionType == types.LegacyTxType { // EIP-155
		signed, firstV = appendList(nil, func(extended rlp.EncoderBuffer) {
			_, _ = extended.Write(fields) // Writes to memory do not fail.
			extended.WriteUint64(ChainID)
			extended.WriteUint64(0)
			extended.WriteUint64(0)
		}), 35+2*ChainID
	}
	yParity, r, s := drawn.sender.signDigest(
		crypto.Keccak256(signed),
		&getAccounts()[(uint64(p.key)+uint64(index))%senderCount],
	)
	_, _ = buffer.Write(fields)
	buffer.WriteUint64(firstV + uint64(yParity))
	buffer.WriteBigInt(r)
	buffer.WriteBigInt(s)
}
