package testmesh

import (
	"net/netip"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// StartHolders starts nodes that all hold every block of a new ledger.
func (m *Mesh) StartHolders(nodeCount, blockCount, dataSize int) ([]*Node, *Ledger) {
	nodes, history := m.StartNodes(nodeCount, nil), NewLedger(m.t, m.Signers, blockCount, blockCount, dataSize)
	for _, holder := range nodes {
		holder.StoreRecords(history.State, history.Records...)
	}
	return nodes, history
}

// PartitionNodes cuts nodes off from all other nodes, but not from the requester. It replaces the filter.
func (m *Mesh) PartitionNodes(nodes []*Node) {
	isCutOff, requester := make(map[netip.Addr]bool), m.Requester.Address.Addr()
	for _, listed := range nodes {
		isCutOff[listed.Address.Addr()] = true
	}
	m.SetFilter(func(datagram Datagram) bool {
		from, to := datagram.From.Addr(), datagram.To.Addr()
		return isCutOff[from] == isCutOff[to] || from == requester || to == requester
	})
}

// OpenStore stops the node and opens its data directory. The caller closes it.
func (n *Node) OpenStore() *store.Store {
	n.Stop()
	opened, err := store.Open(store.Options{Directory: n.Config.DataDirectory, NetworkID: n.Config.Network.ID, Cap: n.Config.Cap})
	RequireNoError(n.mesh.t, err)
	return opened
}

// ReadStoredRecords stops the node and returns the records on its disk, at any distance.
func (n *Node) ReadStoredRecords() map[content.ID][]byte {
	opened := n.OpenStore()
	defer opened.Close()
	records := map[content.ID][]byte{}
	for entry := range opened.All() {
		data, err := opened.Get(entry.ID)
		RequireNoError(n.mesh.t, err)
		records[entry.ID] = data
	}
	return records
}
