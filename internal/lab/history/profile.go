package history

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// The client types of the field profile. Any other type names a real browser.
const (
	TypeNative     = "native"
	TypeUDPBlocked = "udp-blocked"
	TypeBrowser    = "browser"
)

// LinkClasses lists the values of Profile.LinkClass.
var LinkClasses = []string{netsim.ClassWifi, netsim.ClassCellular, netsim.ClassWeak}

// Profile describes a client. It is empty if all clients of a replay are native and have one link.
type Profile struct {
	ClientType string `json:"client_type,omitempty"`
	LinkClass  string `json:"link_class,omitempty"`
	Region     string `json:"region,omitempty"`
	QueueMs    int64  `json:"queue_ms,omitempty"`
}

// IsBrowser reports whether the client is an emulated or real page.
func (p Profile) IsBrowser() bool {
	return !slices.Contains([]string{"", TypeNative, TypeUDPBlocked}, p.ClientType)
}

// listProfileClasses returns the classes of the field profile.
func listProfileClasses() (classes []Subset) {
	for _, group := range []Subset{
		{"all", func(Entry) bool { return true }},
		{"with UDP", func(e Entry) bool { return e.ClientType == TypeNative }},
		{"open page", func(e Entry) bool { return e.IsBrowser() && !e.IsNewClient }},
		{"new page", func(e Entry) bool { return e.IsBrowser() && e.IsNewClient }},
	} {
		for _, class := range LinkClasses {
			classes = append(classes, Subset{group.Name + " " + class, func(e Entry) bool { return e.LinkClass == class && group.Contains(e) }})
		}
	}
	return append(classes, Subset{"UDP blocked", func(e Entry) bool { return e.ClientType == TypeUDPBlocked }})
}
