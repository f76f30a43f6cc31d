package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// stateVersion 1 had only the list Contacts. Readers ignore unknown fields.
	stateVersion = 2
	// maxStateSize is over twice the size with full lists of contacts, tokens and a lease.
	maxStateSize = 8 << 20
	// saveDelay lets the fetches of one screen share a write.
	saveDelay = time.Second
	// saveInterval is the least time between two writes, to spare a phone's flash memory.
	saveInterval = time.Minute
)

// stateFile is the JSON content of Options.StateFile.
type stateFile struct {
	Version   int         `json:"version"`
	NetworkID ledger.Hash `json:"network_id"`
	// Contacts is read from version 1, and not written.
	Contacts     []network.Bootnode     `json:"contacts,omitempty"`
	Nodes        []savedNode            `json:"nodes"`
	NearNodes    []savedNode            `json:"near_nodes"`
	Tokens       []transport.SavedToken `json:"address_tokens"`
	Link         fetch.LinkEstimates    `json:"link"`
	IsUDPBlocked bool                   `json:"udp_blocked"`
	// Lease is verified again when it is read. It supersedes the signer_rotations of earlier releases.
	Lease []byte `json:"signer_lease"`
}

type savedNode struct {
	Identity network.Bootnode `json:"identity"`
	// SeenTime is in Unix seconds.
	SeenTime    uint32 `json:"seen_time"`
	HasAnswered bool   `json:"answered"`
	// SlotStart is set only for near nodes.
	SlotStart wire.SlotStart `json:"slot_start,omitempty"`
}

func (n savedNode) restoreContact() routing.LearnedContact {
	return routing.LearnedContact{Contact: wire.NewContact(n.Identity.PublicKey, n.Identity.Address), SeenTime: n.SeenTime, HasAnswered: n.HasAnswered}
}

func convertContact(learned routing.LearnedContact) savedNode {
	identity := network.Bootnode{PublicKey: learned.PublicKey, Address: learned.Address}
	return savedNode{Identity: identity, SeenTime: learned.SeenTime, HasAnswered: learned.HasAnswered}
}

// exportNodes sets the lists of nodes in state.
func (c *Client) exportNodes(state *stateFile) {
	for _, learned := range c.contacts.ListLearned() {
		state.Nodes = append(state.Nodes, convertContact(learned))
	}
	for _, near := range c.fetcher.ListNearPeers(time.Now(), 0) {
		node := convertContact(near.LearnedContact)
		node.SlotStart = near.SlotStart
		state.NearNodes = append(state.NearNodes, node)
	}
}

// stateWriter orders the writes of the state file.
type stateWriter struct {
	isScheduled atomic.Bool

	mutex    sync.Mutex
	lastTime time.Time
	// isOpen is true from the end of loadState until Close.
	isOpen bool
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
	// The client overwrites the file, so anything that is not a state file is refused.
	state, err := decodeState(file)
	if err != nil {
		return fmt.Errorf("%s is not a client state file: %w", path, err)
	}
	if state.Version < 1 || state.Version > stateVersion || state.NetworkID != c.networkID {
		return fmt.Errorf("client state %s has version %d and network %v, expected version 1 to %d and network %v",
			path, state.Version, state.NetworkID, stateVersion, c.networkID)
	}
	if err := adoptStoredLease(c.signers, state.Lease); err != nil {
		return fmt.Errorf("client state %s: %w", path, err)
	}
	for _, node := range state.Nodes {
		c.contacts.RestoreContact(node.restoreContact())
	}
	for _, node := range state.NearNodes {
		c.fetcher.RestoreNearPeer(lookup.NearPeer{LearnedContact: node.restoreContact(), SlotStart: node.SlotStart})
	}
	c.socket.sessions.ImportTokens(slices.DeleteFunc(state.Tokens, func(token transport.SavedToken) bool { return token.ReceivedAt.After(time.Now()) }))
	c.fetcher.RestoreLinkEstimates(state.Link)
	if state.IsUDPBlocked {
		c.fetcher.Session.MarkUDPBlocked(c.routes.GetReceipts(), false)
	}
	return nil
}

func decodeState(file io.Reader) (state stateFile, err error) {
	data, err := io.ReadAll(io.LimitReader(file, maxStateSize+1))
	if err != nil {
		return state, err
	}
	if len(data) > maxStateSize {
		return state, fmt.Errorf("its size exceeds %d bytes", maxStateSize)
	}
	if err := json.Unmarshal(data, &state); err != nil {
		return state, err
	}
	for _, contact := range state.Contacts {
		state.Nodes = append(state.Nodes, savedNode{Identity: contact, HasAnswered: true})
	}
	if slices.ContainsFunc(slices.Concat(state.Nodes, state.NearNodes), func(node savedNode) bool { return !node.Identity.Address.IsValid() }) {
		return state, errors.New("a contact is null")
	}
	return state, nil
}

// scheduleSave writes the state file soon, because a phone ends an app without notice.
func (c *Client) scheduleSave() {
	if c.options.StateFile == "" || !c.writer.isScheduled.CompareAndSwap(false, true) {
		return
	}
	go func() {
		c.writer.mutex.Lock()
		delay := max(saveDelay, saveInterval-time.Since(c.writer.lastTime.Round(0)).Abs())
		c.writer.mutex.Unlock()
		if timing.Sleep(c.socket.lifetime, delay) {
			c.writer.isScheduled.Store(false)
			_ = c.saveState(false) // The next fetch tries again, and Close reports a lasting error.
		}
	}()
}

// saveState does nothing after a call with isFinal, because another client may own the file by then.
func (c *Client) saveState(isFinal bool) error {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	if !c.writer.isOpen {
		return nil
	}
	c.writer.lastTime, c.writer.isOpen = time.Now(), !isFinal
	lock, err := lockFile(c.options.StateFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	state := stateFile{
		Version: stateVersion, NetworkID: c.networkID, Tokens: c.socket.sessions.ExportTokens(),
		Link: c.fetcher.GetLinkEstimates(), IsUDPBlocked: c.isUDPBlocked(),
		Lease: c.mergeStateLease(),
	}
	c.exportNodes(&state)
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return atomicfile.Write(c.options.StateFile, encoded, 0o600)
}

// mergeStateLease returns the client's lease, or a higher one that another client has written to the state file.
func (c *Client) mergeStateLease() []byte {
	merged := commitment.NewPolicyTracker(c.GetPolicy(), nil)
	if file, err := os.Open(c.options.StateFile); err == nil {
		defer file.Close()
		if stored, err := decodeState(file); err == nil {
			_ = merged.AdoptLease(stored.Lease) // An invalid one is overwritten.
		}
	}
	return merged.EncodeLease()
}
