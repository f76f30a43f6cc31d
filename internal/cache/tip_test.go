package cache_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
)

func TestTipIsPrefetchedOnlyUnderDemand(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		filler, _ := newCountingFiller(t, 100)
		hashes := commitmenttest.GenerateHashes(1, 4)
		for number, step := range []struct {
			requestCount       int
			isStored, isCached bool
		}{{1, false, false}, {100, false, true}, {100, true, false}, {0, false, false}} {
			for range step.requestCount {
				filler.ObserveTipRequest(time.Now())
			}
			filler.PrefetchTip(mesh.Signers.BuildState(t, nil, hashes[:number+1]), mesh.NewTable(), func(content.ID) bool { return step.isStored })
			time.Sleep(10 * time.Minute)
			testmesh.RequireEqual(t, fmt.Sprintf("presence of block %d", number), filler.Get(content.BlockID(hashes[number])) != nil, step.isCached)
		}
	})
}
