package simulator

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// Every node and client is behind netsim.Reference. These constants describe the rest of the environment.
const (
	// stepInterval is the resolution of simulated time. Each step has one new block.
	stepInterval = workload.DefaultBlockInterval
	// downlinkRate is 100 Mbit/s, in bytes per second.
	downlinkRate = 12_500_000
	// packetHeaderSize is the IPv4 and UDP headers.
	packetHeaderSize = 28
	// contactAge is the time since a client's contacts were all live.
	contactAge = time.Hour
	// recoveryDuration is the simulated time after the outage.
	recoveryDuration = 30 * time.Minute
)
