package testmesh

import "net/netip"

// StartNodesAt is like StartNodes, with one node on each of hosts.
func (m *Mesh) StartNodesAt(hosts ...netip.Addr) []*Node {
	m.t.Helper()
	index := -1
	takeHost := func() netip.Addr {
		index++
		return hosts[index]
	}
	return m.startNodes(len(hosts), takeHost, nil)
}
