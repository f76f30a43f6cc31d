//go:build linux

package netns

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const (
	// Nodes 0 to 7 are the seeds, and those below firstLiveIndex are down.
	seedCount, firstLiveIndex, nodeCount = 8, 3, 13
	entryAddress                         = "10.1.0.200"
	sourceFlags                          = " --blocks 1 --block-size 2MB --block-interval 0"
)

func getNodeAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, 0, byte(100 + index)}), 9000)
}

// agedFiles are network files in which every bootnode has left.
type agedFiles struct {
	withSeeds, withEntry, withBoth string
}

func requireSuccess(t *testing.T, command *harness.Command) harness.Result {
	t.Helper()
	result := command.Wait(t)
	if result.ExitCode != 0 {
		t.Fatalf("exit code is %d:\n%s%.2000s", result.ExitCode, result.Stderr, result.Stdout)
	}
	return result
}

func writeAgedFiles(t *testing.T, directory string) agedFiles {
	arguments := []string{"network", "init", "--dir", directory, "--signers", "1", "--entry-url", "https://example.com"}
	for index := range seedCount {
		arguments = append(arguments, "--seed-node", fmt.Sprintf("%064d@Node-%d.test:9000", 0, index))
	}
	files := agedFiles{filepath.Join(directory, "seeds.json"), filepath.Join(directory, "entry.json"), strings.TrimSpace(harness.MustRun(t, arguments...).Stdout)}
	config, err := network.Load(files.withBoth)
	requireNoError(t, err)
	for index := range config.Seeds {
		key, err := node.InitDataDirectory(filepath.Join(directory, fmt.Sprint(index)), config.ID, testmesh.DefaultCap)
		requireNoError(t, err)
		config.Seeds[index].PublicKey = [32]byte(key)
	}
	for port := range uint16(2048) {
		key, _, _ := ed25519.GenerateKey(nil)
		config.Bootnodes = append(config.Bootnodes, network.Bootnode{PublicKey: [32]byte(key), Address: netip.AddrPortFrom(getNodeAddress(0).Addr(), 1024+port)})
	}
	withSeeds, withEntry := *config, *config
	withSeeds.EntryURLs, withEntry.Seeds = nil, nil
	for path, saved := range map[string]*network.Config{files.withSeeds: &withSeeds, files.withEntry: &withEntry, files.withBoth: config} {
		requireNoError(t, saved.Save(path))
	}
	return files
}

// startEntryProxy terminates TLS for example.com, which httptest's certificate names.
func startEntryProxy(t *testing.T, backend netip.Addr) {
	listener, err := net.Listen("tcp", entryAddress+":443")
	requireNoError(t, err)
	proxy := &httptest.Server{Listener: listener, Config: &http.Server{Handler: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: backend.String()})}}
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	path := filepath.Join(t.TempDir(), "roots.pem")
	requireNoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o644))
	t.Setenv("SSL_CERT_FILE", path)
}

// startMesh starts every process from an aged file. The last node and the bridge have no seeds in theirs.
func startMesh(t *testing.T) agedFiles {
	directory, internet := t.TempDir(), host(nil)
	files := writeAgedFiles(t, directory)
	startEntryProxy(t, getNodeAddress(seedCount).Addr())
	internet.startNuvola(t, files.withSeeds, "signer --data-dir "+filepath.Join(directory, "signer-0")+sourceFlags)
	for index := firstLiveIndex; index < nodeCount; index++ {
		address, file := getNodeAddress(index), files.withSeeds
		if index == nodeCount-1 {
			file = files.withEntry
		}
		startTranslator(t, address)
		internet.startNuvola(t, file, fmt.Sprintf("node --data-dir %s/%d --cap 100MB --nat none --listen %v --metrics-listen %[3]v --http-listen %v:80", directory, index, address, address.Addr()))
	}
	for index := firstLiveIndex; index < nodeCount; index++ {
		harness.WaitUntil(t, fmt.Sprintf("node %d knows all others", index), func() bool {
			var status node.Status
			return devnet.FetchStatus(t.Context(), fmt.Sprintf("http://%v/status", getNodeAddress(index)), &status) == nil && status.Ready && status.PeerCount == nodeCount-firstLiveIndex-1
		})
	}
	requireSuccess(t, internet.startNuvola(t, files.withEntry, "bridge --range 0-0"+sourceFlags))
	return files
}

