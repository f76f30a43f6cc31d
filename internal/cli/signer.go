package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

// NewSignerCommand returns the signer command.
func NewSignerCommand(hooks *Hooks) *cobra.Command {
	command := &cobra.Command{
		Use:   "signer",
		Short: "Sign checkpoints of a source for bridges",
		Example: `  nuvola signer --network network.json --data-dir signer-0 --source rpc:http://127.0.0.1:8545
  nuvola signer --network network.json --data-dir signer-1 --source era:./era1`,
		Args: cobra.NoArgs,
	}
	config := signer.Config{Logger: addLogFlag(command)}
	networkFlag, sourceFlags := AddNetworkFlag(command), AddSourceFlags(command)
	addSignerDirectoryFlag(command, &config.DataDirectory)
	command.Flags().StringVar(&config.KeyFile, "key", "", "private key `FILE` (default: "+devnet.SignerKeyFileName+" in the data directory)")
	command.Flags().StringVar(&config.Listen, "listen", "", "`HOST:PORT` for bridges, /metrics and /status (default: that of a signer URL of this host in the network file)")
	command.Flags().BoolVar(&config.IsStandby, "standby", false, "start although the network file lacks the key, and sign once a rotation adds it")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if config.Network, err = networkFlag.Load(); err != nil {
			return err
		}
		config.KeyFile = cmp.Or(config.KeyFile, filepath.Join(config.DataDirectory, devnet.SignerKeyFileName))
		if config.Listen == "" {
			if config.Listen, err = findSignerAddress(config.Network, config.KeyFile); err != nil {
				return err
			}
		}
		if config.Source, err = sourceFlags.openWithRetry(networkFlag.GetPath(), config.DataDirectory, config.Logger); err != nil {
			return err
		}
		defer config.Source.Close()
		mesh, err := lease.OpenMesh(config.Network, hooks.WrapSocket)
		if err != nil {
			return err
		}
		defer mesh.Close()
		config.FetchMeshCheckpoint = mesh.FetchCheckpoint
		config.GetMeshPolicy = mesh.Signers.GetPolicy
		config.FetchMeshPolicy = mesh.FetchPolicy
		config.Now = hooks.Now
		config.AnnounceRotations = func(ctx context.Context, collector *signer.Collector, rotationCount int) error {
			return bridge.AnnounceRotations(ctx, config.Network, hooks.WrapSocket, collector, rotationCount)
		}
		return signer.Run(command.Context(), config)
	}
	command.AddCommand(newSignerInitCommand())
	return command
}

func addSignerDirectoryFlag(command *cobra.Command, directory *string) {
	addDirectoryFlag(command, directory, "data-dir", "", "directory of the signer's key and state")
	RequireFlags(command, "data-dir")
}

// findSignerAddress returns the address of a signer URL on which this host can
// listen. Any such URL works, because bridges identify a signer by its signature.
// The search starts at the key's own index, since "network init" lists URLs in
// the order of keys; that also separates the signers of one host.
func findSignerAddress(config *network.Config, keyFile string) (string, error) {
	publicKey, err := signer.LoadPublicKey(keyFile)
	if err != nil {
		return "", err
	}
	keyIndex := slices.Index(signer.ListKeys(config.Policy()), string(publicKey))
	if keyIndex < 0 {
		return "", fmt.Errorf("the key in %s is not a signer of network %s; to wait for a rotation, pass --standby and --listen", keyFile, config.ID)
	}
	var listenErr error
	for offset := range config.SignerURLs {
		parsed, err := url.Parse(config.SignerURLs[(keyIndex+offset)%len(config.SignerURLs)])
		if err != nil || parsed.Scheme != "http" || parsed.Port() == "" {
			continue
		}
		listener, err := net.Listen("tcp", parsed.Host)
		if err == nil {
			return parsed.Host, listener.Close()
		}
		listenErr = cmp.Or(listenErr, err)
	}
	if listenErr != nil {
		return "", fmt.Errorf("no signer URL of the network file has a free address of this host; pass --listen: %w", listenErr)
	}
	return "", NewUsageError("--listen is required: the network file has no signer URL of the form http://HOST:PORT")
}

func newSignerInitCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     "init",
		Short:   "Create a signer's key, unless it exists, and print its public key",
		Example: "  nuvola signer init --data-dir signer",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			publicKey, err := devnet.InitSignerDirectory(directory)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%x\n", publicKey)
			}
			return err
		},
	}
	addSignerDirectoryFlag(command, &directory)
	return command
}
