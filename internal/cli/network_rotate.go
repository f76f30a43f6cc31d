package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/publish/rotation"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

// defaultPublishTimeout is several times the interval at which bridges collect checkpoints.
const defaultPublishTimeout = time.Minute

// rotateFlags are the options of "network rotate-signers".
type rotateFlags struct {
	path, keyFile                  string
	addedKeys, removedKeys, urls   []string
	threshold                      int
	dataDirectories                []string
	shouldReplace, skipsPublishing bool
	skipsHistoryCheck              bool
	rootDirectories                *[]string
	duration                       *time.Duration
}

func newRotateSignersCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-signers",
		Short: "Sign and publish a change of the signer set",
		Long: `Replace the signer set. Running nodes, bridges and shipped wallets follow without
a restart or a new network file, and never accept the retired set again.

Each run takes the rotation file as far as it can:

  1. If the file does not exist, create it from --add-key, --remove-key,
     --threshold and --signer-url.
  2. Add the signature of the signer in each --data-dir, and sign the new set's lease
     with the key in each --root-dir. Pass the file on until a threshold of each has
     signed. The last signer's signature is added only after some run has reached a
     threshold of the new signers, which prove their keys.
  3. Once a threshold of the new set is running and has the published blocks, publish
     both, wait until the mesh follows them, and record them in the network file.

Start each new signer first, with "nuvola signer --standby".`,
		Example: `  nuvola network rotate-signers --remove-key LOST_KEY --add-key NEW_KEY --data-dir signer-0
  nuvola network rotate-signers --data-dir signer-1
  nuvola network rotate-signers --data-dir signer-2
  nuvola network rotate-signers --root-dir root-0 --root-dir root-1`,
		Args: cobra.NoArgs,
	}
	f := rotateFlags{rootDirectories: addRootDirectoriesFlag(command), duration: addValidityFlag(command)}
	networkFlag, flags := AddNetworkFlag(command), command.Flags()
	timeout := addTimeoutFlag(command, defaultPublishTimeout, "time limit of publishing")
	flags.StringVar(&f.path, "rotation", "rotation.json", "`FILE` that collects the signatures")
	flags.StringSliceVar(&f.addedKeys, "add-key", nil, "public `KEY` of a new signer, from 'nuvola signer init'")
	flags.StringSliceVar(&f.removedKeys, "remove-key", nil, "public `KEY` of a signer that leaves")
	flags.IntVar(&f.threshold, "threshold", 0, "require `N` signatures of the new set (default: unchanged)")
	flags.StringSliceVar(&f.urls, "signer-url", nil, "`URL` of every signer of the new set (default: unchanged)")
	flags.StringArrayVar(&f.dataDirectories, "data-dir", nil, "`DIRECTORY` of a current signer that signs; repeatable")
	flags.StringVar(&f.keyFile, "key", "", "private key `FILE` of the one --data-dir (default: "+devnet.SignerKeyFileName+" in it)")
	flags.BoolVar(&f.shouldReplace, "replace-signed", false, "sign although the key has signed another successor, of which every copy must be deleted first")
	flags.BoolVar(&f.skipsPublishing, "no-publish", false, "stop after signing, as on an offline machine")
	flags.BoolVar(&f.skipsHistoryCheck, "no-history-check", false, "publish although the new signers may contradict the mesh, as after leaked keys have forged its checkpoint")

	command.RunE = func(command *cobra.Command, _ []string) error {
		config, mesh, err := openLeasedMesh(networkFlag, hooks)
		if err != nil {
			return err
		}
		defer mesh.Close()
		proposal, err := f.collectSignatures(command, mesh, config.SignerURLs)
		if err != nil {
			return err
		}
		printProposal(command, proposal)
		if leaseErr := proposal.LeaseProposal.CheckSignatures(); proposal.CountMissingSignatures() > 0 ||
			leaseErr != nil ||
			f.skipsPublishing {
			command.PrintErrf("not published: run this command with %s again; missing signatures: %d; %s\n",
				f.path, proposal.CountMissingSignatures(), describeMissingSignatures(leaseErr))
			return nil
		}
		target := rotation.Network{Mesh: mesh, SignerURLs: config.SignerURLs, SkipsHistoryCheck: f.skipsHistoryCheck}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		policy, err := target.Publish(ctx, proposal)
		if err != nil {
			return err
		}
		command.PrintErrln("published: the mesh has a checkpoint of the new set, and the retired signers can stop")
		lease.RecordPolicy(config, policy)
		return config.Save(networkFlag.GetPath())
	}
	return command
}

