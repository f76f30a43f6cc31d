package simulator

import "time"

// The environment.
const (
	blockInterval = 12 * time.Second
	// stepInterval is the resolution of simulated time.
	stepInterval = blockInterval
	// downlinkRate is 100 Mbit/s, in bytes per second.
	downlinkRate = 12_500_000
	// packetHeaderSize is the IPv4 and UDP headers.
	packetHeaderSize = 28
	// contactAge is the time since a client's contacts were all live.
	contactAge = time.Hour
	// recoveryDuration is the simulated time after the outage.
	recoveryDuration = 30 * time.Minute
)

// These values belong to product code that does I/O, which the simulator cannot
// call. Each comment names the declaration that the value must match.
const (
	// repairRate is transport.backgroundPercent of 20 Mbit/s, in bytes per second.
	repairRate = 1_750_000
	// probeAttemptCount and probeTimeout are the length and the sum of transport.exchangeTimeouts.
	probeAttemptCount  = 3
	probeTimeout       = 3 * time.Second
	sweepFanout        = 6                // routing.sweepFanout
	sweepMinAge        = 10 * time.Second // routing.sweepMinAge
	partnerGossipCount = 2                // routing.partnerGossipCount
	// learnedContactCount is the capacity of a routing.ContactCache.
	learnedContactCount = 1024
	shuffledHolderCount = 12 // serving.shuffledHolderCount
	ownContactCount     = 2  // maxAddedCount in fetch.improveReferral
	maxCloserCount      = 2  // maxCloserCount in fetch.improveReferral
)

var (
	waveWidths     = []int{5, 4, 4, 6, 12, 24} // fetch.waveWidths, interactive
	referralCounts = []int{10, 48, 128}        // fetch.referralCounts
	seedCounts     = []int{12, 140, 140}       // fetch.seedCount, plus fetch.lateSeedCount in later rounds
)
