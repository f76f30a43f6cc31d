package synthetic

import (
	"bytes"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestTransfersMatchTheirLogsAndAddressesAreSkewed(t *testing.T) {
	config := Config{
		Seed:          7,
		BlockCount:    40,
		BlockSize:     100_000,
		HasTransfers:  true,
		HashCacheFile: filepath.Join(t.TempDir(), "cache"),
	}
	source, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	senderCounts := map[common.Address]int{}
	var totalSize, transactionCount, transferCount, failureCount int
	for number := range config.BlockCount {
		block, err := source.ReadBlock(t.Context(), number)
		if err != nil {
			t.Fatal(err)
		}
		header, err := ledger.VerifyBlock(block)
		if _, bloom, _ := ledger.ComputeReceiptsRoot(block.Receipts); err != nil || bloom != header.Bloom {
			t.Fatalf("block %d has error %v, or another bloom than its receipts", number, err)
		}
		body, _ := ledger.DecodeBody(block.Body)
		receipts, _ := ledger.DecodeReceipts(block.Receipts)
		totalSize += block.Size()
		for index, transaction := range body.Transactions {
			sender, err := types.LatestSigner(NewChainConfig()).Sender(transaction)
			if err != nil {
				t.Fatalf("transaction %d of block %d: %v", index, number, err)
			}
			senderCounts[sender]++
			transactionCount++
			switch data, logs := transaction.Data(), receipts[index].Logs; {
			case !bytes.HasPrefix(data, common.FromHex("a9059cbb")):
			case receipts[index].Status == types.ReceiptStatusFailed && len(logs) == 0:
				failureCount++
			case logs[0].Address != *transaction.To() || !strings.HasPrefix(logs[0].Topics[0].Hex(), "0xddf252ad1be2c89b") ||
				common.BytesToAddress(
					logs[0].Topics[1][:],
				) != sender || !bytes.Equal(data[4:], append(logs[0].Topics[2].Bytes(), logs[0].Data...)):
				t.Fatalf("transfer %d of block %d has the log %+v", index, number, logs[0])
			default:
				transferCount++
			}
		}
	}
	busiestCount := slices.Max(slices.Collect(maps.Values(senderCounts)))
	if transferCount < transactionCount*4/10 || failureCount == 0 || busiestCount < transactionCount/15 ||
		len(senderCounts) < 300 {
		t.Errorf("of %d transactions, %d are transfers, %d failed ones, and %d from the busiest of %d senders",
			transactionCount, transferCount, failureCount, busiestCount, len(senderCounts))
	}
	if mean := totalSize / int(config.BlockCount); mean < 97_000 || mean > 103_000 {
		t.Errorf("the mean size is %d bytes, expected %d", mean, config.BlockSize)
	}
	config.HasTransfers = false
	if _, err := Open(config); err == nil || !strings.Contains(err.Error(), "with transfers") {
		t.Errorf("the cache of the other ledger gives error %v, expected one that names the transfers", err)
	}
}
