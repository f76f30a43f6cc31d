package devnet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const settingsVersion = 1

// settings is the content of settings.json: everything from which the argv of
// each process is derived.
type settings struct {
	Version int `json:"version"`
	// IsCreated is false until the first creation has succeeded. Until then only
	// NetworkID, which data directories may already carry, binds a later attempt.
	IsCreated  bool           `json:"is_created"`
	NetworkID  ledger.Hash    `json:"network_id"`
	Options    Options        `json:"options"`
	Executable string         `json:"executable"`
	Addresses  addressBlock   `json:"addresses"`
	Nodes      []nodeSettings `json:"nodes"`
	// ExtraArguments holds the results of Options.ExtraArguments by process name.
	ExtraArguments     map[string][]string `json:"extra_arguments,omitempty"`
	AddedNodeArguments []string            `json:"added_node_arguments,omitempty"`
}

type nodeSettings struct {
	PublicKey ledger.Hash `json:"public_key"`
	CapBytes  int64       `json:"cap_bytes"`
	// Address is that of a NodeTemplate.
	Address netip.AddrPort `json:"address,omitzero"`
	// MetricsAddress is set for a fleet's node whose default address was in use.
	MetricsAddress netip.AddrPort `json:"metrics_address,omitzero"`
}

func readSettings(directory string) (*settings, error) {
	path := filepath.Join(directory, settingsFileName)
	stored := new(settings)
	if err := readJSON(path, stored); err != nil {
		return nil, err
	}
	if stored.Version != settingsVersion {
		return nil, fmt.Errorf("%s has version %d, but this program reads version %d", path, stored.Version, settingsVersion)
	}
	stored.Options.Directory, stored.Options.Executable = directory, stored.Executable
	if filepath.Base(stored.Options.Source.HashCacheFile) == hashCacheFileName { // The directory may have moved.
		stored.Options.Source.HashCacheFile = filepath.Join(directory, hashCacheFileName)
	}
	return stored, nil
}

// openSettings reads the settings in directory, or returns those of a new group.
func openSettings(directory string) (*settings, error) {
	stored, err := readSettings(directory)
	switch {
	case err == nil && !stored.IsCreated:
		return &settings{Version: settingsVersion, NetworkID: stored.NetworkID}, nil
	case !errors.Is(err, fs.ErrNotExist):
		return stored, err
	}
	return &settings{Version: settingsVersion}, nil
}

// claimDirectory gives a new devnet its network ID and stores it, unless the
// directory has another network's file, which the devnet would overwrite.
func (s *settings) claimDirectory() error {
	if s.NetworkID != (ledger.Hash{}) {
		return nil
	}
	if _, err := os.Stat(s.getNetworkFile()); err == nil {
		return fmt.Errorf("%s belongs to another network, since it has no %s beside it: use another --dir", s.getNetworkFile(), settingsFileName)
	}
	rand.Read(s.NetworkID[:])
	// The options are left out: their source may still hold credentials.
	claim := settings{Version: s.Version, NetworkID: s.NetworkID, Options: Options{Directory: s.Options.Directory}}
	return claim.save()
}

func (s *settings) save() error {
	return writeJSON(filepath.Join(s.Options.Directory, settingsFileName), s)
}

func (s *settings) getNetworkFile() string {
	if s.Options.Fleet != nil {
		return s.Options.Fleet.NetworkFile
	}
	return filepath.Join(s.Options.Directory, NetworkFileName)
}

// LoadOptions returns the stored options of the devnet or fleet in directory.
// The error matches fs.ErrNotExist if there is none.
func LoadOptions(directory string) (Options, error) {
	stored, err := readSettings(directory)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !stored.IsCreated {
		return Options{}, fmt.Errorf("no devnet or fleet in %s: %s: %w", directory, settingsFileName, fs.ErrNotExist)
	}
	if err != nil {
		return Options{}, err
	}
	return stored.Options, nil
}

// LoadSourceConfig returns the source that the devnet in directory publishes.
func LoadSourceConfig(directory string) (sourceconfig.Config, error) {
	options, err := LoadOptions(directory)
	if err == nil && options.Fleet != nil {
		err = fmt.Errorf("%s holds a fleet, which has no source: %w", directory, fs.ErrNotExist)
	}
	return options.Source, err
}

func createLock(directory string) *flock.Flock {
	return flock.New(filepath.Join(directory, lockFileName))
}

func lockDirectory(directory string) (*flock.Flock, error) {
	lock := createLock(directory)
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("directory %s is locked: another command is already starting its processes", directory)
	}
	return lock, err
}
