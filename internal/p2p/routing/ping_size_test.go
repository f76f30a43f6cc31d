package routing

import (
	"math"
	"net/netip"
	"reflect"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// setLargestValues sets every integer and boolean in value to its maximum.
func setLargestValues(value reflect.Value) {
	switch {
	case value.CanUint():
		value.SetUint(math.MaxUint64)
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	default:
		for index := range value.NumField() {
			setLargestValues(value.Field(index))
		}
	}
}

func TestLargestPingFitsMaxPingSize(t *testing.T) {
	sender := wire.NewContact([32]byte{1}, netip.MustParseAddrPort("[2001:db8::1]:9000"))
	ping := wire.Ping{Sender: &sender, Suspect: math.MaxUint64}
	setLargestValues(reflect.ValueOf(&ping.Status).Elem())
	const causeSize = 1
	size := len(wire.Encode(&ping)) + causeSize + transport.MaxDatagramSize - transport.MaxRequestSize
	if size > maxPingSize {
		t.Fatalf("the largest ping has %d bytes, expected at most %d", size, maxPingSize)
	}
}
