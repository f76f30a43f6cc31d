package content_test

import (
	"math"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestParseReference(t *testing.T) {
	hash := ledger.Hash{0xab, 31: 0xcd}
	for text, expected := range map[string]content.Reference{
		"0":                             content.ByNumber(0),
		"010":                           content.ByNumber(10),
		"\ufeff 42\r\n":                 content.ByNumber(42),
		"0X1f":                          content.ByNumber(31),
		"18446744073709551615":          content.ByNumber(math.MaxUint64),
		"Latest":                        content.Latest(),
		hash.Hex():                      content.ByHash(hash),
		strings.ToUpper(hash.Hex()[2:]): content.ByHash(hash),
		ledger.Hash{}.Hex():             content.ByHash(ledger.Hash{}),
	} {
		if actual, err := content.ParseReference(text); err != nil || actual != expected {
			t.Errorf("%q: got %v, %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{
		"", "0x", "-1", "+1", "1_000", "1.0", "1e3", "ff", "pending", "18446744073709551616",
		"0x00000000000000001", strings.Repeat("1", 64), hash.Hex()[:65], hash.Hex() + "00",
	} {
		if actual, err := content.ParseReference(text); err == nil || !strings.Contains(err.Error(), `"`+text+`"`) {
			t.Errorf("%q: got %v, %v, expected an error that names the text", text, actual, err)
		}
	}
}

func FuzzParseReference(f *testing.F) {
	for _, seed := range []string{"latest", "12", "0xff", ledger.Hash{1}.Hex()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if reference, err := content.ParseReference(text); err == nil {
			if reparsed, err := content.ParseReference(reference.String()); err != nil || reparsed != reference {
				t.Errorf("%q: round trip of %v gave %v, %v", text, reference, reparsed, err)
			}
		}
	})
}

func TestParseKind(t *testing.T) {
	for _, expected := range allKinds {
		if actual, err := content.ParseKind(" " + strings.ToUpper(expected.String())); err != nil || actual != expected {
			t.Errorf("got %v, %v, expected %v", actual, err, expected)
		}
	}
	for _, text := range []string{"", "tile", "headers"} {
		if _, err := content.ParseKind(text); err == nil {
			t.Errorf("accepted kind %q", text)
		}
	}
}

// The IDs decide where stored records are, so they must never change.
func TestIDsAreStable(t *testing.T) {
	for expected, actual := range map[string]content.ID{
		"66687aadf862bd776c8fc18b8e9f8e20089714856ee233b3902a591d0d5f2900": content.BlockID(ledger.Hash{}),
		"66687aadf862bd776c8fc18b8e9f8e20089714856ee233b3902a591d0d5f2925": content.NodeID([32]byte{}),
		"ac6aaa206e0db5e58df5a9b6c7099497dde6594faf10d625d5dc1f01feb47be0": content.TileID(1),
		"3f446a7c4145b1f07aea2e831726d3d3c6a6aac509f40224aca92cc3f0d2805d": content.NumberID(1),
	} {
		if actual.String() != expected {
			t.Errorf("got ID %v, expected %s", actual, expected)
		}
	}
}
