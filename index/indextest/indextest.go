// Package indextest has what the tests of the transaction index share.
package indextest

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// CollidingAddresses have the same fingerprint. A birthday search has found them.
var CollidingAddresses = [2]common.Address{
	common.HexToAddress("0xc000000000000000000000000000000001bc2901"),
	common.HexToAddress("0xc000000000000000000000000000000001e56a91"),
}

// BuildRun returns the run of a valid block.
func BuildRun(t testing.TB, number uint64, block ledger.Block) *index.Run {
	t.Helper()
	run, err := index.BuildBlockRun(number, block)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

// SignRoot returns the signed root of the run of the last of hashes, which start at block 0.
func SignRoot(signers *commitmenttest.Signers, hashes []ledger.Hash, run *index.Run) *commitment.RunRoot {
	number := len(hashes) - 1
	root := &commitment.RunRoot{FirstNumber: uint64(number), LastHash: hashes[number], TrieRoot: run.GetRoot()}
	if number > 0 {
		root.ParentHash = hashes[number-1]
	}
	if number >= commitment.RunStride {
		root.StrideHash = hashes[number-commitment.RunStride]
	}
	return ReplaceSignatures(signers, *root)
}

// Scan is the positions of each transaction hash and each address of some blocks, in the order of the ledger.
// It shares no code with package index.
type Scan struct {
	Hashes    map[ledger.Hash]index.Position
	Addresses map[common.Address][]index.Position
}

// ScanBlocks reads blocks, which are in ascending order.
func ScanBlocks(t testing.TB, blocks ...ledger.Block) Scan {
	t.Helper()
	scan := Scan{map[ledger.Hash]index.Position{}, map[common.Address][]index.Position{}}
	for _, block := range blocks {
		header, headerErr := ledger.DecodeHeader(block.Header)
		body, bodyErr := ledger.DecodeBody(block.Body)
		receipts, receiptsErr := ledger.DecodeReceipts(block.Receipts)
		if headerErr != nil || bodyErr != nil || receiptsErr != nil {
			t.Fatal(headerErr, bodyErr, receiptsErr)
		}
		for offset, transaction := range body.Transactions {
			position := index.Position{BlockNumber: header.Number.Uint64(), TransactionIndex: uint64(offset)}
			scan.Hashes[transaction.Hash()] = position
			scan.addTransaction(position, transaction, receipts[offset])
		}
	}
	return scan
}

func (s Scan) addTransaction(position index.Position, transaction *types.Transaction, receipt *types.Receipt) {
	addAddress := func(address common.Address) {
		if !slices.Contains(s.Addresses[address], position) {
			s.Addresses[address] = append(s.Addresses[address], position)
		}
	}
	var signer types.Signer = types.HomesteadSigner{}
	if transaction.ChainId().Sign() > 0 {
		signer = types.NewPragueSigner(transaction.ChainId())
	}
	sender, _ := types.Sender(signer, transaction) // An unsigned transaction has the zero address.
	addAddress(sender)
	if transaction.To() == nil {
		addAddress(crypto.CreateAddress(sender, transaction.Nonce()))
	} else {
		addAddress(*transaction.To())
	}
	for _, log := range receipt.Logs {
		addAddress(log.Address)
		for _, topic := range log.Topics {
			if value := new(big.Int).SetBytes(topic[:]); value.BitLen() <= 8*common.AddressLength {
				addAddress(common.BigToAddress(value))
			}
		}
	}
}
