package rotation

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
)

func TestRotationNeedsSignersThatFollowTheLedger(t *testing.T) {
	policy, urls := commitmenttest.NewSigners(1).Rotate(2).Network.Policy(), []string{"http://a.test", "http://b.test", "http://c.test"}
	policy.Rotations[0].SignerURLs = urls
	for name, test := range map[string]struct {
		// A count of 0 stands for no answer.
		meshCount, retiredCount, newCount uint64
		isGrowing, hasRecentHead          bool
		isAccepted                        bool
	}{
		"current":                           {100, 100, 100, false, false, true},
		"stalled":                           {100, 100, 90, false, false, false},
		"stalled just now":                  {100, 100, 99, false, true, false},
		"stalled, retired signers down":     {100, 0, 90, false, false, false},
		"stalled, mesh down":                {0, 100, 90, false, false, false},
		"far behind":                        {100, 100, 50, true, false, false},
		"one block behind":                  {100, 100, 99, true, false, true},
		"forged checkpoint":                 {9000, 100, 100, false, false, true},
		"forged checkpoint and false count": {9000, 9000, 100, true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				fetch := statusFetcher(func(_ context.Context, url string) (signer.Status, error) {
					status, index, count := signer.Status{Ready: true, NetworkID: policy.NetworkID}, slices.Index(urls, url), test.retiredCount
					if index >= 0 {
						status.PublicKey, count = hex.EncodeToString(policy.GetCurrentSet().Keys[index]), test.newCount
						if test.isGrowing {
							count += uint64(time.Since(startTime) / (12 * time.Second))
						}
					}
					if count == 0 {
						return signer.Status{}, errors.New("connection refused")
					}
					if status.Extent = (chain.Extent{FinalCount: count, CommittedCount: count, BlockCount: count}); test.hasRecentHead && index >= 0 {
						status.BlockCount++
						status.FinalCount--
					}
					return status, nil
				})
				var checkpoint *commitment.Checkpoint
				if test.meshCount > 0 {
					checkpoint = &commitment.Checkpoint{Size: test.meshCount}
				}
				err := fetch.checkSigners(t.Context(), policy, fetch.findPublishedExtent(t.Context(), checkpoint, []string{"http://retired.test"}))
				if (err == nil) != test.isAccepted || err != nil && !strings.Contains(err.Error(), "stalled or behind") {
					t.Errorf("error is %v, expected acceptance: %t", err, test.isAccepted)
				}
			})
		})
	}
}
