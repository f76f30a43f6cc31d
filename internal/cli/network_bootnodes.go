package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/network"
)

func newAddBootnodesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-bootnodes [PUBLIC_KEY@IP:PORT...]",
		Short: "Add node identities to the network file",
		Long: `Add the identities that 'nuvola node init' and 'nuvola fleet init' print to the
network file. Without arguments, they are read from standard input, one per line.
An identity replaces a listed one with the same key or address.`,
		Example: "  cat host-*.txt | nuvola network add-bootnodes --network network.json",
	}
	bindBootnodeUpdate(command, func(config *network.Config, arguments []string) error {
		input := command.InOrStdin()
		if len(arguments) > 0 {
			input = strings.NewReader(strings.Join(arguments, "\n"))
		}
		added, err := readIdentities(input)
		config.Bootnodes = append(config.Bootnodes, added...)
		return err
	})
	return command
}

// bindBootnodeUpdate makes command rewrite the network file with the changes of
// update, which may add any number of bootnodes.
func bindBootnodeUpdate(command *cobra.Command, update func(config *network.Config, arguments []string) error) {
	networkFlag, applySeeds := AddNetworkFlag(command), addSeedFlag(command)
	maxCount := command.Flags().Int("bootnodes", devnet.MaxDefaultBootnodeCount, "keep at most `N` bootnodes, spread over the ID space")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *maxCount < 1 {
			return NewUsageError("--bootnodes is %d, but must be at least 1", *maxCount)
		}
		config, err := networkFlag.Load()
		if err != nil {
			return err
		}
		if err := applySeeds(config); err != nil {
			return err
		}
		if err := update(config, arguments); err != nil {
			return err
		}
		config.Bootnodes = spreadBootnodes(removeReplaced(config.Bootnodes), *maxCount)
		if err := config.Save(networkFlag.GetPath()); err != nil {
			return err
		}
		command.PrintErrf("%s lists %d bootnodes\n", networkFlag.GetPath(), len(config.Bootnodes))
		return nil
	}
}

// readIdentities skips empty lines and comments that start with #.
func readIdentities(input io.Reader) ([]network.Bootnode, error) {
	var identities []network.Bootnode
	lines := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		// Concatenated files can have a byte order mark on any line.
		line, _, _ := strings.Cut(strings.TrimPrefix(lines.Text(), "\ufeff"), "#")
		for _, field := range strings.Fields(line) {
			identity, err := network.ParseBootnode(field)
			if err != nil {
				return nil, NewUsageError("line %d: %w", lineNumber, err)
			}
			identities = append(identities, identity)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("read identities: %w", err)
	}
	if len(identities) == 0 {
		return nil, NewUsageError("no identities in the arguments or on standard input")
	}
	return identities, nil
}

// removeReplaced keeps the last bootnode of each key and each address.
func removeReplaced(bootnodes []network.Bootnode) []network.Bootnode {
	var kept []network.Bootnode
	isSeen := make(map[any]bool)
	for _, bootnode := range slices.Backward(bootnodes) {
		if !isSeen[bootnode.PublicKey] && !isSeen[bootnode.Address] {
			kept = append(kept, bootnode)
			isSeen[bootnode.PublicKey], isSeen[bootnode.Address] = true, true
		}
	}
	return kept
}

// spreadBootnodes returns at most maxCount bootnodes, evenly spaced in ID order,
// so that a new client knows one near any content ID.
func spreadBootnodes(bootnodes []network.Bootnode, maxCount int) []network.Bootnode {
	slices.SortFunc(bootnodes, func(a, b network.Bootnode) int {
		return cmp.Compare(content.NodeID(a.PublicKey).Position(), content.NodeID(b.PublicKey).Position())
	})
	selected := make([]network.Bootnode, min(maxCount, len(bootnodes)))
	for index := range selected {
		selected[index] = bootnodes[index*len(bootnodes)/len(selected)]
	}
	return selected
}
