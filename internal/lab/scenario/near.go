package scenario

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/lab/scrape"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

func (h *Harness) waitForNearCopies(timeout time.Duration) {
	var nodes []devnet.Process
	for _, node := range h.copyProcesses(h.ListLive(devnet.RoleNode)) {
		nodes = append(nodes, node.Process)
	}
	h.RunStep("wait for the near copies", func(ctx context.Context) error {
		h.Logf("%s", scrape.WaitForNearCopies(ctx, nodes, timeout))
		return nil
	})
}

// regionCensus describes the disks of one region. The sets have the records of its live nodes.
type regionCensus struct {
	nodeCount, ownedBytes, nearBytes float64
	isOwned, isServed                map[content.ID]bool
}

func (c *regionCensus) addListing(listing disks.Listing, isLive bool) {
	c.nodeCount++
	c.ownedBytes += float64(listing.RecordBytes)
	for _, record := range listing.NearCopies {
		if c.nearBytes += float64(record.Size); isLive {
			c.isServed[record.ID] = true
		}
	}
	for _, record := range listing.Records {
		if isLive {
			c.isOwned[record.ID], c.isServed[record.ID] = true, true
		}
	}
}

// reportRegionalCopies reports what near copies cost and cover. The mean weights each region by its nodes.
func (h *Harness) reportRegionalCopies(context.Context) error {
	nodes := h.copyProcesses(h.selectProcesses(func(p *Process) bool { return p.Role == devnet.RoleNode }))
	regions, exists := map[netsim.Region]*regionCensus{}, map[content.ID]bool{}
	for _, node := range nodes {
		listing, err := disks.ListDirectory(node.DataDirectory, false)
		if err != nil {
			return err
		}
		region := h.Options.Link.GetRegion(netip.MustParseAddrPort(node.Address).Addr())
		if regions[region] == nil {
			regions[region] = &regionCensus{isOwned: map[content.ID]bool{}, isServed: map[content.ID]bool{}}
		}
		regions[region].addListing(listing, node.state == stateRunning)
		for _, record := range listing.Records {
			exists[record.ID] = true
		}
	}
	var meanUnowned, meanUnserved float64
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		census, recordCount := regions[region], float64(len(exists))
		unowned, unserved := 100-100*float64(len(census.isOwned))/recordCount, 100-100*float64(len(census.isServed))/recordCount
		h.Logf("region %c: %.1f MB of records and %.1f MB of near copies per node; %.2f%% of the records have no live owner",
			region, census.ownedBytes/census.nodeCount/1e6, census.nearBytes/census.nodeCount/1e6, unowned)
		h.Report(fmt.Sprintf("records without a live copy in region %c, %%", region), unserved)
		meanUnowned += unowned * census.nodeCount / float64(len(nodes))
		meanUnserved += unserved * census.nodeCount / float64(len(nodes))
	}
	h.Report("records without a live owner in the client's region, %", meanUnowned)
	h.Report("records without a live copy in the client's region, %", meanUnserved)
	return nil
}
