// Command nuvola-lab runs the mesh under link emulation, load and faults, and
// checks its promises. See docs/lab.md.
package main

import (
	"os"

	"github.com/nuvola-mesh/nuvola/internal/cli"
)

func main() {
	root := cli.NewRootCommand("nuvola-lab", "Test a mesh under link emulation, load and faults")
	root.AddCommand(
		newScenarioCommand(), newTraceCommand(), newReplayCommand(), newCheckCommand(), newHostCommand(), newSimulateCommand(),
		newGroupCommand(cli.NewDevnetCommand), newGroupCommand(cli.NewFleetCommand),
		newProcessCommand(newNodeCommand), newProcessCommand(cli.NewBridgeCommand), newProcessCommand(cli.NewSignerCommand),
		newProcessCommand(cli.NewRPCCommand), newProcessCommand(cli.NewMonitorCommand), newProcessCommand(cli.NewGetCommand))
	os.Exit(cli.Execute(root))
}
