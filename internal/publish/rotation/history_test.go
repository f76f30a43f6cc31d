package rotation

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
)

func TestNewSignerMustContinueThePublishedHistory(t *testing.T) {
	const newURL, pendingCount = "http://new.test", 10
	const stalledCase = "branch, the only ready retired signer has stalled before it"
	signers, retiredURLs := commitmenttest.NewSigners(1), []string{"http://a.test", "http://b.test", "http://c.test"}
	ledger, forged := commitmenttest.GenerateHashes(1, 100), commitmenttest.GenerateHashes(2, 200)
	finalBranch, pendingBranch := slices.Concat(ledger[:80], forged[80:]), slices.Concat(ledger[:95], forged[95:])
	for name, test := range map[string]struct {
		mesh, successor, retired []commitment.Hash
		retiredCount             int
		isAccepted               bool
	}{
		"same chain":                          {ledger, ledger, ledger, 3, true},
		"same chain, retired signers down":    {ledger, ledger, nil, 0, true},
		"same chain, mesh down":               {nil, ledger, ledger, 3, true},
		"other final blocks":                  {ledger, finalBranch, ledger, 3, false},
		"other pending blocks":                {ledger, pendingBranch, ledger, 3, false},
		"shorter branch":                      {ledger, finalBranch[:85], ledger, 3, false},
		"branch, retired signers down":        {ledger, finalBranch, nil, 0, false},
		"branch, mesh down":                   {nil, finalBranch, ledger, 3, false},
		"branch of two retired signers":       {ledger, finalBranch, finalBranch, 2, false},
		stalledCase:                           {ledger, finalBranch, ledger, 3, false},
		"nothing to compare with":             {nil, ledger, nil, 0, false},
		"forged mesh, honest retired signers": {forged, ledger, ledger, 3, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fetch := rootsFetcher(func(_ context.Context, url string, extent chain.Extent) (chain.Roots, error) {
					hashes := test.retired
					if url == newURL {
						hashes = test.successor
					}
					if slices.Index(retiredURLs, url) >= test.retiredCount || uint64(len(hashes)) < extent.CommittedCount {
						return chain.Roots{}, chain.ErrUnknownBlock
					}
					return chain.GetCheckpointRoots(signers.BuildCheckpoint(hashes[:extent.FinalCount], hashes[extent.FinalCount:extent.CommittedCount])), nil
				})
				statuses := statusFetcher(func(_ context.Context, url string) (signer.Status, error) {
					if name == stalledCase {
						return signer.Status{Ready: url == retiredURLs[0], Extent: chain.Extent{FinalCount: 70, CommittedCount: 70, BlockCount: 70}}, nil
					}
					return signer.Status{Ready: true, Extent: chain.Extent{FinalCount: 90, CommittedCount: 100, BlockCount: 100}}, nil
				})
				var checkpoint *commitment.Checkpoint
				if finalCount := len(test.mesh) - pendingCount; test.mesh != nil {
					checkpoint = signers.BuildCheckpoint(test.mesh[:finalCount], test.mesh[finalCount:])
				}
				ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
				defer cancel()
				check, err := fetch.buildHistoryCheck(ctx, checkpoint, statuses.findPublishedExtent(ctx, checkpoint, retiredURLs), 3)
				if err == nil {
					err = check(ctx, newURL)
				}
				if (err == nil) != test.isAccepted || err != nil && !errors.Is(err, ErrUnverifiedHistory) {
					t.Errorf("error is %v, expected acceptance: %t", err, test.isAccepted)
				}
			})
		})
	}
}
