package ethjson

import (
	"encoding/json"
	"errors"
	"math/big"
	"os"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// gasCase is an entry of testdata/receipt-gas.json, which sdk/js runs too.
type gasCase struct {
	IsOld             bool     `json:"is_old"`
	IsBeforeAmsterdam bool     `json:"is_before_amsterdam"`
	GasLimits         []uint64 `json:"gas_limits"`
	ReceiptGas        []uint64 `json:"receipt_gas"`
	HeaderGas         uint64   `json:"header_gas"`
	// GasUsed is nil if the block needs an upgrade. An element is nil if its receipt omits the field.
	GasUsed []*uint64 `json:"gas_used"`
}

func (c gasCase) encodeBlock(t *testing.T, blobGasUsed uint64) ledger.Block {
	header := &types.Header{
		Number: big.NewInt(1), Time: ledger.KnownForkTime + 1, GasUsed: c.HeaderGas, BlobGasUsed: &blobGasUsed,
		WithdrawalsHash: new(ledger.Hash), ParentBeaconRoot: new(ledger.Hash), RequestsHash: new(ledger.Hash),
	}
	if c.IsOld {
		header.Time = ledger.KnownForkTime
	}
	if !c.IsBeforeAmsterdam {
		header.BlockAccessListHash = new(ledger.Hash)
		header.SlotNumber = new(uint64)
	}
	var body types.Body
	var receipts types.Receipts
	for index, gasLimit := range c.GasLimits {
		body.Transactions = append(body.Transactions, types.NewTx(&types.LegacyTx{Gas: gasLimit}))
		receipts = append(receipts, &types.Receipt{CumulativeGasUsed: c.ReceiptGas[index]})
	}
	block, err := ledger.EncodeBlock(types.NewBlockWithHeader(header).WithBody(body), receipts)
	if err != nil {
		t.Fatal(err)
	}
	return block
}

func TestGasUsedIsTrueOrAbsent(t *testing.T) {
	var cases map[string]gasCase
	data, err := os.ReadFile("testdata/receipt-gas.json")
	if err = errors.Join(err, json.Unmarshal(data, &cases)); err != nil {
		t.Fatal(err)
	}
	for name, test := range cases {
		block := test.encodeBlock(t, 0)
		receipts, err := FormatReceipts(block, nil)
		if test.GasUsed == nil {
			_, logsErr := DecodeLogs(block)
			if !errors.Is(err, ledger.ErrUpgradeRequired) || !errors.Is(logsErr, ledger.ErrUpgradeRequired) {
				t.Errorf("%s: errors are %v and %v, expected ErrUpgradeRequired", name, err, logsErr)
			}
			continue
		}
		actual := make([]*uint64, len(receipts))
		for index, receipt := range receipts {
			if gas, isPresent := receipt["gasUsed"].(hexutil.Uint64); isPresent {
				actual[index] = new(uint64(gas))
			} else if receipt["cumulativeGasUsed"] != nil {
				t.Errorf("%s: receipt %d has cumulativeGasUsed without gasUsed", name, index)
			}
		}
		if err != nil || !reflect.DeepEqual(actual, test.GasUsed) {
			t.Errorf("%s: got %v, %v", name, receipts, err)
		}
	}
}

func TestBlobGasThatDiffersFromTheHeaderNeedsAnUpgrade(t *testing.T) {
	_, err := FormatReceipts(gasCase{}.encodeBlock(t, params.BlobTxBlobGasPerBlob), nil)
	if !errors.Is(err, ledger.ErrUpgradeRequired) {
		t.Errorf("error is %v, expected ErrUpgradeRequired", err)
	}
}
