// Package devnet starts and stops groups of processes on one machine: a devnet,
// which is a whole mesh, or a fleet, which is one host's share of the nodes of
// a larger mesh. Both use one directory layout:
//
//	settings.json   what the group was created with; the input of a restart
//	devnet.json     the manifest, written once every process has started
//	network.json    the network file (devnet only)
//	source.url      the URL of an rpc: source, mode 0600 (devnet only)
//	data/NAME       the data directory of a process, such as data/node-7
//	logs/NAME.log   its output, which must not count toward a node's cap
//
// No daemon stays behind, and nothing restarts a process that dies. A process
// belongs to a group if its --data-dir argument is in the group's data
// directory; process IDs in the manifest are informative only. Functions that
// start processes hold a file lock, so one runs at a time per directory.
package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

// The roles of processes. Each is also the name of the command that runs it.
const (
	RoleNode    = "node"
	RoleSigner  = "signer"
	RoleBridge  = "bridge"
	RoleRPC     = "rpc"
	RoleMonitor = "monitor"
)

// Names of the public files in a devnet's directory.
const (
	ManifestFileName = "devnet.json"
	NetworkFileName  = "network.json"
)

const (
	settingsFileName  = "settings.json"
	sourceURLFileName = "source.url"
	hashCacheFileName = "synthetic-hashes"
	lockFileName      = "supervisor.lock"
	dataDirectoryName = "data"
	logDirectoryName  = "logs"
)

// Manifest lists the processes of a devnet or fleet.
type Manifest struct {
	RPCURL      string    `json:"rpc_url"`
	NetworkFile string    `json:"network_file"`
	Processes   []Process `json:"processes"`
}

// Process is one entry of a manifest. Running Argv restarts the process.
type Process struct {
	Role          string   `json:"role"`
	NodeID        string   `json:"node_id"`
	PID           int      `json:"pid"`
	Address       string   `json:"address"`
	IsBootnode    bool     `json:"is_bootnode"`
	DataDirectory string   `json:"data_dir"`
	CapBytes      int64    `json:"cap_bytes"`
	MetricsURL    string   `json:"metrics_url"`
	LogFile       string   `json:"log_file"`
	Argv          []string `json:"argv"`
}

// Name returns the process's name within its group, such as "node-7".
func (p Process) Name() string { return filepath.Base(p.DataDirectory) }

// StatusURL returns the URL of the process's JSON status.
func (p Process) StatusURL() string {
	return strings.TrimSuffix(p.MetricsURL, "/metrics") + "/status"
}

// SelectRole returns the processes that have the given role, in manifest order.
func (m *Manifest) SelectRole(role string) []Process {
	var selected []Process
	for _, process := range m.Processes {
		if process.Role == role {
			selected = append(selected, process)
		}
	}
	return selected
}

// LoadManifest reads the manifest of the devnet or fleet in directory.
func LoadManifest(directory string) (*Manifest, error) {
	manifest := new(Manifest)
	err := readJSON(filepath.Join(directory, ManifestFileName), manifest)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no devnet or fleet has started in %s: %w", directory, err)
	}
	return manifest, err
}

func (m *Manifest) save(directory string) error {
	return writeJSON(filepath.Join(directory, ManifestFileName), m)
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), 0o644)
}
