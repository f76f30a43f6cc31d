package network

import "fmt"

// MaxNodeCount exceeds what a crawl can list.
const MaxNodeCount = 1_000_000

// MeshSize is the size of the whole mesh, for a program that cannot know whether it reaches only one side of a partition.
type MeshSize struct {
	// NodeCount limits the weight of each address and subnet. It is 0 if the size is unknown.
	NodeCount int
	// KeyCount includes the nodes beyond those limits. It is 0 if there are none.
	KeyCount int
}

func (s MeshSize) checkFields() error {
	if s.NodeCount < 0 || s.NodeCount > MaxNodeCount {
		return fmt.Errorf("expected_node_count is %d, expected 0 to %d", s.NodeCount, MaxNodeCount)
	}
	if s.KeyCount < 0 || s.KeyCount > MaxNodeCount {
		return fmt.Errorf("expected_key_count is %d, expected 0 to %d", s.KeyCount, MaxNodeCount)
	}
	return nil
}
