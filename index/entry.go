// Package index maps transaction hashes and addresses to the positions of transactions, with proofs that no
// position is missing. It does no I/O. docs/transaction-index.md specifies the formats.
//
// An Entry is a fingerprint of a hash or an address, and a position. A run is the binary Merkle trie of the
// entries of an aligned range of blocks, and the signers sign its root as a commitment.RunRoot. A bucket is the
// entries of a run that start with one Prefix: ProveBucket proves one, and CheckBucket checks that proof.
//
// Fingerprints can collide, so a position is only a candidate until its transaction has been read.
package index

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// fingerprintSize gives 1 query in 25,000 a false candidate among 11 billion entries, which is all of mainnet.
	// A chosen collision costs a wallet one item read, as does a transaction that names its address.
	fingerprintSize = 6
	// blockNumberSize holds a number below commitment.MaxSize, and transactionIndexSize one below ledger.MaxItemCount.
	blockNumberSize      = 5
	transactionIndexSize = 3
	// EntrySize is the length of an Entry.
	EntrySize = fingerprintSize + blockNumberSize + transactionIndexSize
	// RecentBlockCount is the number of newest blocks for which nodes keep the signed roots of single-block runs. It
	// covers a run of 256 blocks, the time until that is final, and as much again for its placement.
	RecentBlockCount = 512
)

// Fingerprint is the first bytes of SHA-256 of a transaction hash or an address.
type Fingerprint [fingerprintSize]byte

// ComputeFingerprint returns the fingerprint of the 32 bytes of a transaction hash or the 20 of an address.
func ComputeFingerprint(key []byte) Fingerprint {
	digest := sha256.Sum256(key)
	return Fingerprint(digest[:])
}

// Position locates a transaction.
type Position struct {
	BlockNumber, TransactionIndex uint64
}

// Entry is a fingerprint, a block number and a transaction index, big-endian. The entries of one fingerprint thus
// sort in the ledger's order.
type Entry [EntrySize]byte

// NewEntry returns the entry of a position within the limits of a ledger.
func NewEntry(fingerprint Fingerprint, position Position) (entry Entry) {
	copy(entry[:], fingerprint[:])
	packed := position.BlockNumber<<(8*transactionIndexSize) | position.TransactionIndex
	binary.BigEndian.PutUint64(entry[fingerprintSize:], packed)
	return entry
}

// GetFingerprint returns the entry's fingerprint.
func (e Entry) GetFingerprint() Fingerprint { return Fingerprint(e[:]) }

// GetPosition returns the entry's position.
func (e Entry) GetPosition() Position {
	packed := binary.BigEndian.Uint64(e[fingerprintSize:])
	return Position{packed >> (8 * transactionIndexSize), packed % (1 << (8 * transactionIndexSize))}
}

func compareEntries(a, b Entry) int { return bytes.Compare(a[:], b[:]) }

// ListAddresses returns the addresses that a transaction touches, possibly more than once: its sender, its recipient
// or the contract that it creates, the emitters of its logs, and each topic that starts with 12 zero bytes.
func ListAddresses(transaction *types.Transaction, receipt *types.Receipt) []common.Address {
	sender := ledger.RecoverSender(transaction)
	addresses := []common.Address{sender}
	if recipient := transaction.To(); recipient != nil {
		addresses = append(addresses, *recipient)
	} else {
		addresses = append(addresses, crypto.CreateAddress(sender, transaction.Nonce()))
	}
	for _, log := range receipt.Logs {
		addresses = append(addresses, log.Address)
		for _, topic := range log.Topics {
			if address := common.BytesToAddress(topic[:]); common.BytesToHash(address[:]) == topic {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// TouchesAddress reports whether ListAddresses has address.
func TouchesAddress(transaction *types.Transaction, receipt *types.Receipt, address common.Address) bool {
	return slices.Contains(ListAddresses(transaction, receipt), address)
}

// BuildBlockRun returns the run of one verified block. It takes about 0.2 ms per transaction, to recover the senders.
// A transaction of an unknown type gives ledger.ErrUpgradeRequired.
func BuildBlockRun(number uint64, block ledger.Block) (*Run, error) {
	body, err := ledger.DecodeBody(block.Body)
	if err != nil {
		return nil, err
	}
	receipts, err := ledger.DecodeReceipts(block.Receipts)
	if err != nil {
		return nil, err
	}
	if len(receipts) != len(body.Transactions) {
		return nil, fmt.Errorf("%w: block %d has %d transactions and %d receipts",
			ledger.ErrMalformed, number, len(body.Transactions), len(receipts))
	}
	var entries []Entry
	for transactionIndex, transaction := range body.Transactions {
		position := Position{number, uint64(transactionIndex)}
		entries = append(entries, NewEntry(ComputeFingerprint(transaction.Hash().Bytes()), position))
		for _, address := range ListAddresses(transaction, receipts[transactionIndex]) {
			entries = append(entries, NewEntry(ComputeFingerprint(address[:]), position))
		}
	}
	run := NewRun(entries)
	run.transactionCount = len(body.Transactions)
	return run, nil
}

// SelectPositions returns the positions of those entries that have fingerprint, in the order of entries.
func SelectPositions(entries []Entry, fingerprint Fingerprint) (positions []Position) {
	for _, entry := range entries {
		if entry.GetFingerprint() == fingerprint {
			positions = append(positions, entry.GetPosition())
		}
	}
	return positions
}