func TestAgedNetworkFile(t *testing.T) {
	startInternet(t)
	files := startMesh(t)
	const getArguments = "get body 0 --raw --trace"
	expected := requireSuccess(t, host(nil).startNuvola(t, files.withSeeds, getArguments)).Stdout
	requireBody := func(t *testing.T, command *harness.Command, isOverHTTPS bool) {
		t.Helper()
		result := requireSuccess(t, command)
		// The other route can go on asking while the result waits for a quorum.
		var lastStep string
		for line := range strings.Lines(result.Stderr) {
			if strings.Contains(line, "verified") {
				lastStep = line
			}
		}
		if t.Log(len(expected), "bytes:", lastStep); result.Stdout != expected || lastStep == "" || strings.Contains(lastStep, "https://") != isOverHTTPS {
			t.Errorf("got %d bytes, expected %d with isOverHTTPS=%t:\n%s", len(result.Stdout), len(expected), isOverHTTPS, result.Stderr)
		}
	}
	// interruptFetch calls interrupt during a transfer that takes at least 4 s.
	interruptFetch := func(t *testing.T, phone host, number int, interrupt func(*harness.Command)) {
		host(nil).runScript(t, "tc qdisc add dev host%d root tbf rate %dbps burst 8kb latency 200ms", number, len(expected)/4)
		command := phone.startNuvola(t, files.withSeeds, getArguments)
		if time.Sleep(1500 * time.Millisecond); command.HasExited() {
			t.Fatalf("the fetch ended before its interruption: %s", command.Wait(t).Stderr)
		}
		interrupt(command)
		requireBody(t, command, false)
	}
	hostCount := 0
	for name, test := range map[string]func(t *testing.T, phone host, number int){
		"seeds by name": func(t *testing.T, phone host, _ int) {
			requireBody(t, phone.startNuvola(t, files.withSeeds, getArguments), false)
			requireSuccess(t, phone.startNuvola(t, files.withSeeds, "audit"))
		},
		"router drops UDP": func(t *testing.T, phone host, number int) {
			host(nil).runScript(t, `nft 'table inet router { chain input { type filter hook input priority 0; iifname host%d udp dport != 53 drop; }; }'`, number)
			requireBody(t, phone.startNuvola(t, files.withBoth, getArguments), true)
		},
		"own firewall refuses UDP": func(t *testing.T, phone host, _ int) {
			phone.runScript(t, `nft 'table inet phone { chain output { type filter hook output priority 0; udp dport != 53 drop; }; }'`)
			requireBody(t, phone.startNuvola(t, files.withBoth, getArguments), true)
		},
		"IPv6 only": func(t *testing.T, phone host, number int) {
			phone.setAddress(t, fmt.Sprintf("2001:db8:%d::2/64", number))
			requireBody(t, phone.startNuvola(t, files.withSeeds, getArguments), false)
			requireSuccess(t, phone.startNuvola(t, files.withSeeds, "audit"))
		},
		"new address during a transfer": func(t *testing.T, phone host, number int) {
			interruptFetch(t, phone, number, func(*harness.Command) { phone.setAddress(t, fmt.Sprintf("10.2.%d.3/24", number)) })
		},
		"move to IPv6 during a transfer": func(t *testing.T, phone host, number int) {
			interruptFetch(t, phone, number, func(*harness.Command) { phone.setAddress(t, fmt.Sprintf("2001:db8:%d::2/64", number)) })
		},
		"suspension beyond the timeout": func(t *testing.T, phone host, number int) {
			interruptFetch(t, phone, number, func(command *harness.Command) {
				command.Signal(syscall.SIGSTOP)
				phone.setAddress(t, fmt.Sprintf("10.2.%d.3/24", number))
				time.Sleep(client.DefaultTimeout)
				command.Signal(syscall.SIGCONT)
			})
		},
	} {
		hostCount++
		number := hostCount
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			phone := addHost(t, number)
			phone.setAddress(t, fmt.Sprintf("10.2.%d.2/24", number))
			test(t, phone, number)
		})
	}
}
