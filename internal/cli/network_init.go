package cli

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// defaultSignerCount is the smallest count whose default threshold
	// tolerates a stopped signer.
	defaultSignerCount = 4
	// firstDefaultSignerPort lies below the ports that nodes use by default.
	firstDefaultSignerPort = 8700
)

func newNetworkCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{Use: "network", Short: "Create and maintain a network file"}
	command.AddCommand(
		newNetworkInitCommand(), newInitRootCommand(hooks), newAddBootnodesCommand(), newRefreshCommand(hooks),
		newRenewCommand(hooks), newRotateSignersCommand(hooks), newCreateRootKeyCommand())
	return command
}

// signerFlags describes the first signer set of a new network.
type signerFlags struct {
	count, threshold int
	keys, urls       []string
}

func newNetworkInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create signer keys, root keys and a network file",
		Long: `Create network.json with a new network ID, and print its path.

Unless --signer-key is given, this also creates a data directory with a private key
for each signer: signer-0, signer-1 and so on.

The keys in root-0 to root-2 sign the signers' lease, which "nuvola network renew"
renews with any two of them. Move those directories offline.`,
		Example: `  nuvola network init --dir mesh
  nuvola network init --dir mesh --signer-url http://192.0.2.1:8700,http://192.0.2.2:8700,http://192.0.2.3:8700 --threshold 2`,
		Args: cobra.NoArgs,
	}
	var directory string
	var signers signerFlags
	config := &network.Config{SubnetLimits: network.GetDefaultSubnetLimits()}
	applyChainConfig, applySeeds := addChainConfigFlag(command), addSeedFlag(command)
	indexFrom := addIndexFlag(command, nil)
	duration := addValidityFlag(command)
	addDirectoryFlag(command, &directory, "dir", ".", "directory of the new files")
	flags := command.Flags()
	flags.IntVar(&signers.count, "signers", defaultSignerCount, "create `N` signers, unless --signer-url or --signer-key gives their number")
	flags.IntVar(&signers.threshold, "threshold", 0, "require `N` signatures on a checkpoint (default: more than two thirds of the signers, at most 8)")
	flags.StringSliceVar(&signers.urls, "signer-url", nil, fmt.Sprintf("each signer's `URL`, in order (default: http://127.0.0.1:%d and the following ports)", firstDefaultSignerPort))
	flags.StringSliceVar(&signers.keys, "signer-key", nil, "each signer's public `KEY` from 'nuvola signer init', in order")
	flags.StringSliceVar(&config.EntryURLs, "entry-url", nil, "`URL` of an entry node for browsers and for clients without UDP")
	flags.IntVar(&config.TargetCopies, "target-copies", 0, "maintain `N` copies of each block (default: 16, rising with the ledger's length)")
	flags.IntVar(&config.SubnetLimits.PerAddress, "copies-per-address", config.SubnetLimits.PerAddress, "place at most `N` copies at one public IP address")
	flags.IntVar(&config.SubnetLimits.PerSubnet, "copies-per-subnet", config.SubnetLimits.PerSubnet, "place at most `N` copies in one public /24 or IPv6 /48")
	flags.BoolVar(&config.SubnetLimits.IncludePrivate, "limit-private-addresses", false, "apply those two limits to private and loopback addresses too")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := signers.resolveDefaults(flags.Changed("signers"), flags.Changed("threshold")); err != nil {
			return usageError{err}
		}
		if err := applyChainConfig(&config.ChainConfig); err != nil {
			return err
		}
		config.TransactionIndex = indexFrom.setting
		if err := applySeeds(config); err != nil {
			return err
		}
		path, err := createNetwork(directory, config, signers, *duration)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), path)
		}
		return err
	}
	return command
}

// resolveDefaults applies the defaults that depend on other flags, and validates f.
func (f *signerFlags) resolveDefaults(isCountGiven, isThresholdGiven bool) error {
	if !isCountGiven {
		f.count = cmp.Or(len(f.keys), len(f.urls), f.count)
	}
	if !isThresholdGiven {
		f.threshold = min(2*f.count/3+1, commitment.MaxSignatureCount)
	}
	switch {
	case f.count < 1 || f.count > commitment.MaxSignerCount:
		return fmt.Errorf("--signers is %d, but must be between 1 and %d", f.count, commitment.MaxSignerCount)
	case f.threshold < 1 || f.threshold > f.count:
		return fmt.Errorf("--threshold is %d, but must be between 1 and the number of signers, %d", f.threshold, f.count)
	case cmp.Or(len(f.keys), f.count) != f.count || cmp.Or(len(f.urls), f.count) != f.count:
		return fmt.Errorf("there are %d signers, but %d values of --signer-key and %d of --signer-url", f.count, len(f.keys), len(f.urls))
	}
	if err := normalizeSignerURLs(f.urls); err != nil {
		return err
	}
	for index := len(f.urls); index < f.count; index++ {
		f.urls = append(f.urls, fmt.Sprintf("http://127.0.0.1:%d", firstDefaultSignerPort+index))
	}
	return nil
}

func normalizeSignerURLs(urls []string) (err error) {
	for index, url := range urls {
		if urls[index], err = network.ParseURL(url); err != nil {
			return fmt.Errorf("--signer-url: %w", err)
		}
	}
	return nil
}

// obtainKey returns the public key of the signer at index, given or generated.
func (f *signerFlags) obtainKey(directory string, index int) ([]byte, error) {
	if len(f.keys) == 0 {
		return devnet.InitSignerDirectory(filepath.Join(directory, fmt.Sprintf("signer-%d", index)))
	}
	key, err := network.ParseHex32(f.keys[index])
	if err != nil {
		return nil, NewUsageError("--signer-key %w", err)
	}
	return key[:], nil
}

func createNetwork(
	directory string,
	config *network.Config,
	signers signerFlags,
	leaseDuration time.Duration,
) (path string, err error) {
	path = filepath.Join(directory, devnet.NetworkFileName)
	if _, err := os.Stat(path); err == nil {
		return "", fmt.Errorf("%s already exists: use another --dir for a new network", path)
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	set := commitment.SignerSet{Threshold: signers.threshold}
	for index := range signers.count {
		key, err := signers.obtainKey(directory, index)
		if err != nil {
			return "", err
		}
		set.Keys = append(set.Keys, key)
	}
	rand.Read(config.ID[:])
	config.SignerSets, config.SignerURLs = []commitment.SignerSet{set}, signers.urls
	if _, err := config.Encode(); err != nil {
		return "", usageError{err}
	}
	if err := lease.InitRoots(config, directory, commitment.PinnedTree{}, leaseDuration); err != nil {
		return "", err
	}
	encoded, err := config.Encode()
	if err != nil {
		return "", err
	}
	return path, atomicfile.Create(path, encoded, 0o644)
}
