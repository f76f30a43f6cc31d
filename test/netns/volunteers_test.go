//go:build linux

package netns

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const (
	// The nodes from publicCount on are behind the firewall. They are 60% of all.
	publicCount, firewalledCount = 10, 15
	volunteerBlockCount          = 20
	volunteerSourceFlags         = " --blocks 20 --block-size 5kB --block-interval 0 --finality-depth 0"
	// firewalledExecutableVariable may name another release's executable for the firewalled nodes.
	firewalledExecutableVariable = "NUVOLA_TEST_FIREWALLED_EXECUTABLE"
)

// volunteerMesh has publicCount reachable nodes, which are its bootnodes.
type volunteerMesh struct {
	directory, networkFile string
	config                 *network.Config
}

func startVolunteerMesh(t *testing.T) *volunteerMesh {
	startInternet(t)
	m := &volunteerMesh{directory: t.TempDir()}
	result := harness.MustRun(t, "network", "init", "--dir", m.directory, "--signers", "1")
	m.networkFile = strings.TrimSpace(result.Stdout)
	var err error
	m.config, err = network.Load(m.networkFile)
	requireNoError(t, err)
	for index := range publicCount {
		key, err := node.InitDataDirectory(m.getDataDirectory(index), m.config.ID, testmesh.DefaultCap)
		requireNoError(t, err)
		m.addBootnode(t, key, getNodeAddress(index))
	}
	signerDirectory := filepath.Join(m.directory, "signer-0")
	host(nil).startNuvola(t, m.networkFile, "signer --data-dir "+signerDirectory+volunteerSourceFlags)
	for index := range publicCount {
		host(nil).startNuvola(t, m.networkFile, m.formatNodeArguments(index, "--listen "+getNodeAddress(index).String()))
	}
	waitForPeerCount(t, publicCount-1)
	return m
}

func (m *volunteerMesh) addBootnode(t *testing.T, key ed25519.PublicKey, address netip.AddrPort) {
	m.config.Bootnodes = append(m.config.Bootnodes, network.Bootnode{PublicKey: [32]byte(key), Address: address})
	requireNoError(t, m.config.Save(m.networkFile))
}

func (m *volunteerMesh) getDataDirectory(index int) string {
	return filepath.Join(m.directory, strconv.Itoa(index))
}

func (m *volunteerMesh) formatNodeArguments(index int, flags string) string {
	const format = "node --data-dir %s --cap 100MB --nat none --metrics-listen %v %s"
	return fmt.Sprintf(format, m.getDataDirectory(index), getNodeAddress(index), flags)
}

func waitForStatus(t *testing.T, index int, condition string, isSatisfied func(node.Status) bool) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("node %d %s", index, condition), func() bool {
		var status node.Status
		url := fmt.Sprintf("http://%v/status", getNodeAddress(index))
		return devnet.FetchStatus(t.Context(), url, &status) == nil && isSatisfied(status)
	})
}

// waitForPeerCount waits until each public node has exactly peerCount peers.
func waitForPeerCount(t *testing.T, peerCount int) {
	t.Helper()
	for index := range publicCount {
		waitForStatus(t, index, fmt.Sprintf("has %d peers", peerCount), func(status node.Status) bool {
			return status.Ready && status.PeerCount == peerCount
		})
	}
}

// publishAndFetch publishes and audits the ledger, and fetches every body from wallet.
func (m *volunteerMesh) publishAndFetch(t *testing.T, wallet host) {
	bridgeArguments := fmt.Sprintf("bridge --range 0-%d%s", volunteerBlockCount-1, volunteerSourceFlags)
	requireSuccess(t, host(nil).startNuvola(t, m.networkFile, bridgeArguments))
	requireSuccess(t, wallet.startNuvola(t, m.networkFile, "audit"))
	for number := range volunteerBlockCount {
		requireSuccess(t, wallet.startNuvola(t, m.networkFile, fmt.Sprintf("get body %d --raw", number)))
	}
}

func readPacketCount(t *testing.T, counterName string) int {
	listing := requireSuccess(t, harness.StartArgv(t, "nft", "list", "counter", "inet", "firewall", counterName)).Stdout
	count, err := strconv.Atoi(regexp.MustCompile(`packets (\d+)`).FindStringSubmatch(listing)[1])
	requireNoError(t, err)
	return count
}

