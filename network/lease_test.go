package network_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestLeaseFieldsAreReadOrRefusedByName(t *testing.T) {
	first, stranger := commitmenttest.NewSigners(1), commitmenttest.NewSigners(2)
	current := first.Rotate(3).RotateRoots(4).Network
	formatLease := func(config *network.Config) string { return hex.EncodeToString(config.Lease.Encode()) }
	decodeFields := func(config *network.Config) (fields map[string]any) {
		encoded, _ := config.Encode()
		_ = json.Unmarshal(encoded, &fields)
		return fields
	}
	valid := formatLease(current)
	for _, test := range []struct {
		config        *network.Config
		name          string
		value         any
		expectedError string
	}{
		{current, "lease", " 0x" + strings.ToUpper(valid) + "\n", ""},
		{current, "signer_rotations", nil, ""},
		{current, "lease", nil, `"lease" is missing`},
		{current, "root_keys", nil, `"root_keys" is missing`},
		{current, "lease", valid[:len(valid)-2], "lease: malformed encoding: lease of"},
		{current, "lease", valid[:90] + "f" + valid[91:], "lease: "},
		{current, "lease", formatLease(stranger.Network), "lease: the lease is for another network"},
		{current, "root_keys", decodeFields(first.Network)["root_keys"], "lease: the lease is not signed by the root keys"},
		{current, "root_keys", map[string]any{"threshold": 0, "keys": []string{firstKey}}, "root_keys: threshold is 0"},
		{current, "root_keys", map[string]any{"treshold": 1, "keys": []string{firstKey}}, `expected "root_keys.threshold"`},
		{first.Rotate(3).Network, "lease", formatLease(first.Network), "lease: version 1 is for signer set"},
		{first.Network, "signer_sets", decodeFields(stranger.Network)["signer_sets"], "lease: version 1 is for signer set"},
	} {
		fields := decodeFields(test.config)
		if fields[test.name] = test.value; test.value == nil {
			delete(fields, test.name)
		}
		encoded, _ := json.Marshal(fields)
		config, err := network.Parse(encoded)
		switch {
		case test.expectedError == "" && (err != nil || !bytes.Equal(config.Lease.Encode(), current.Lease.Encode())):
			t.Errorf("%s = %v gives error %v, expected the lease", test.name, test.value, err)
		case test.expectedError != "" && (err == nil || !strings.Contains(err.Error(), test.expectedError)):
			t.Errorf("%s = %v gives error %v, expected %q", test.name, test.value, err, test.expectedError)
		}
	}
}
