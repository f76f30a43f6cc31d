package ethjson

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"testing"
)

// The TypeScript provider runs the same cases. Each overrides fields of the base config.
func TestSharedChainConfigCases(t *testing.T) {
	type fields = map[string]json.RawMessage
	var cases struct {
		Base           fields
		Valid, Invalid map[string]fields
	}
	data, err := os.ReadFile("testdata/chain-configs.json")
	if err := errors.Join(err, json.Unmarshal(data, &cases)); err != nil {
		t.Fatal(err)
	}
	for isValid, group := range map[bool]map[string]fields{true: cases.Valid, false: cases.Invalid} {
		for name, overrides := range group {
			config := maps.Clone(cases.Base)
			maps.Copy(config, overrides)
			encoded, _ := json.Marshal(config)
			if _, err := ParseChainConfig(encoded); (err == nil) != isValid {
				t.Errorf("%s: error = %v, expected validity %t", name, err, isValid)
			}
		}
	}
}

func TestChainConfigInUTF16(t *testing.T) {
	data := []byte{0xff, 0xfe}
	for _, character := range []byte(`{"chainId":7}`) {
		data = append(data, character, 0)
	}
	if config, err := ParseChainConfig(data); err != nil || config.ChainID.Int64() != 7 {
		t.Errorf("got %v, %v, expected chain ID 7", config, err)
	}
}
