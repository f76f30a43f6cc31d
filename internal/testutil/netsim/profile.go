package netsim

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	// Mbit is 1 Mbit/s in bytes per second.
	Mbit = 1_000_000 / 8
	// StableUplink is that of the seeds and entry nodes of the field profile.
	StableUplink = 100 * Mbit
)

var (
	// Reference is a volunteer's link, with one round-trip time to every peer.
	Reference = Config{RTT: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, LossPercent: 0.05, Uplink: 20 * Mbit}
	// Field is the part of the field profile that all hosts have in common.
	Field = Config{IsField: true, HasRegions: true, Jitter: Reference.Jitter, LossPercent: Reference.LossPercent, MTU: 1280}
)

// The access networks of clients, each on the path of Reference.
var (
	Wifi     = newClientLink(50*Mbit, 10*Mbit, 10*time.Millisecond, 0.1)
	Cellular = newClientLink(8*Mbit, 2*Mbit, 50*time.Millisecond, 0.5)
	Weak     = newClientLink(1.6*Mbit, 0.75*Mbit, 150*time.Millisecond, 2)
)

// The client classes of the field profile, which are also names of links.
const (
	ClassWifi     = "wifi"
	ClassCellular = "cellular"
	ClassWeak     = "weak"
)

var namedLinks = map[string]Config{
	"none": {}, "reference": Reference, "field": Field, ClassWifi: Wifi, ClassCellular: Cellular, ClassWeak: Weak,
}

func newClientLink(downlink, uplink int64, accessRTT time.Duration, accessLossPercent float64) Config {
	config := Reference
	config.Downlink, config.Uplink, config.AccessRTT, config.AccessLossPercent = downlink, uplink, accessRTT, accessLossPercent
	return config
}

// share is a value that percent of the hosts have.
type share[T any] struct {
	percent int
	value   T
}

var (
	nodeUplinkShares  = []share[int64]{{25, 5 * Mbit}, {50, 20 * Mbit}, {25, 100 * Mbit}}
	queueShares       = []share[time.Duration]{{50, 50 * time.Millisecond}, {50, time.Second}}
	clientClassShares = []share[string]{{50, ClassWifi}, {40, ClassCellular}, {10, ClassWeak}}
)

func drawShare[T any](random *rand.Rand, shares []share[T]) T {
	remainder := random.IntN(100)
	for remainder >= shares[0].percent {
		remainder, shares = remainder-shares[0].percent, shares[1:]
	}
	return shares[0].value
}

// DrawNodeLink returns the link of one volunteer, which is c unless c.IsField.
func (c Config) DrawNodeLink(random *rand.Rand) Config {
	if !c.IsField {
		return c
	}
	return c.completeLink(random, Config{Uplink: drawShare(random, nodeUplinkShares)})
}

// DrawClientLink returns the link and class of one client, which are c and "" unless c.IsField.
func (c Config) DrawClientLink(random *rand.Rand) (link Config, class string) {
	if !c.IsField {
		return c, ""
	}
	class = drawShare(random, clientClassShares)
	return c.completeLink(random, namedLinks[class]), class
}

func (c Config) completeLink(random *rand.Rand, drawn Config) Config {
	c.Uplink, c.Downlink = cmp.Or(c.Uplink, drawn.Uplink), cmp.Or(c.Downlink, drawn.Downlink)
	c.AccessRTT, c.AccessLossPercent = cmp.Or(c.AccessRTT, drawn.AccessRTT), cmp.Or(c.AccessLossPercent, drawn.AccessLossPercent)
	c.Queue, c.IsField = cmp.Or(c.Queue, drawShare(random, queueShares)), false
	return c
}
