package transport

import (
	"flag"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

var (
	overloadNetworkFile = flag.String("overload-network", "", "network file of a devnet, whose first bootnode BenchmarkOverloadedNode loads")
	overloadRate        = flag.Int("overload-rate", 10_000, "requests per second")
)

// sealHeaderRequests returns requests from new sessions, whose IDs are their indexes.
func sealHeaderRequests(config *network.Config, requestCount int) [][]byte {
	datagrams, workerCount := make([][]byte, requestCount), runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for workerIndex := range workerCount {
		workers.Go(func() {
			for index := workerIndex; index < requestCount; index += workerCount {
				key, keys, _ := new(initiator).initiateHandshake(config.Bootnodes[0].PublicKey, config.ID)
				header, body := requestHeader{networkPrefix(config.ID[:]), key, uint32(index), 1}, wire.Encode(&wire.Get{Kind: content.KindHeader, Number: uint64(index % 256)})
				datagrams[index] = sealRequest(keys.request.newAEAD(), header, requestContent{body: body}, 2*MaxDatagramSize/amplificationFactor)
			}
		})
	}
	workers.Wait()
	return datagrams
}

// BenchmarkOverloadedNode sends open-loop load to a node process, and counts the answers that arrive within 300 ms.
func BenchmarkOverloadedNode(b *testing.B) {
	const seconds, timeout = 5, 300 * time.Millisecond
	if *overloadNetworkFile == "" {
		b.Skip("-overload-network is not set")
	}
	config, err := network.Load(*overloadNetworkFile)
	if err != nil || !config.Bootnodes[0].Address.Addr().IsLoopback() {
		b.Fatalf("-overload-network must be the file of a devnet on loopback; error: %v", err)
	}
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(config.Bootnodes[0].Address))
	if err != nil {
		b.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetReadBuffer(socketBufferSize)
	datagrams, interval := sealHeaderRequests(config, seconds**overloadRate), time.Second/time.Duration(*overloadRate)
	start := time.Now()
	go func() {
		for index, datagram := range datagrams {
			time.Sleep(time.Duration(index)*interval - time.Since(start))
			_, _ = conn.Write(datagram)
		}
	}()
	_ = conn.SetReadDeadline(start.Add(seconds * time.Second))
	var latencies []time.Duration
	isAnswered, buffer := make([]bool, len(datagrams)), make([]byte, MaxDatagramSize)
	for length, err := conn.Read(buffer); err == nil; length, err = conn.Read(buffer) {
		index, _ := parseReplyRequestID(buffer[:length])
		// A shorter datagram is a signal.
		if latency := time.Since(start) - time.Duration(index)*interval; length > replyOverhead+tokenSize && latency <= timeout && !isAnswered[index] {
			isAnswered[index], latencies = true, append(latencies, latency)
		}
	}
	b.ReportMetric(float64(len(latencies))/seconds, "answers/s")
	if slices.Sort(latencies); len(latencies) > 0 {
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	}
}