func TestFirewalledVolunteersStayOutUntilTheyAreReachable(t *testing.T) {
	m := startVolunteerMesh(t)
	const lastIndex = publicCount + firewalledCount - 1
	host(nil).runScript(t, `nft 'table inet firewall {
		counter wallet {}; counter wasted {};
		chain input {
			type filter hook input priority 0;
			iifname host20 meta l4proto udp counter name wallet;
			iifname host20 meta l4proto udp ip daddr %[1]v-%[2]v counter name wasted;
			meta l4proto udp ip daddr %[1]v-%[2]v ct state new jump strangers;
		};
		chain strangers { drop; };
	}'`, getNodeAddress(publicCount).Addr(), getNodeAddress(lastIndex).Addr())
	t.Cleanup(func() { _ = exec.Command("nft", "delete", "table", "inet", "firewall").Run() })
	executable := cmp.Or(os.Getenv(firewalledExecutableVariable), harness.BuildExecutable(t, "nuvola"))
	for index := publicCount; index <= lastIndex; index++ {
		flags := fmt.Sprintf("--listen %v --network %s", getNodeAddress(index), m.networkFile)
		harness.StartArgv(t, append([]string{executable}, strings.Fields(m.formatNodeArguments(index, flags))...)...)
	}
	for index := publicCount; index <= lastIndex; index++ {
		waitForStatus(t, index, "is unreachable", func(status node.Status) bool {
			return status.Ready && status.Reachability == reachability.Unreachable
		})
	}
	waitForPeerCount(t, publicCount-1)

	wallet := addHost(t, 20)
	wallet.setAddress(t, "10.2.20.2/24")
	m.publishAndFetch(t, wallet)
	totalCount, wastedCount := readPacketCount(t, "wallet"), readPacketCount(t, "wasted")
	t.Logf("%d of the wallet's %d datagrams went to firewalled nodes", wastedCount, totalCount)
	if 100*wastedCount >= totalCount {
		t.Error("expected under 1%")
	}

	host(nil).runScript(t, "nft flush chain inet firewall strangers")
	waitForPeerCount(t, lastIndex)
}

func TestVolunteersWithIPv6OrCarrierNAT(t *testing.T) {
	m := startVolunteerMesh(t)
	// The volunteers have hosts of their own, so their status comes from a command that runs there.
	startVolunteer := func(index int, addresses ...string) (waitForText func(...string)) {
		volunteer := addHost(t, index)
		volunteer.setAddress(t, addresses[0])
		for _, prefix := range addresses[1:] {
			volunteer.runScript(t, "ip address add %s dev uplink nodad; ip route replace default via %v",
				prefix, netip.MustParsePrefix(prefix).Masked().Addr().Next())
		}
		volunteer.startNuvola(t, m.networkFile, "node --cap 100MB --nat none --data-dir "+m.getDataDirectory(index))
		return func(texts ...string) {
			t.Helper()
			harness.WaitUntil(t, fmt.Sprintf("the status of node %d has %q", index, texts), func() bool {
				argv := append(volunteer, harness.BuildExecutable(t, "nuvola"), "status")
				output := harness.StartArgv(t, argv...).Wait(t).Stdout
				return regexp.MustCompile("(?s)" + strings.Join(texts, ".*")).MatchString(output)
			})
		}
	}
	const dualStackIndex, ipv6Index, carrierIndex = 30, 31, 32
	key, err := node.InitDataDirectory(m.getDataDirectory(dualStackIndex), m.config.ID, testmesh.DefaultCap)
	requireNoError(t, err)
	m.addBootnode(t, key, netip.MustParseAddrPort("[2001:db8:30::2]:9000"))
	startVolunteer(dualStackIndex, "10.2.30.2/24", "2001:db8:30::2/64")("ready", ": +reachable")
	waitForPeerCount(t, publicCount)

	host(nil).runScript(t, "sysctl -q net.ipv6.conf.all.forwarding=1")
	waitForIPv6Text := startVolunteer(ipv6Index, "2001:db8:31::2/64")
	host(nil).runScript(t, `nft 'table ip carrier {
		chain input { type nat hook input priority 100; ip saddr 100.64.0.0/10 snat to 10.1.0.250; };
		chain output { type nat hook output priority -100; };
	}'`)
	waitForCarrierText := startVolunteer(carrierIndex, "100.64.0.2/24")
	host(nil).runScript(t, "ip address add 100.64.0.1/24 dev host%d", carrierIndex)
	waitForIPv6Text("NOT CONTRIBUTING", "only an IPv6 address", "Peers: +1,")
	waitForCarrierText("NOT CONTRIBUTING", "behind carrier-grade NAT")

	wallet := addHost(t, 33)
	wallet.setAddress(t, "10.2.33.2/24")
	host(nil).runScript(t, "sysctl -q net.ipv4.ip_forward=1")
	m.publishAndFetch(t, wallet)
	waitForPeerCount(t, publicCount)
}
