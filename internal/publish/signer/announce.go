package signer

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// The pause before an announcement doubles after each failure, from minAnnounceDelay to maxAnnounceDelay.
const (
	minAnnounceDelay = 5 * time.Second
	maxAnnounceDelay = time.Minute
)

// runAnnouncements makes sure that the mesh learns each rotation to a set with this signer. A
// bridge knows only the retired signers' URLs, so if those are down it depends on the mesh.
func (s *service) runAnnouncements(ctx context.Context) error {
	for delay := minAnnounceDelay; s.announceRotations != nil && timing.Sleep(ctx, delay); {
		policy := s.signers.GetPolicy()
		if _, isMember := policy.GetCurrentSet().FindKey(s.publicKey); !isMember || len(policy.Rotations) <= s.announcedCount {
			continue
		}
		collector := NewCollector(s.signers, nil, s.follower)
		err := s.announceRotations(ctx, collector, len(policy.Rotations))
		collector.httpClient.CloseIdleConnections()
		if err == nil {
			s.announcedCount, delay = len(policy.Rotations), minAnnounceDelay
		} else if ctx.Err() == nil {
			s.logger.Warn("announcing the rotation to the mesh failed, retrying", "error", err)
			delay = min(2*delay, maxAnnounceDelay)
		}
	}
	return nil
}
