package index_test

import (
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/index"
)

// checksummedAddress is a vector of EIP-55.
const checksummedAddress = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"

func TestAddressInMixedCaseNeedsItsChecksum(t *testing.T) {
	for text, isValid := range map[string]bool{
		" " + checksummedAddress + "\n":                    true,
		checksummedAddress[2:]:                             true,
		strings.ToLower(checksummedAddress):                true,
		strings.ToUpper(checksummedAddress):                true,
		strings.Replace(checksummedAddress, "53", "35", 1): false,
		strings.Replace(checksummedAddress, "aA", "Aa", 1): false,
		checksummedAddress[:41]:                            false,
	} {
		address, err := index.ParseAddress(text)
		if (err == nil) != isValid || isValid && address.Hex() != checksummedAddress {
			t.Errorf("%q: got %v, %v; expected validity %t", text, address, err, isValid)
		}
	}
}

func FuzzParseAddress(f *testing.F) {
	f.Add(checksummedAddress)
	f.Fuzz(func(t *testing.T, text string) {
		address, err := index.ParseAddress(text)
		if err == nil && !strings.Contains(strings.ToLower(text), strings.ToLower(address.Hex()[2:])) {
			t.Errorf("%q gives address %v", text, address)
		}
	})
}
