package byzantine

import (
	"maps"
	"net/netip"
	"strings"
	"testing"
)

func TestMixAssignsRequestedFractions(t *testing.T) {
	everyBehavior := map[Behavior]int{}
	for _, behavior := range ListBehaviors() {
		everyBehavior[behavior] = 3
	}
	for text, expected := range map[string]map[Behavior]int{
		"none":                        {},
		" Withhold = 20% ,mute=0.1\r": {WithholdPayload: 19, ClaimAbsence: 19, Mute: 19},
		"mute=0.25,trickle=0.75":      {Mute: 48, Trickle: 142},
		"mixed=0.3":                   everyBehavior,
	} {
		var mix Mix
		if err := mix.Set(text); err != nil {
			t.Fatal(err)
		}
		assigned, counts := mix.AssignBehaviors(190, 1), map[Behavior]int{}
		for _, behavior := range assigned {
			counts[behavior]++
		}
		if !maps.Equal(counts, expected) {
			t.Errorf("%q gives %v, expected %v", text, counts, expected)
		}
		if !maps.Equal(assigned, mix.AssignBehaviors(190, 1)) {
			t.Errorf("%q gives two assignments for one seed", text)
		}
	}
}

func TestInvalidMixIsNamed(t *testing.T) {
	for text, expected := range map[string]string{
		"lie=0.1": `"lie"`, "forge": "forge=0.1", "forge=NaN": `"nan"`, "forge=-1": `"-1"`, "forge=30": `"30"`, "forge=0.6,mute=0.6": "1.2",
	} {
		if err := new(Mix).Set(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives error %v, expected it to contain %s", text, err, expected)
		}
	}
}

func TestInventedContactsStayInUnusedDevnetSubnet(t *testing.T) {
	for _, listen := range []string{"127.0.0.1:9000", "0.0.0.0:9000", "192.0.2.1:9000", "[::1]:9000"} {
		if count := len(inventContacts(netip.MustParseAddrPort(listen))); count > 0 {
			t.Errorf("a node at %s invents %d contacts, expected 0", listen, count)
		}
	}
	contacts := inventContacts(netip.MustParseAddrPort("127.7.0.20:12000"))
	if len(contacts) != inventedContactCount {
		t.Fatalf("contact count is %d, expected %d", len(contacts), inventedContactCount)
	}
	for _, contact := range contacts {
		if !netip.MustParsePrefix("127.7.255.0/24").Contains(contact.Address.Addr()) || contact.Address.Port() != 12000 {
			t.Fatalf("contact %v is outside 127.7.255.0/24, port 12000", contact)
		}
	}
}
