// Package property runs rapid properties with a fixed seed. It is separate from
// testmesh so that the packages that testmesh imports can use it in internal tests.
package property

import (
	"flag"
	"testing"

	"pgregory.net/rapid"
)

// Check is rapid.Check with seed 1, unless -rapid.seed selects another.
func Check(t *testing.T, checkProperty func(*rapid.T)) {
	t.Helper()
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		if err := seed.Set("1"); err != nil {
			t.Fatal(err)
		}
	}
	rapid.Check(t, checkProperty)
}
