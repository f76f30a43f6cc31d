package handoff

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// lateRestoration covers a node that started empty where space was not scarce. It may have reached only other empty nodes.
type lateRestoration struct {
	// isPossible lasts until space is first scarce.
	isPossible bool
	// memberCount is the size of the latest neighborhood.
	memberCount int
}

// startLateRestoration reserves the space if the first scarcity arrives together with further members.
func (c *Controller) startLateRestoration(view *placement.View, now time.Time) {
	previous := c.lateRestoration
	if !previous.isPossible {
		return
	}
	c.lateRestoration = lateRestoration{!view.IsSpaceScarce(), len(view.Members)}
	if !c.lateRestoration.isPossible && len(view.Members) > previous.memberCount {
		c.writeRestorationMarker(incompleteMarker)
		c.startRestoration(view, now)
	}
}
