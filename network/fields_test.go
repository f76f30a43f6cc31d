package network_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/network"
)

func TestUnknownFieldsAreIgnoredButNeverDropped(t *testing.T) {
	expected, _ := json.Marshal(parseText(t, sampleFile))
	for path, text := range map[string]string{
		"newer_option":             editSample(`"version": 1`, `"newer_option": {"a": [1e999]}, "version": 1`),
		"bootnodes6":               editSample(`"version": 1`, `"bootnodes6": [], "version": 1`),
		"signer_sets[0].algorithm": editSample(`"threshold"`, `"algorithm": "ed25519", "threshold"`),
		"subnet_limits.per_region": editSample(`"per_subnet"`, `"per_region": 4, "per_subnet"`),
	} {
		config := parseText(t, text)
		if actual, _ := json.Marshal(config); string(actual) != string(expected) {
			t.Errorf("%s: configuration is %s, expected %s", path, actual, expected)
		}
		if _, err := config.Encode(); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("Encode returns error %v, expected one that names %s", err, path)
		}
	}
}

func TestMisspelledFieldNamesTheIntendedOne(t *testing.T) {
	for misspelled, intended := range map[string]string{
		"blockCountHint": "block_count_hint", "entry_url": "entry_urls", "Target_Copeis": "target_copies", "chain-config": "chain_config",
		"form_size": "from_size", "per_subnett": "per_subnet", " signer_urls ": "signer_urls",
	} {
		_, err := network.Parse([]byte(editSample(intended, misspelled)))
		if message := fmt.Sprint(err); !strings.Contains(message, misspelled+`", expected "`) || !strings.HasSuffix(message, intended+`"`) {
			t.Errorf("%q: error is %v, expected one that suggests %s", misspelled, err, intended)
		}
	}
}

func TestLongerNameOfAbsentListIsRefused(t *testing.T) {
	for _, name := range []string{"seed_nodes", "seedNodes", "dns_seeds"} {
		_, err := network.Parse([]byte(editSample(`"version": 1`, `"`+name+`": [], "version": 1`)))
		if !strings.HasSuffix(fmt.Sprint(err), `expected "seeds"`) {
			t.Errorf("%q: error is %v, expected one that suggests seeds", name, err)
		}
	}
}
