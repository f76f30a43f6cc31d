package devnet

import (
	"cmp"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/network"
)

func formatName(role string, index int) string { return fmt.Sprintf("%s-%d", role, index) }

func formatURL(address netip.AddrPort) string { return "http://" + address.String() }

// planManifest derives the manifest, without PIDs. Nodes come last, so that
// adding some changes no other entry's index.
func (s *settings) planManifest() *Manifest {
	manifest := &Manifest{NetworkFile: s.getNetworkFile()}
	if s.Options.Fleet == nil {
		manifest.RPCURL = formatURL(s.Addresses.getAddress(rpcSlot))
		manifest.Processes = s.planServices()
	}
	for index := range s.Nodes {
		manifest.Processes = append(manifest.Processes, s.planNode(index))
	}
	return manifest
}

func (s *settings) planServices() []Process {
	var services []Process
	sourceArguments := s.Options.Source.FormatArguments()
	for index := range signerCount {
		address := s.Addresses.getAddress(index)
		services = append(services, s.planProcess(RoleSigner, index, address, address,
			append([]string{"--listen", address.String()}, sourceArguments...)))
	}
	bridgeAddress := s.Addresses.getAddress(bridgeSlot)
	rpcAddress, rpcMetricsAddress := s.Addresses.getAddress(rpcSlot), s.Addresses.getAddress(rpcMetricsSlot)
	services = append(services,
		// On one machine the bridge's upload is free, and forwarding only takes more CPU.
		s.planProcess(RoleBridge, 0, bridgeAddress, bridgeAddress,
			append([]string{"--metrics-listen", bridgeAddress.String(), "--forward=false"}, sourceArguments...)),
		s.planProcess(RoleRPC, 0, rpcAddress, rpcMetricsAddress,
			[]string{"--listen", rpcAddress.String(), "--metrics-listen", rpcMetricsAddress.String()}))
	if s.Options.HasMonitor {
		address := s.Addresses.getMonitorAddress()
		services = append(services, s.planProcess(RoleMonitor, 0, address, address,
			[]string{"--listen", address.String(), "--after-bridge", bridgeAddress.String()}))
	}
	return services
}

func (s *settings) planNode(index int) Process {
	capBytes, identity := s.Nodes[index].CapBytes, s.getIdentity(index)
	listen := s.getListenAddress(index)
	metricsAddress := s.getMetricsAddress(index)
	arguments := []string{
		"--cap", units.FormatSize(capBytes), "--listen", listen.String(),
		"--metrics-listen", metricsAddress.String(), "--upload-limit", units.FormatRate(s.Options.UploadLimit), "--nat", "none",
	}
	if s.Options.Fleet == nil && index < entryNodeCount {
		arguments = append(arguments, "--http-listen", s.Addresses.getAddress(firstEntrySlot+index).String())
	}
	if identity.Address != listen {
		arguments = append(arguments, "--advertise", identity.Address.String())
	}
	process := s.planProcess(RoleNode, index, identity.Address, metricsAddress, arguments)
	process.NodeID = content.NodeID(identity.PublicKey).String()
	process.CapBytes = capBytes
	return process
}

func (s *settings) planProcess(role string, index int, address, metricsAddress netip.AddrPort, arguments []string) Process {
	name := formatName(role, index)
	dataDirectory := getDataDirectory(s.Options.Directory, name)
	extraArguments, isRecorded := s.ExtraArguments[name]
	if !isRecorded && role == RoleNode {
		extraArguments = s.AddedNodeArguments
	}
	return Process{
		Role:          role,
		Address:       address.String(),
		DataDirectory: dataDirectory,
		MetricsURL:    formatURL(metricsAddress) + "/metrics",
		LogFile:       filepath.Join(s.Options.Directory, logDirectoryName, name+".log"),
		Argv: slices.Concat([]string{s.Executable, role, "--network", s.getNetworkFile(), dataDirectoryFlag, dataDirectory},
			arguments, extraArguments),
	}
}

func (s *settings) getListenAddress(nodeIndex int) netip.AddrPort {
	if fleet := s.Options.Fleet; fleet != nil {
		return addressBlock{First: netip.AddrPortFrom(fleet.ListenIP, fleet.FirstPort)}.getAddress(nodeIndex)
	}
	return cmp.Or(s.Nodes[nodeIndex].Address, s.Addresses.getAddress(serviceSlotCount+nodeIndex))
}

func (s *settings) getMetricsAddress(nodeIndex int) netip.AddrPort {
	return cmp.Or(s.Nodes[nodeIndex].MetricsAddress, DeriveMetricsAddress(s.getListenAddress(nodeIndex)))
}

// getIdentity returns a node's key and the address at which peers reach it.
func (s *settings) getIdentity(nodeIndex int) network.Bootnode {
	address := s.getListenAddress(nodeIndex)
	if fleet := s.Options.Fleet; fleet != nil {
		address = netip.AddrPortFrom(fleet.getPublicIP(), address.Port())
	}
	return network.Bootnode{PublicKey: s.Nodes[nodeIndex].PublicKey, Address: address}
}

func (s *settings) listIdentities(count int) []network.Bootnode {
	identities := make([]network.Bootnode, count)
	for index := range identities {
		identities[index] = s.getIdentity(index)
	}
	return identities
}

// recordExtraArguments stores the results of Options.ExtraArguments, if it is set.
func (s *settings) recordExtraArguments() {
	getArguments := s.Options.ExtraArguments
	if getArguments == nil {
		return
	}
	s.ExtraArguments = make(map[string][]string)
	for role, count := range map[string]int{
		RoleNode: s.Options.NodeCount, RoleSigner: signerCount, RoleBridge: 1, RoleRPC: 1, RoleMonitor: 1,
	} {
		for index := range count {
			s.ExtraArguments[formatName(role, index)] = getArguments(role, index)
		}
	}
	s.AddedNodeArguments = getArguments(RoleNode, s.Options.NodeCount)
}

// markBootnodes sets IsBootnode for the nodes that the network file lists.
func (m *Manifest) markBootnodes(bootnodes []network.Bootnode) {
	isListed := make(map[string]bool, len(bootnodes))
	for _, bootnode := range bootnodes {
		isListed[bootnode.Address.String()] = true
	}
	for index, process := range m.Processes {
		m.Processes[index].IsBootnode = process.Role == RoleNode && isListed[process.Address]
	}
}
