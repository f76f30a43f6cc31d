package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/network"
)

const networkVariable = "NUVOLA_NETWORK"

// NetworkFlag is the --network flag with its defaults.
type NetworkFlag struct {
	path string
}

// AddNetworkFlag adds --network to command.
func AddNetworkFlag(command *cobra.Command) *NetworkFlag {
	flag := new(NetworkFlag)
	command.Flags().StringVar(&flag.path, "network", "", "network `FILE` (default: $"+networkVariable+", then the default devnet's file)")
	cobra.CheckErr(command.MarkFlagFilename("network", "json"))
	return flag
}

// GetPath returns the path of the selected network file.
func (f *NetworkFlag) GetPath() string {
	return cmp.Or(f.getExplicitPath(), filepath.Join(getDefaultDirectory("devnet"), devnet.NetworkFileName))
}

func (f *NetworkFlag) getExplicitPath() string { return cmp.Or(f.path, os.Getenv(networkVariable)) }

// Load reads the selected network file.
func (f *NetworkFlag) Load() (*network.Config, error) {
	config, err := network.Load(f.GetPath())
	if errors.Is(err, fs.ErrNotExist) && f.getExplicitPath() == "" {
		return nil, fmt.Errorf("no network file: pass --network FILE, set %s, or create %s with 'nuvola devnet up --detach'", networkVariable, f.GetPath())
	}
	return config, err
}

// getDefaultDirectory returns ~/.nuvola/NAME, or a relative path for a user
// without a home directory.
func getDefaultDirectory(name string) string {
	home, _ := os.UserHomeDir()
	return filepath.Join(home, ".nuvola", name)
}

// getLeaseFile returns the file in which all commands of a user keep the highest signer lease that they have seen.
func getLeaseFile(config *network.Config) string {
	return filepath.Join(getDefaultDirectory("leases"), fmt.Sprintf("%x", config.ID))
}

// directoryFlag refuses an empty path, which usually comes from an unset variable.
type directoryFlag string

func (f *directoryFlag) Set(text string) error {
	if text == "" {
		return errors.New("the path is empty")
	}
	*f = directoryFlag(text)
	return nil
}

func (f *directoryFlag) String() string { return string(*f) }
func (*directoryFlag) Type() string     { return "DIRECTORY" }

func addDirectoryFlag(command *cobra.Command, directory *string, name, defaultValue, usage string) {
	*directory = defaultValue
	command.Flags().Var((*directoryFlag)(directory), name, usage)
	cobra.CheckErr(command.MarkFlagDirname(name))
}

// RequireFlags marks the named flags of command as required, in its help too.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
		flag := command.Flag(name)
		flag.Usage, flag.DefValue = flag.Usage+" (required)", ""
	}
}

func completeFlag(command *cobra.Command, name string, choices ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

// addLogFlag adds --log-level to command and returns a logger that follows it.
func addLogFlag(command *cobra.Command) *slog.Logger {
	level := new(slog.LevelVar)
	command.Flags().TextVar(level, "log-level", new(slog.LevelVar), "lowest `LEVEL` to log: debug, info, warn or error")
	completeFlag(command, "log-level", "debug", "info", "warn", "error")
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
}

// addressFlag holds IP:PORT. It also accepts :PORT and localhost:PORT.
type addressFlag netip.AddrPort

func (f *addressFlag) Set(text string) error {
	text = strings.Replace(strings.ToLower(strings.TrimSpace(text)), "localhost:", "127.0.0.1:", 1)
	if strings.HasPrefix(text, ":") {
		text = "0.0.0.0" + text
	}
	address, err := netip.ParseAddrPort(text)
	if err != nil {
		return errors.New("expected IP:PORT, as in 192.0.2.1:9000 or [2001:db8::1]:9000")
	}
	*f = addressFlag(address)
	return nil
}

func (f *addressFlag) String() string {
	text, _ := netip.AddrPort(*f).MarshalText() // It never fails, and gives "" for no address.
	return string(text)
}

func (*addressFlag) Type() string { return "IP:PORT" }

func addMetricsFlag(command *cobra.Command, address *string, defaultText string) {
	command.Flags().StringVar(address, "metrics-listen", "", "`HOST:PORT` of /metrics and /status (default: "+defaultText+")")
}

// timeoutFlag holds a positive duration.
type timeoutFlag time.Duration

func addTimeoutFlag(command *cobra.Command, defaultValue time.Duration, usage string) *time.Duration {
	command.Flags().Var((*timeoutFlag)(&defaultValue), "timeout", usage)
	return &defaultValue
}

func (f *timeoutFlag) Set(text string) error {
	timeout, err := time.ParseDuration(strings.ToLower(strings.Join(strings.Fields(text), "")))
	if err != nil || timeout <= 0 {
		return errors.New("expected a positive duration with a unit, as in 500ms, 10s or 2m")
	}
	*f = timeoutFlag(timeout)
	return nil
}

func (f *timeoutFlag) String() string { return time.Duration(*f).String() }
func (*timeoutFlag) Type() string     { return "DURATION" }

// addChainConfigFlag adds --chain-config to command. If the flag is given, the
// returned function sets its argument to the config in a network file's form.
func addChainConfigFlag(command *cobra.Command) func(*json.RawMessage) error {
	nameOrPath := command.Flags().String("chain-config", "", "chain ID and fork rules: a `GENESIS_JSON` file, or mainnet, sepolia or hoodi")
	return func(encoded *json.RawMessage) error {
		if *nameOrPath == "" {
			return nil
		}
		config, err := ethjson.LoadChainConfig(*nameOrPath)
		if err == nil {
			*encoded, err = json.Marshal(config)
		}
		return err
	}
}
