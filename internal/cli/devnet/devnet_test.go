package devnet

import (
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
)

func createTestSettings(nodeCount int, variesIP bool) *settings {
	return &settings{
		Executable: "nuvola",
		Options:    Options{Directory: filepath.FromSlash("/a mesh"), NodeCount: nodeCount},
		Addresses:  addressBlock{First: netip.MustParseAddrPort("127.9.0.1:20000"), VariesIP: variesIP},
		Nodes:      make([]nodeSettings, nodeCount),
	}
}

func TestPlannedProcessesAreDistinctAndRecognized(t *testing.T) {
	for _, variesIP := range []bool{true, false} {
		stored := createTestSettings(maxNodeCount, variesIP)
		isUsed := make(map[string]bool)
		for _, process := range stored.planManifest().Processes {
			for _, resource := range []string{process.Address, process.MetricsURL, process.DataDirectory, process.LogFile} {
				if isUsed[resource] {
					t.Fatalf("%s is used twice", resource)
				}
				isUsed[resource] = true
			}
			if name, ok := matchArgv(stored.Options.Directory, process.Argv); !ok || name != process.Name() {
				t.Fatalf("got %q, %t for %q", name, ok, process.Argv)
			}
		}
	}
}

func TestUnrelatedArgvDoesNotMatch(t *testing.T) {
	for _, argv := range [][]string{
		nil,
		{"nuvola", "node", "--data-dir"},
		{"du", "/mesh/data/node-1"},
		{"grep", "--", "--data-dir", "/mesh/data/node-1"},
		{"sh", "-c", "nuvola node --data-dir /mesh/data/node-1"},
		{"nuvola", "drain", "--data-dir", "/mesh/data/node-1"},
		{"nuvola", "node", "--data-dir", "/mesh2/data/node-1"},
		{"nuvola", "node", "--data-dir", "/mesh/nested/data/node-1"},
		{"nuvola", "node", "--network", "/mesh/network.json", "--data-dir", "/volunteer"},
	} {
		if _, ok := matchArgv("/mesh", argv); ok {
			t.Errorf("%q matches", argv)
		}
	}
}

func TestDefaultBootnodeCount(t *testing.T) {
	for nodeCount, expected := range map[int]int{0: 8, 2: 2, 8: 4, 500: 125, 3000: 750, 9000: 2048} {
		options := Options{NodeCount: nodeCount}
		if err := options.applyDefaults(); err != nil || options.BootnodeCount != expected {
			t.Errorf("%d nodes: got %d, %v; expected %d", nodeCount, options.BootnodeCount, err, expected)
		}
	}
}

func TestCapsCoverRangeAndFollowSeed(t *testing.T) {
	drawCaps := func(seed uint64) (caps []int64) {
		options := Options{MinCap: 100, MaxCap: 110}
		options.Source.Seed = seed
		for index := range 200 {
			caps = append(caps, options.drawCap(index))
		}
		return caps
	}
	caps := drawCaps(1)
	if slices.Min(caps) != 100 || slices.Max(caps) != 110 || !slices.Equal(caps, drawCaps(1)) || slices.Equal(caps, drawCaps(2)) {
		t.Errorf("got caps %v", caps)
	}
}

func TestAddedNodesGetArgumentsOfNextIndex(t *testing.T) {
	stored := createTestSettings(2, true)
	stored.Options.ExtraArguments = func(role string, index int) []string { return []string{formatName(role, index)} }
	stored.recordExtraArguments()
	stored.Nodes = make([]nodeSettings, 4)
	for index, expected := range []string{"node-0", "node-1", "node-2", "node-2"} {
		if argv := stored.planNode(index).Argv; argv[len(argv)-1] != expected {
			t.Errorf("node %d: got %q, expected the last argument %q", index, argv, expected)
		}
	}
}
