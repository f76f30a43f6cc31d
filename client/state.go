package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/internal/atomicfile"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	stateVersion = 1
	// maxStateSize is 8 times the size of a full contact cache with IPv6 addresses.
	maxStateSize = 1 << 20
)

// stateFile is the JSON content of Options.StateFile.
type stateFile struct {
	Version   int                `json:"version"`
	NetworkID ledger.Hash        `json:"network_id"`
	Contacts  []network.Bootnode `json:"contacts"`
}

func (c *Client) loadState() error {
	path := c.options.StateFile
	if path == "" {
		return nil
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read client state: %w", err)
	}
	defer file.Close()
	// Close overwrites the file, so anything that is not a state file is refused.
	state, err := decodeState(file)
	if err != nil {
		return fmt.Errorf("%s is not a client state file: %w", path, err)
	}
	if state.Version != stateVersion || state.NetworkID != c.networkID {
		return fmt.Errorf("client state %s has version %d and network %v, expected version %d and network %v",
			path, state.Version, state.NetworkID, stateVersion, c.networkID)
	}
	for _, contact := range routing.ConvertBootnodes(state.Contacts) {
		c.contacts.ReportAnswer(contact)
	}
	return nil
}

func decodeState(file io.Reader) (state stateFile, err error) {
	limited := &io.LimitedReader{R: file, N: maxStateSize + 1}
	decoder := json.NewDecoder(limited)
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&state)
	_, trailingErr := decoder.Token()
	switch {
	case limited.N == 0:
		return state, fmt.Errorf("its size exceeds %d bytes", maxStateSize)
	case err != nil:
		return state, err
	case !errors.Is(trailingErr, io.EOF):
		return state, errors.New("data follows the JSON object")
	case slices.Contains(state.Contacts, network.Bootnode{}):
		return state, errors.New("a contact is null")
	}
	return state, nil
}

func (c *Client) saveState() error {
	if c.options.StateFile == "" {
		return nil
	}
	state := stateFile{Version: stateVersion, NetworkID: c.networkID}
	for _, contact := range c.contacts.ListLearned() {
		state.Contacts = append(state.Contacts, network.Bootnode{PublicKey: contact.PublicKey, Address: contact.Address})
	}
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return atomicfile.Write(c.options.StateFile, encoded, 0o600)
}

type convertedBootnodes struct {
	bootnodes []network.Bootnode
	contacts  []wire.Contact
}

// lastConversion lets the clients of one process share one immutable copy of the bootnodes.
var lastConversion atomic.Pointer[convertedBootnodes]

func convertBootnodes(bootnodes []network.Bootnode) []wire.Contact {
	converted := lastConversion.Load()
	if converted == nil || !slices.Equal(converted.bootnodes, bootnodes) {
		converted = &convertedBootnodes{slices.Clone(bootnodes), routing.ConvertBootnodes(bootnodes)}
		lastConversion.Store(converted)
	}
	return converted.contacts
}
