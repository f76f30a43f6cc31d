package ethjson

import (
	"encoding/json"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Package rpc compares the output with geth's byte for byte, across all forks.

func loadResult[T any](t *testing.T, name string) T {
	var reply struct{ Result T }
	if err := json.Unmarshal(testfixture.ReadFile(t, "rpc", name+"-19433902.json"), &reply); err != nil {
		t.Fatal(err)
	}
	return reply.Result
}

// assertSubset allows extra fields: the recorded replies predate blockTimestamp.
func assertSubset(t *testing.T, path string, expected, actual any) {
	switch expected := expected.(type) {
	case map[string]any:
		for name, value := range expected {
			assertSubset(t, path+"."+name, value, actual.(map[string]any)[name])
		}
	case []any:
		for i, value := range expected {
			assertSubset(t, path+"[]", value, actual.([]any)[i])
		}
	default:
		if expected != actual {
			t.Errorf("%s = %v, expected %v", path, actual, expected)
		}
	}
}

func TestOutputMatchesRecordedProviderReplies(t *testing.T) {
	body := loadResult[struct {
		Transactions types.Transactions
		Withdrawals  types.Withdrawals
	}](t, "block")
	decoded := types.NewBlockWithHeader(loadResult[*types.Header](t, "block")).WithBody(types.Body{Transactions: body.Transactions, Withdrawals: body.Withdrawals})
	block, err := ledger.EncodeBlock(decoded, loadResult[types.Receipts](t, "receipts"))
	if err != nil {
		t.Fatal(err)
	}
	convertToJSON := func(value any, formatErr error) (result any) {
		encoded, err := json.Marshal(value)
		if formatErr != nil || err != nil || json.Unmarshal(encoded, &result) != nil {
			t.Fatal(formatErr, err)
		}
		return result
	}
	expected := loadResult[Object](t, "block")
	delete(expected, "totalDifficulty")
	assertSubset(t, "block", expected, convertToJSON(FormatBlock(block, true)))
	assertSubset(t, "header", convertToJSON(FormatHeader(block)), expected)
	assertSubset(t, "body", Object{"transactions": expected["transactions"], "withdrawals": expected["withdrawals"]}, convertToJSON(FormatBody(block)))
	assertSubset(t, "receipts", loadResult[any](t, "receipts"), convertToJSON(FormatReceipts(block, computeBlobGasPrice(decoded.Header(), selectConfig(big.NewInt(1), nil)))))
}

// Frontier allowed signatures with S in the upper half of the range.
func TestRecoverSenderAcceptsFrontierSignature(t *testing.T) {
	key := crypto.ToECDSAUnsafe(common.Hash{1}.Bytes())
	v, r, s := types.MustSignNewTx(key, types.FrontierSigner{}, &types.LegacyTx{}).RawSignatureValues()
	transaction := types.NewTx(&types.LegacyTx{V: big.NewInt(27 + 28 - v.Int64()), R: r, S: new(big.Int).Sub(crypto.S256().Params().N, s)})
	if sender := ledger.RecoverSender(transaction); sender != crypto.PubkeyToAddress(key.PublicKey) {
		t.Errorf("sender = %s", sender)
	}
	if sender := ledger.RecoverSender(types.NewTx(&types.DynamicFeeTx{})); sender != (common.Address{}) {
		t.Errorf("sender of an unsigned transaction = %s", sender)
	}
}

func TestComputeBlobGasPrice(t *testing.T) {
	mainnet := params.MainnetChainConfig
	excess := 10 * mainnet.BlobScheduleConfig.Cancun.UpdateFraction
	for name, test := range map[string]struct {
		chainID      int64
		config       *params.ChainConfig
		time, excess uint64
		expected     string
	}{
		"configured":       {1, mainnet, *mainnet.CancunTime, excess, "22026"},
		"built in":         {1, nil, *mainnet.CancunTime, excess, "22026"},
		"other config":     {1, params.HoodiChainConfig, *mainnet.CancunTime - 1, excess, "<nil>"},
		"unknown chain":    {7, mainnet, *mainnet.CancunTime, excess, "<nil>"},
		"excess too large": {1, mainnet, *mainnet.CancunTime, math.MaxUint64, "<nil>"},
	} {
		price := computeBlobGasPrice(&types.Header{Time: test.time, ExcessBlobGas: &test.excess}, selectConfig(big.NewInt(test.chainID), test.config))
		if price.String() != test.expected {
			t.Errorf("%s: price = %v, expected %s", name, price, test.expected)
		}
	}
}

func TestLoadChainConfig(t *testing.T) {
	if config, err := LoadChainConfig(" Mainnet"); err != nil || config != params.MainnetChainConfig {
		t.Errorf("mainnet: %v, %v", config, err)
	}
	expected, err := LoadChainConfig(testfixture.GetPath(t, "execution-apis", "genesis.json"))
	if err != nil || expected.ChainID.Uint64() != 3503995874084926 {
		t.Fatalf("genesis file: %v, %v", expected, err)
	}
	bare, _ := json.MarshalIndent(expected, "\r", " ")
	if config, err := ParseChainConfig(append([]byte("\ufeff"), bare...)); err != nil || !reflect.DeepEqual(config, expected) {
		t.Errorf("bare config with a BOM: %v, %v", config, err)
	}
}

func TestLoadChainConfigRejectsInvalidFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	for text, expected := range map[string]string{
		``:                              "empty",
		`{`:                             "unexpected end",
		`{"config":null}`:               "chainId",
		`{"chainId":0}`:                 "chainId",
		`{"chainId":1,"londonBlock":0}`: "fork ordering",
	} {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadChainConfig(path); err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), path) {
			t.Errorf("%q: error = %v, expected %q and the path", text, err, expected)
		}
	}
}

func FuzzParseChainConfig(f *testing.F) {
	mainnet, _ := json.Marshal(params.MainnetChainConfig)
	f.Add(mainnet)
	f.Add([]byte(`{"config":{"chainId":5}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if config, err := ParseChainConfig(data); err == nil && len(data) > 0 && config.ChainID.Sign() <= 0 {
			t.Fatalf("accepted chain ID %d", config.ChainID)
		}
	})
}

func BenchmarkFormatMainnetBlocks(b *testing.B) {
	blocks := testfixture.LoadMainnetBlocks(b)
	for b.Loop() {
		for _, block := range blocks {
			if _, err := FormatBlock(block, true); err != nil {
				b.Fatal(err)
			}
		}
	}
}
