package node

import (
	"github.com/nuvola-mesh/nuvola/internal/base/release"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// buildNodeReport returns the figures that a monitor adds up.
func (n *node) buildNodeReport() *wire.NodeReport {
	fill := n.archive.GetFill()
	return &wire.NodeReport{
		CapacityBytes: uint64(fill.Capacity),
		UsedBytes:     uint64(fill.Used),
		Release:       release.GetVersion(),
	}
}
