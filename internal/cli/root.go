package cli

import (
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/base/release"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// Hooks lets the test binary alter a command. Its fields are optional and are
// read when the command runs, so flags can set them.
type Hooks struct {
	WrapSocket    func(transport.Socket) transport.Socket
	ConfigureNode func(*node.Config) error
	// Now replaces the clock of a signer.
	Now func() time.Time
}

// NewRootCommand returns a command with --version and no subcommands.
func NewRootCommand(name, summary string) *cobra.Command {
	return &cobra.Command{Use: name, Short: summary, Version: formatVersion()}
}

// NewNuvolaCommand returns the nuvola command with all its subcommands.
func NewNuvolaCommand() *cobra.Command {
	root := NewRootCommand("nuvola", "Store a ledger's history on untrusted volunteers' nodes, and fetch it verified")
	root.Long = root.Short + `.

Exit codes: 0 success, 1 error or failed audit, 2 usage, 3 not yet available,
4 unavailable.`
	root.Example = `  nuvola devnet up --detach
  nuvola get block 100
  nuvola devnet down`
	hooks := new(Hooks)
	addGroup(root, "Read history:",
		NewGetCommand(hooks), newHistoryCommand(hooks), NewRPCCommand(hooks), newExportCommand(hooks))
	addGroup(root, "Store history:", NewNodeCommand(hooks), newDrainCommand(hooks), newStatusCommand(), NewFleetCommand(nil))
	addGroup(root, "Publish and check history:",
		newNetworkCommand(hooks), NewSignerCommand(hooks), NewBridgeCommand(hooks), newAuditCommand(hooks), newLocateCommand(hooks),
		NewMonitorCommand(hooks))
	addGroup(root, "Develop:", NewDevnetCommand(nil))
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func formatVersion() string {
	return fmt.Sprintf("%s %s %s/%s", release.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
