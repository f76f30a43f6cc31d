package network_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/network"
)

func TestSeedsAreNormalizedOrRefusedByName(t *testing.T) {
	for address, expected := range map[string]string{
		" Seed-1.Example.ORG:9000 ": "@seed-1.example.org:9000", "seed.example.:1": "@seed.example.:1",
		"[2001:DB8::1]:9000": "@[2001:db8::1]:9000", "[::ffff:192.0.2.1]:9000": "@192.0.2.1:9000",
		"seed.example": "not of the form", "udp://seed.example:9000": "not of the form", "seed.example:0": "seeds[0]: seed port", "seed.example:65536": "seed port",
		"192.0.2.256:9000": "seed host", "0.0.0.0:9000": "seed host", "seed..example:9000": "seed host", "sé.example:9000": "seed host", ":9000": "seed host",
	} {
		config, err := network.Parse([]byte(editSample(`"bootnodes"`, `"seeds": ["`+firstKey+"@"+address+`"], "bootnodes"`)))
		var encoded []byte
		if err == nil {
			encoded, err = config.Encode()
		}
		if (err == nil) != (expected[0] == '@') || !strings.Contains(fmt.Sprint(string(encoded), err), expected) {
			t.Errorf("%q gives error %v and the file %s, expected %q", address, err, encoded, expected)
		}
	}
}
