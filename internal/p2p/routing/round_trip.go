package routing

import "time"

// GetMinRoundTrip returns the shortest recent round trip to the peer, or 0 if none has been measured.
func (p *Peer) GetMinRoundTrip() time.Duration { return p.minRoundTrip.value }
