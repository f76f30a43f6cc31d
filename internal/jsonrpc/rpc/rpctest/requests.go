package rpctest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
)

var (
	unknownHash    = `"0x` + strings.Repeat("ab", 32) + `"`
	unknownAddress = `"0x` + strings.Repeat("ab", 20) + `"`
)

// buildRequests omits "pending", "safe" and "finalized": geth builds a pending
// block, and has no finalized one without a consensus client.
func buildRequests(t testing.TB, gethURL string) []string {
	requests := slices.Concat(buildProtocolRequests(), buildFilterRequests())
	for number := range testgeth.BlockCount {
		block := decodeJSON[struct {
			Result struct {
				Hash                 string
				Transactions, Uncles []string
			}
		}](t, PostRequest(t, gethURL, FormatCall("eth_getBlockByNumber", `"%#x",false`, number))).Result
		transactionCount, uncleCount := len(block.Transactions), len(block.Uncles)
		requests = append(requests, buildBlockRequests("Number", fmt.Sprintf(`"%#x"`, number), transactionCount, uncleCount)...)
		requests = append(requests, buildBlockRequests("Hash", `"`+block.Hash+`"`, transactionCount, uncleCount)...)
	}
	for _, selector := range []string{
		`"latest"`, `"earliest"`, `"0x3d"`, `"0x7fffffffffffffff"`, `"0x8000000000000000"`, unknownHash, `"0x` + strings.Repeat("0", 64) + `"`,
		`"0x01"`, `"0x"`, `"0X1A"`, `"Latest"`, `"2"`, `2`, `-1`, `null`, `""`, `{}`, `[]`, `{"blockNumber":"0x3"}`,
		`{"blockHash":` + unknownHash + `,"requireCanonical":true}`, `{"blockNumber":"0x2","blockHash":` + unknownHash + `}`,
	} {
		requests = slices.Concat(requests, buildBlockRequests("Number", selector, 0, 0), buildBlockRequests("Hash", selector, 0, 0))
	}
	requests = append(requests, buildLogRequests(t, gethURL)...)
	slices.Sort(requests)
	return slices.Compact(requests)
}

// buildBlockRequests calls every method for one block, with every valid index
// and the first invalid one. selectorKind is "Number" or "Hash".
func buildBlockRequests(selectorKind, selector string, transactionCount, uncleCount int) []string {
	requests := []string{
		FormatCall("eth_getBlockBy"+selectorKind, "%s,false", selector),
		FormatCall("eth_getBlockBy"+selectorKind, "%s,true", selector),
		FormatCall("eth_getLogs", `{"blockHash":%s}`, selector),
		FormatCall("eth_getLogs", `{"fromBlock":%[1]s,"toBlock":%[1]s}`, selector),
	}
	for _, method := range []string{
		"eth_getHeaderBy" + selectorKind, "eth_getBlockTransactionCountBy" + selectorKind, "eth_getUncleCountByBlock" + selectorKind,
		"eth_getBlockReceipts", "debug_getRawHeader", "debug_getRawBlock", "debug_getRawReceipts",
	} {
		requests = append(requests, FormatCall(method, "%s", selector))
	}
	for item, count := range map[string]int{"Transaction": transactionCount, "Uncle": uncleCount} {
		for index := range count + 1 {
			requests = append(requests, FormatCall("eth_get"+item+"ByBlock"+selectorKind+"AndIndex", `%s,"%#x"`, selector, index))
		}
	}
	return requests
}

// buildLogRequests searches for the address and topics of a sample of the logs.
// Most filters start at block 3, because block 2 has 21 MB of logs.
func buildLogRequests(t testing.TB, gethURL string) (requests []string) {
	const sampleInterval = 10
	logs := decodeJSON[struct {
		Result []struct {
			Address string
			Topics  []string
		}
	}](t, PostRequest(t, gethURL, FormatCall("eth_getLogs", `{"fromBlock":"0x3"}`))).Result
	if len(logs) == 0 {
		t.Fatal("geth returned no logs")
	}
	for i := 0; i < len(logs); i += sampleInterval {
		requests = append(requests, FormatCall("eth_getLogs", `{"fromBlock":"0x3","address":%q}`, logs[i].Address))
		for position, topic := range logs[i].Topics {
			requests = append(requests,
				FormatCall("eth_getLogs", `{"fromBlock":"0x3","topics":[%q]}`, topic),
				FormatCall("eth_getLogs", `{"fromBlock":"0x3","address":[%s,%q],"topics":[%s[%s,%q]]}`,
					unknownAddress, logs[i].Address, strings.Repeat("null,", position), unknownHash, topic))
		}
	}
	return requests
}

func buildFilterRequests() (requests []string) {
	bounds := []string{`null`, `"earliest"`, `"latest"`, `"pending"`, `"0x3"`, `"0x20"`, `"0x3c"`, `"0x3d"`, `"0xffffff"`}
	for _, from := range bounds {
		for _, to := range bounds {
			requests = append(requests, FormatCall("eth_getLogs", `{"fromBlock":%s,"toBlock":%s}`, from, to))
		}
	}
	for _, value := range []string{
		`null`, `[]`, `[[]]`, `[null]`, `[null,null]`, `[null,null,null,null]`, `[null,null,null,null,null]`, `1`, `[1]`, `[[1]]`, `[[[]]]`, `{}`,
		`"0x12"`, `["0x12"]`, `[["12"]]`, `["0xzz"]`, `[""]`, `[[` + unknownHash + `,null]]`, unknownAddress,
		repeatElement(unknownAddress, 1000), repeatElement(unknownAddress, 1001), "[" + repeatElement(unknownHash, 1001) + "]",
	} {
		for _, field := range []string{"address", "topics"} {
			requests = append(requests, FormatCall("eth_getLogs", `{"fromBlock":"0x3",%q:%s}`, field, value))
		}
	}
	return append(requests, FormatCall("eth_getLogs", ""), FormatCall("eth_getLogs", "null"), FormatCall("eth_getLogs", "1"))
}

func buildProtocolRequests() []string {
	const notification = `{"jsonrpc":"2.0","method":"eth_chainId"}`
	chainID, block := FormatCall("eth_chainId", ""), FormatCall("eth_getBlockByNumber", `"0x2",true`)
	return []string{
		chainID, FormatCall("net_version", ""), FormatCall("net_listening", ""), FormatCall("eth_blockNumber", ""), FormatCall("eth_accounts", ""),
		FormatCall("eth_unknownMethod", ""), FormatCall("eth_chainId", "1"), FormatCall("eth_getBlockByNumber", `"0x1"`),
		FormatCall("eth_getBlockByNumber", `"0x1","true"`), FormatCall("eth_getUncleByBlockNumberAndIndex", `"0x1",0`),
		FormatCall("eth_getTransactionByBlockNumberAndIndex", `"0x1","0xffffffffffffffff"`),
		``, `{`, `{}`, `null`, `[]`, `[1]`, `[1,null]`, `[[],{}]`, `[` + chainID + `,`, notification, repeatElement(notification, 2),
		`[` + block + `,` + notification + `,1,` + chainID + `]`, repeatElement(chainID, 1000), repeatElement(chainID, 1001),
	}
}

func repeatElement(element string, count int) string {
	return "[" + strings.Join(slices.Repeat([]string{element}, count), ",") + "]"
}
