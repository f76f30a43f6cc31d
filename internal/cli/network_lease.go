package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

// addValidityFlag adds --valid-for to command.
func addValidityFlag(command *cobra.Command) *time.Duration {
	duration := commitment.DefaultLeaseDuration
	command.Flags().Var((*timeoutFlag)(&duration), "valid-for", "time from now until the lease expires")
	return &duration
}

func addRootDirectoriesFlag(command *cobra.Command) *[]string {
	return command.Flags().StringArray("root-dir", nil, "`DIRECTORY` of a root key that signs the lease; repeatable")
}

// openLeasedMesh loads a network file that must have root keys. The caller closes the mesh.
func openLeasedMesh(networkFlag *NetworkFlag, hooks *Hooks) (*network.Config, *lease.Mesh, error) {
	config, err := networkFlag.Load()
	if err == nil {
		err = config.RequireLease()
	}
	if err != nil {
		return nil, nil, err
	}
	mesh, err := lease.OpenMesh(config, hooks.WrapSocket)
	return config, mesh, err
}

func newInitRootCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "init-root",
		Short: "Add root keys and a first signer lease to an existing network file",
		Long: `Create three root keys beside the network file, in root-0 to root-2, and add them to the
file with a lease for the current signers and the mesh's final blocks. Two of the keys
renew it. The network ID and all stored data stay.

Give the file to every signer, bridge, node and wallet, and move the keys offline.`,
		Example: "  nuvola network init-root --network network.json",
		Args:    cobra.NoArgs,
	}
	networkFlag := AddNetworkFlag(command)
	duration := addValidityFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := networkFlag.Load()
		if err != nil {
			return err
		}
		path := networkFlag.GetPath()
		if config.Lease != nil {
			return fmt.Errorf(
				"%s already has root keys: 'nuvola network renew' renews its lease, or replaces them",
				path,
			)
		}
		if _, err := config.Encode(); err != nil {
			return fmt.Errorf("network file %s: %w", path, err)
		}
		tree, err := readFirstTree(command, config, hooks)
		if err != nil {
			return err
		}
		if err := lease.InitRoots(config, filepath.Dir(path), tree, *duration); err != nil {
			return err
		}
		if err := config.Save(path); err != nil {
			return err
		}
		printLease(command, config.Lease)
		command.PrintErrf(
			"%s has the root keys in %q: move those directories offline\n",
			path,
			lease.ListRootDirectories(filepath.Dir(path)),
		)
		return nil
	}
	return command
}

// readFirstTree records the mesh's rotations in config, and returns its final tree.
func readFirstTree(
	command *cobra.Command,
	config *network.Config,
	hooks *Hooks,
) (tree commitment.PinnedTree, err error) {
	mesh, err := lease.OpenMesh(config, hooks.WrapSocket)
	if err != nil {
		return tree, err
	}
	defer mesh.Close()
	sample := mesh.QueryAll(command.Context())
	if err := errors.Join(command.Context().Err(), mesh.Signers.CheckConflict()); err != nil {
		return tree, err
	}
	policy := mesh.Signers.GetPolicy()
	if fromSize := policy.GetCurrentSet().FromSize; sample.Checkpoint != nil && sample.Checkpoint.BlockCount() < fromSize {
		return tree, fmt.Errorf("a lease names only the last of signer_sets, which starts at block %d, "+
			"but the mesh has %d blocks", fromSize, sample.Checkpoint.BlockCount())
	}
	if count := len(sample.ListLeaseNodes()); count > 0 {
		command.PrintErrf("%d nodes already have a lease: unless you are replacing its root keys, "+
			"use the network file that has them\n", count)
	}
	if tree, err = mesh.FetchTree(command.Context(), sample, command.ErrOrStderr()); err == nil {
		lease.RecordPolicy(config, policy)
	}
	return tree, err
}

func newCreateRootKeyCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     "create-root-key",
		Short:   "Create a root key, unless it exists, and print its public key",
		Example: "  nuvola network create-root-key --root-dir root-3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			publicKey, err := signer.InitKeyFile(filepath.Join(directory, lease.KeyFileName))
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%x\n", publicKey)
			}
			return err
		},
	}
	addDirectoryFlag(command, &directory, "root-dir", "", "directory of the key")
	RequireFlags(command, "root-dir")
	return command
}

// printLease prints everything that the root keys sign, for review.
func printLease(command *cobra.Command, signed *commitment.Lease) {
	output := command.OutOrStdout()
	fmt.Fprintf(output, "lease       %d\nexpiry      %s\nblocks      %d\nroot        %v\n",
		signed.Version, signed.GetExpiryTime().Format(time.RFC3339), signed.Size(), signed.Tree.Root())
	printKeys := func(label string, set commitment.SignerSet) {
		fmt.Fprintf(output, "%-11s %d of %d\n", label, set.Threshold, len(set.Keys))
		for _, key := range set.Keys {
			fmt.Fprintf(output, "%-11s %x\n", "", key)
		}
	}
	printKeys("signers", signed.Signers)
	if count := len(signed.Successions); count > 0 {
		printKeys("root keys", signed.Successions[count-1].Successor)
	}
}

// renewFlags are the options of "network renew".
type renewFlags struct {
	duration        *time.Duration
	rootDirectories *[]string
	leasePath       string
	skipsPublishing bool
	successorKeys   []string
	successor       commitment.SignerSet
}

func newRenewCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "renew",
		Short: "Sign and publish a new signer lease",
		Long: `Sign a lease for the current signers and the mesh's final blocks, write it to the network
file, and publish it. Running programs and shipped wallets take it without a restart.

To keep the root keys offline, pass --lease. The first run creates that file from the mesh.
Each run with --no-publish adds signatures without a network, and a last run publishes it.

With --new-root-key, the lease also replaces the root keys. A threshold of the current
ones signs first, and then a threshold of the new ones.`,
		Example: `  nuvola network renew --network network.json --root-dir root-0 --root-dir root-1
  nuvola network renew --network network.json --lease lease.json
  nuvola network renew --network network.json --lease lease.json --root-dir root-0 --no-publish`,
		Args: cobra.NoArgs,
	}
	networkFlag := AddNetworkFlag(command)
	flags := command.Flags()
	f := renewFlags{duration: addValidityFlag(command), rootDirectories: addRootDirectoriesFlag(command)}
	flags.StringVar(&f.leasePath, "lease", "", "`FILE` that collects the signatures of several runs")
	flags.BoolVar(
		&f.skipsPublishing,
		"no-publish",
		false,
		"stop after signing the --lease file, as on an offline machine",
	)
	flags.StringSliceVar(
		&f.successorKeys,
		"new-root-key",
		nil,
		"public `KEY` of every root key from this lease on, from 'nuvola network create-root-key'",
	)
	flags.IntVar(
		&f.successor.Threshold,
		"new-root-threshold",
		0,
		"require `N` of the new root keys (default: a majority)",
	)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := f.checkFlags(command); err != nil {
			return usageError{err}
		}
		_, mesh, err := openLeasedMesh(networkFlag, hooks)
		if err != nil {
			return err
		}
		defer mesh.Close()
		return f.renewLease(command, mesh, networkFlag.GetPath())
	}
	return command
}

func (f *renewFlags) checkFlags(command *cobra.Command) (err error) {
	hasThreshold := command.Flags().Changed("new-root-threshold")
	switch {
	case f.leasePath == "" && len(*f.rootDirectories) == 0:
		return errors.New("--root-dir or --lease is required")
	case f.leasePath == "" && f.skipsPublishing:
		return errors.New("--no-publish needs --lease")
	case len(f.successorKeys) == 0 && hasThreshold:
		return errors.New("--new-root-threshold needs --new-root-key")
	case len(f.successorKeys) == 0:
		return nil
	}
	if f.successor.Keys, err = parseKeys("new-root-key", f.successorKeys); err != nil {
		return err
	}
	if !hasThreshold {
		f.successor.Threshold = len(f.successor.Keys)/2 + 1
	}
	if err := f.successor.Validate(); err != nil {
		return fmt.Errorf("the new root keys: %w", err)
	}
	return nil
}

func (f *renewFlags) renewLease(command *cobra.Command, mesh *lease.Mesh, networkPath string) error {
	keys, err := lease.LoadKeys(*f.rootDirectories)
	if err != nil {
		return err
	}
	proposal, err := f.openProposal(command, mesh.Signers.GetPolicy())
	if err != nil {
		return err
	}
	var sample lease.Sample
	if proposal == nil || !f.skipsPublishing {
		sample = mesh.QueryAll(command.Context())
	}
	if proposal == nil {
		if proposal, err = f.createProposal(command, mesh, sample); err != nil {
			return err
		}
	}
	if err := proposal.Sign(keys); err != nil {
		return err
	}
	missingErr := proposal.CheckSignatures()
	if f.leasePath == "" && missingErr != nil {
		return fmt.Errorf("%w: pass more --root-dir, or collect them with --lease", missingErr)
	}
	if f.leasePath != "" {
		if err := network.SaveLeaseFile(f.leasePath, proposal.Lease); err != nil {
			return err
		}
	}
	if missingErr != nil || f.skipsPublishing {
		printLease(command, proposal.Lease)
		command.PrintErrf(
			"not published: run this command with %s again; %s\n",
			f.leasePath,
			describeMissingSignatures(missingErr),
		)
		return nil
	}
	nodeCount, err := mesh.PublishRenewal(command.Context(), sample, proposal, networkPath)
	if err != nil {
		return err
	}
	if printLease(command, proposal.Lease); nodeCount == 0 {
		command.PrintErrf(
			"%s has the lease, but no node that answered has root keys: give that file to the seeds and entry nodes\n",
			networkPath,
		)
	} else {
		command.PrintErrf("published: %d nodes and %s have the lease\n", nodeCount, networkPath)
	}
	return nil
}

func describeMissingSignatures(missingErr error) string {
	if missingErr == nil {
		return "the lease has all signatures"
	}
	return missingErr.Error()
}

// openProposal returns nil if there is no lease file yet.
func (f *renewFlags) openProposal(command *cobra.Command, policy commitment.Policy) (*lease.Proposal, error) {
	if f.leasePath == "" {
		return nil, nil
	}
	stored, err := network.LoadLeaseFile(f.leasePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("valid-for") || len(f.successorKeys) > 0 {
		return nil, NewUsageError(
			"%s exists, so --valid-for and --new-root-key would have no effect: omit them, or choose a new --lease",
			f.leasePath,
		)
	}
	proposal, err := lease.Open(policy, stored)
	if err != nil {
		return nil, fmt.Errorf("lease file %s: %w", f.leasePath, err)
	}
	return proposal, nil
}

func (f *renewFlags) createProposal(
	command *cobra.Command,
	mesh *lease.Mesh,
	sample lease.Sample,
) (*lease.Proposal, error) {
	proposal, err := mesh.ProposeRenewal(command.Context(), sample, *f.duration, command.ErrOrStderr())
	if err != nil {
		return nil, err
	}
	if len(f.successorKeys) > 0 {
		err = proposal.ReplaceRoots(f.successor)
	}
	return proposal, err
}