// collectSignatures opens or creates the rotation file, adds the signatures of the given keys, and saves it.
func (f *rotateFlags) collectSignatures(
	command *cobra.Command,
	mesh *lease.Mesh,
	signerURLs []string,
) (*rotation.Proposal, error) {
	rootKeys, err := lease.LoadKeys(*f.rootDirectories)
	if err != nil {
		return nil, err
	}
	proposal, err := f.openProposal(command, mesh, signerURLs)
	if err != nil {
		return nil, err
	}
	if err := proposal.OpenLease(mesh.Signers.GetPolicy(), *f.duration); err != nil {
		return nil, err
	}
	if err := proposal.LeaseProposal.Sign(rootKeys); err != nil {
		return nil, err
	}
	proofErr := proposal.CollectKeyProofs(command.Context())
	if err = f.signProposal(proposal); errors.Is(err, rotation.ErrUnprovenKeys) {
		err = errors.Join(fmt.Errorf("%w: %w", rotation.ErrUnprovenKeys, proofErr), proposal.Save(f.path))
	}
	return proposal, err
}

// openProposal accepts the flags that created the file again, so that a failed command can be repeated.
func (f *rotateFlags) openProposal(
	command *cobra.Command,
	mesh *lease.Mesh,
	signerURLs []string,
) (*rotation.Proposal, error) {
	hasChange := slices.ContainsFunc(
		[]string{"add-key", "remove-key", "threshold", "signer-url"},
		command.Flags().Changed,
	)
	change, err := f.parseChange(command.Flags().Changed("threshold"))
	if err != nil {
		return nil, usageError{err}
	}
	file, err := network.LoadRotationFile(f.path)
	switch isMissing := errors.Is(err, fs.ErrNotExist); {
	case isMissing && hasChange:
		mesh.QueryAll(command.Context())
		return rotation.Propose(mesh.Signers.GetPolicy(), signerURLs, change)
	case isMissing:
		return nil, NewUsageError("%s does not exist: create it with --add-key, --remove-key or --threshold", f.path)
	case err != nil:
		return nil, err
	}
	if file.Lease == nil {
		mesh.QueryAll(command.Context()) // The new lease must follow the mesh's.
	}
	proposal, err := rotation.Open(mesh.Signers.GetPolicy(), file)
	if err != nil || !hasChange {
		return proposal, err
	}
	expected, err := rotation.Propose(proposal.Before, file.Rotation.SignerURLs, change)
	if err != nil || expected.ComputeSuccessorID() != proposal.ComputeSuccessorID() || !slices.Equal(expected.Rotation.SignerURLs, file.Rotation.SignerURLs) {
		return nil, NewUsageError("%s holds another change than the flags describe: choose a new file with --rotation", f.path)
	}
	return proposal, nil
}

func (f *rotateFlags) parseChange(isThresholdGiven bool) (change rotation.Change, err error) {
	if change.Threshold = f.threshold; isThresholdGiven && f.threshold < 1 {
		return change, fmt.Errorf("--threshold is %d, but must be at least 1", f.threshold)
	}
	if f.keyFile != "" && len(f.dataDirectories) != 1 {
		return change, fmt.Errorf("--key needs exactly one --data-dir, but there are %d", len(f.dataDirectories))
	}
	if change.AddedKeys, err = parseKeys("add-key", f.addedKeys); err != nil {
		return change, err
	}
	if change.RemovedKeys, err = parseKeys("remove-key", f.removedKeys); err != nil {
		return change, err
	}
	change.SignerURLs = f.urls
	return change, normalizeSignerURLs(f.urls)
}

func parseKeys(flagName string, texts []string) (keys []ed25519.PublicKey, err error) {
	for _, text := range texts {
		key, err := network.ParseHex32(text)
		if err != nil {
			return nil, fmt.Errorf("--%s %w", flagName, err)
		}
		keys = append(keys, key[:])
	}
	return keys, nil
}

func (f *rotateFlags) signProposal(proposal *rotation.Proposal) error {
	for _, directory := range f.dataDirectories {
		key, err := signer.LoadKeyFile(cmp.Or(f.keyFile, filepath.Join(directory, devnet.SignerKeyFileName)))
		if err == nil {
			err = proposal.Sign(key, directory, f.shouldReplace)
		}
		if errors.Is(err, rotation.ErrSignedAnother) {
			return fmt.Errorf("%w: if that rotation is abandoned, delete every copy of it and pass --replace-signed", err)
		}
		if err != nil {
			return err
		}
	}
	return proposal.Save(f.path)
}

func printProposal(command *cobra.Command, proposal *rotation.Proposal) {
	output, retired, successor := command.OutOrStdout(), proposal.Before.GetCurrentSet(), proposal.Rotation.Successor
	fmt.Fprintf(output, "signer set  %v\nthreshold   %d of %d\n", proposal.ComputeSuccessorID(), successor.Threshold, len(successor.Keys))
	for _, key := range retired.Keys {
		if _, isKept := successor.FindKey(key); !isKept {
			fmt.Fprintf(output, "removed     %x\n", key)
		}
	}
	for _, key := range successor.Keys {
		if _, isKept := retired.FindKey(key); !isKept {
			fmt.Fprintf(output, "added       %x\n", key)
		}
	}
	for _, url := range proposal.Rotation.SignerURLs {
		fmt.Fprintf(output, "URL         %s\n", url)
	}
	fmt.Fprintf(output, "signatures  %d of %d\n", len(proposal.Rotation.Signatures), retired.Threshold)
	printLease(command, proposal.LeaseProposal.Lease)
}
