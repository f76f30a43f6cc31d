package ethrpc

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const recordedNumber = 19433902

// recordedProvider answers for every block number with the recorded replies.
type recordedProvider struct {
	block            json.RawMessage
	receipts         []json.RawMessage
	hasBlockReceipts bool
}

func (p *recordedProvider) BlockNumber() hexutil.Uint64                   { return recordedNumber + 64 }
func (p *recordedProvider) GetBlockByNumber(string, bool) json.RawMessage { return p.block }

func (p *recordedProvider) GetBlockReceipts(string) ([]json.RawMessage, error) {
	if !p.hasBlockReceipts {
		return nil, errors.New("method not allowed")
	}
	return p.receipts, nil
}

func (p *recordedProvider) GetTransactionReceipt(hash common.Hash) json.RawMessage {
	for _, receipt := range p.receipts {
		if bytes.Contains(receipt, []byte(`"transactionHash":"`+hash.Hex())) {
			return receipt
		}
	}
	return nil
}

func loadResult[T any](t testing.TB, name string) T {
	var reply struct{ Result T }
	if err := json.Unmarshal(testfixture.ReadFile(t, "rpc", name), &reply); err != nil {
		t.Fatal(err)
	}
	return reply.Result
}

func openProvider(t *testing.T, configure func(*recordedProvider)) *Source {
	provider := &recordedProvider{
		block:            loadResult[json.RawMessage](t, "block-19433902.json"),
		receipts:         loadResult[[]json.RawMessage](t, "receipts-19433902.json"),
		hasBlockReceipts: true,
	}
	configure(provider)
	handler := rpc.NewServer()
	if err := handler.RegisterName("eth", provider); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return openSource(t, server.URL, new(uint64(2*recordedNumber)))
}

func TestRecordedProviderReplies(t *testing.T) {
	for _, hasBlockReceipts := range []bool{true, false} {
		opened := openProvider(t, func(p *recordedProvider) { p.hasBlockReceipts = hasBlockReceipts })
		block, err := opened.ReadBlock(t.Context(), recordedNumber)
		if expected := loadResult[struct{ Hash ledger.Hash }](t, "block-19433902.json").Hash; err != nil || ledger.HashHeader(block.Header) != expected {
			t.Errorf("hasBlockReceipts = %t: hash differs, error = %v", hasBlockReceipts, err)
		}
		opened.options.Confirmations = nil
		extent, err := opened.fetchExtent(t.Context())
		if err != nil || extent != (source.Extent{BlockCount: recordedNumber + 65, FinalCount: recordedNumber + 1, FinalHash: ledger.HashHeader(block.Header)}) {
			t.Errorf("extent = %+v, %v", extent, err)
		}
	}
}

func TestWrongRepliesAreRejected(t *testing.T) {
	t.Parallel()
	insertDigit := func(data []byte, field string) []byte {
		return bytes.Replace(data, []byte(`"`+field+`":"0x`), []byte(`"`+field+`":"0x1`), 1)
	}
	for expected, configure := range map[string]func(*recordedProvider){
		"reported hash":     func(p *recordedProvider) { p.block = insertDigit(p.block, "gasLimit") },
		"transactions root": func(p *recordedProvider) { p.block = insertDigit(p.block, "value") },
		"withdrawals root":  func(p *recordedProvider) { p.block = insertDigit(p.block, "amount") },
		"receipts root":     func(p *recordedProvider) { p.receipts[0] = insertDigit(p.receipts[0], "cumulativeGasUsed") },
		"170 receipts":      func(p *recordedProvider) { p.receipts = p.receipts[1:] },
		"not found":         func(p *recordedProvider) { p.receipts = nil },
	} {
		if _, err := openProvider(t, configure).ReadBlock(t.Context(), recordedNumber); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	opened := openProvider(t, func(*recordedProvider) {})
	_, blockErr := opened.ReadBlock(t.Context(), 5)
	_, _, hashErr := opened.ReadHashes(t.Context(), 5, 1)
	for _, err := range []error{blockErr, hashErr} {
		if err == nil || !strings.Contains(err.Error(), "the reply is for block 19433902") {
			t.Errorf("wrong number: error = %v", err)
		}
	}
}

func TestBlockTimeIsThatOfTheExpectedBlock(t *testing.T) {
	opened := openProvider(t, func(*recordedProvider) {})
	_, hashes, err := opened.ReadHashes(t.Context(), recordedNumber, 1)
	if err == nil {
		_, err = opened.ReadBlockTime(t.Context(), recordedNumber, hashes[0])
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := opened.ReadBlockTime(t.Context(), recordedNumber, common.Hash{1}); err == nil {
		t.Error("the time of a block with another hash was returned")
	}
}
