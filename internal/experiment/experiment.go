// Package experiment selects alternative designs for comparison. The
// environment variable NUVOLA_EXPERIMENT is a comma-separated list of switches.
package experiment

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// The switches. Each replaces one part of the default design.
var (
	UsesClassicBuckets = isEnabled("classic-buckets")
	UsesGossip         = isEnabled("gossip")
	UsesQUIC           = isEnabled("quic")
	UsesTCP            = isEnabled("tcp")
	UsesNarrowWaves    = isEnabled("narrow-waves")
	UsesTwoThreads     = isEnabled("two-threads")
	SkipsRepair        = isEnabled("no-repair")
	SkipsPrefetch      = isEnabled("no-prefetch")
	SkipsDemandCache   = isEnabled("no-demand-cache")
	SkipsOffload       = isEnabled("no-offload")
	SkipsTimerSlack    = isEnabled("no-timer-slack")
	SkipsRawCalls      = isEnabled("no-raw-calls")
)

func isEnabled(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("NUVOLA_EXPERIMENT"), ","), name)
}

// SelectValue returns alternative if isSelected, and otherwise standard.
func SelectValue[T any](isSelected bool, alternative, standard T) T {
	if isSelected {
		return alternative
	}
	return standard
}

// MapTCPAddress returns a devnet address with the prefix 10.subnet. Nodes listen
// in subnet 0, and cmd/tcp-link forwards subnet 1 to it.
func MapTCPAddress(address netip.AddrPort, subnet byte) string {
	ip := address.Addr().As4()
	ip[0], ip[1] = 10, subnet
	return netip.AddrPortFrom(netip.AddrFrom4(ip), address.Port()).String()
}

var openEventLog = sync.OnceValues(func() (*os.File, error) {
	return os.OpenFile(os.Getenv("NUVOLA_EXPERIMENT_LOG"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
})

// LogEvent appends "event position unix_ms" to the file NUVOLA_EXPERIMENT_LOG, if set.
func LogEvent(event string, position uint64) {
	if file, err := openEventLog(); err == nil {
		fmt.Fprintf(file, "%s %x %d\n", event, position, time.Now().UnixMilli())
	}
}
