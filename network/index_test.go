package network_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestTransactionIndexSetting(t *testing.T) {
	encoded, err := commitmenttest.NewSigners(1).Network.Encode()
	if err != nil {
		t.Fatal(err)
	}
	for field, expected := range map[string]string{
		`"transaction_index": {"from_block": 7}`:             "from block 7",
		`"transaction_index": {}`:                            "from block 0",
		`"transaction_index": null`:                          "off",
		`"transaction_index": true`:                          "transaction_index",
		`"transaction_index": {"from_block": -1}`:            "from_block",
		`"transaction_index": {"from_block": 1099511627777}`: "expected at most",
		`"transaction_index": {"fromblock": 7}`:              `expected "transaction_index.from_block"`,
		`"transactions_index": {"from_block": 7}`:            `expected "transaction_index"`,
	} {
		config, err := network.Parse([]byte(strings.Replace(string(encoded), "{", "{"+field+",", 1)))
		if err == nil {
			var rewritten []byte
			if rewritten, err = config.Encode(); err == nil {
				config, err = network.Parse(rewritten)
			}
		}
		if actual := describeSetting(config, err); !strings.Contains(actual, expected) {
			t.Errorf("%s gives %q, expected %q", field, actual, expected)
		}
	}
}

func describeSetting(config *network.Config, err error) string {
	switch {
	case err != nil:
		return err.Error()
	case config.TransactionIndex == nil:
		return "off"
	default:
		return fmt.Sprint("from block ", config.TransactionIndex.FromBlock)
	}
}
