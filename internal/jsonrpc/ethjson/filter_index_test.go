package ethjson_test

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
)

// The SDK runs the same vectors.
func TestIndexedAddressesOfFilters(t *testing.T) {
	var vectors map[string]struct {
		Address any
		Topics  []any
		Indexed []common.Address
	}
	data, err := os.ReadFile("../../../index/testdata/log_filters.json")
	if err == nil {
		err = json.Unmarshal(data, &vectors)
	}
	if err != nil {
		t.Fatal(err)
	}
	for name, vector := range vectors {
		filter, err := ethjson.ParseLogFilter(vector.Address, vector.Topics)
		if actual := filter.SelectIndexedAddresses(); err != nil || !slices.Equal(actual, vector.Indexed) {
			t.Errorf("%s: addresses are %v with error %v, expected %v", name, actual, err, vector.Indexed)
		}
	}
}
