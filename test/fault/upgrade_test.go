//go:build linux

package fault

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/mobile"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// startUpgradedHolder starts a peer that serves every block of history, as a node of a later version would.
func (m *mesh) startUpgradedHolder(history *testmesh.Ledger) network.Bootnode {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireNoError(m.t, err)
	address := m.getAddress(0, 101)
	requireNoError(m.t, m.openEndpoint(address).Serve(privateKey, transport.NewAddressLimiter(0, 1, false), testmesh.Script{OnRequest: func(request *transport.Request) {
		switch request.Message.(type) {
		case *wire.Ping:
			request.Reply(&wire.Pong{Status: wire.Status{Reach: ^uint64(0), Flags: wire.FlagLeaving}})
		default:
			history.AnswerGet(request)
		}
	}}))
	return network.Bootnode{PublicKey: [32]byte(publicKey), Address: address}
}

func assertContains(t *testing.T, subject string, actual any, expected string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(actual), expected) {
		t.Errorf("%s is %q, expected it to contain %q", subject, actual, expected)
	}
}

func TestNodeDeclinesOnlyUnverifiableBlocksAndBansNobody(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 2)
	m.start(m.nodes)
	history := testmesh.NewForkedLedger(t, commitmenttest.NewSigners(1))
	receiver, sender, state, items := m.nodes[0], m.openPeer(), m.signState(history.Hashes), testmesh.NewItems(history.Records...)
	result, err := sender.Offer(t.Context(), receiver.Contact, state, []replication.Item{
		items[testmesh.UnknownHeaderFieldNumber], items[testmesh.UnknownHeaderFormatNumber], items[testmesh.UnknownReceiptLayoutNumber], items[testmesh.UnknownTypeNumber],
	}, true)
	requireNoError(t, err)
	const declined = replication.OutcomeDeclined
	testmesh.RequireEqual(t, "outcomes", result.Outcomes, []replication.Outcome{declined, declined, declined, replication.OutcomeConfirmed})
	testmesh.RequireEqual(t, "confirmation of the next offer", sender.offerItem(receiver, state, items[testmesh.KnownForkNumber]), true)
	for number, offered := range history.Records {
		testmesh.RequireEqual(t, fmt.Sprint("presence of block ", number), receiver.hasRecord(offered.ID()), number <= testmesh.UnknownTypeNumber)
	}
	assertContains(t, "the node's log", receiver.stop(), "upgrade required")
}

func TestEveryInterfaceReportsUpgradeForOneBlockAlone(t *testing.T) {
	t.Parallel()
	m, history := createMesh(t, 2), testmesh.NewForkedLedger(t, commitmenttest.NewSigners(1))
	history.State = m.signState(history.Hashes)
	gatewayAddress, rpcAddress := m.getAddress(0, 102).String(), m.getAddress(0, 103).String()
	m.nodes[0].flags = []string{"--http-listen", gatewayAddress}
	m.config.Bootnodes = append(listBootnodes(m.nodes), m.startUpgradedHolder(history))
	m.startNodes(m.nodes)
	m.openPeer().storeItem(m.nodes, history.State, testmesh.NewItems(history.Records[testmesh.KnownForkNumber])[0])
	known, unknownType, unknownField := fmt.Sprint(testmesh.KnownForkNumber), fmt.Sprint(testmesh.UnknownTypeNumber), fmt.Sprint(testmesh.UnknownHeaderFieldNumber)

	t.Log("get")
	for _, reference := range []string{unknownType, unknownField, "latest"} {
		assertContains(t, "the error of get "+reference, m.waitForExit(m.startCommand("get", "block", reference), 1), "upgrade required")
	}
	raw := m.startCommand("get", "body", unknownType, "--raw").Wait(t).Stdout
	testmesh.RequireEqual(t, "raw body", []byte(raw), history.Blocks[testmesh.UnknownTypeNumber].Body)

	t.Log("JSON-RPC")
	m.startCommand("rpc", "--listen", rpcAddress)
	caller, err := gethrpc.DialHTTP("http://" + rpcAddress)
	requireNoError(t, err)
	defer caller.Close()
	harness.WaitUntil(t, "the endpoint answers", func() bool { return caller.Call(nil, "web3_clientVersion") == nil })
	for method, block := range map[string]string{"eth_getHeaderByNumber": "latest", "debug_getRawHeader": "0x" + unknownField, "eth_getBlockReceipts": "0x" + unknownType, "debug_getRawReceipts": "0x" + unknownType} {
		err := caller.Call(nil, method, block)
		assertContains(t, "the error of "+method, err, "upgrade required")
		assertContains(t, "the error of "+method, fmt.Sprintf("%#v", err), "Code:-32000")
	}
	requireNoError(t, caller.Call(nil, "eth_getBlockReceipts", "0x"+known))

	t.Log("mobile")
	networkJSON, err := m.config.Encode()
	requireNoError(t, err)
	wallet, err := mobile.NewClient(string(networkJSON), nil)
	requireNoError(t, err)
	defer wallet.Close()
	_, err = wallet.Fetch("header", "latest")
	assertContains(t, "the error of Fetch", err, "UPGRADE_REQUIRED:")
	piece, err := wallet.Fetch("block", unknownType)
	requireNoError(t, err)
	_, err = piece.FormatBlock(true)
	assertContains(t, "the error of FormatBlock", err, "UPGRADE_REQUIRED:")
	testmesh.RequireEqual(t, "rejected count", wallet.GetStats().RejectedCount, 0)

	t.Log("gateway")
	response, err := http.Get("http://" + gatewayAddress + "/v1/block/" + unknownField)
	requireNoError(t, err)
	defer response.Body.Close()
	encoded, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	reply, err := content.DecodeReply(encoded)
	requireNoError(t, err)
	_, err = content.VerifyReply(content.TrustSigners(m.config.Policy()), content.Key{Reference: content.ByNumber(testmesh.UnknownHeaderFieldNumber)}, reply)
	assertContains(t, "the error of the gateway's reply", err, "upgrade required")
	testmesh.RequireEqual(t, "status", response.StatusCode, http.StatusGatewayTimeout)
	testmesh.RequireEqual(t, "banned peers", sumMetric(m.nodes, "nuvola_banned_peers"), 0)
}
