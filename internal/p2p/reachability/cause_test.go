package reachability

import (
	"net/netip"
	"testing"
)

func TestFindCause(t *testing.T) {
	public, other := netip.MustParseAddr("198.51.100.1"), netip.MustParseAddr("203.0.113.1")
	private, shared := netip.MustParseAddr("192.168.0.2"), netip.MustParseAddr("100.64.0.2")
	for known, expected := range map[addresses]Cause{
		{local: public, observed: public}:                      CauseFirewall,
		{local: public}:                                        CauseFirewall,
		{local: private, observed: private}:                    CauseFirewall,
		{local: private}:                                       CauseNAT,
		{local: private, observed: public}:                     CauseNAT,
		{local: private, router: public, observed: public}:     CauseNAT,
		{local: private, router: shared, observed: public}:     CauseCarrierNAT,
		{local: shared, observed: public}:                      CauseCarrierNAT,
		{local: netip.MustParseAddr("192.0.0.4")}:              CauseCarrierNAT,
		{advertised: other, local: private, observed: public}:  CauseAdvertisedAddress,
		{advertised: public, local: private, observed: public}: CauseNAT,
	} {
		if actual := known.findCause(); actual != expected {
			t.Errorf("cause of %v is %q, expected %q", known, actual, expected)
		}
	}
}
