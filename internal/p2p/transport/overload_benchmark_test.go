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
	overloadIsInitial   = flag.Bool("overload-initial", false, "mark the requests as those of new wallets")
)

// sealHeaderRequests returns requests from new sessions, whose IDs are firstID plus their indexes.
func sealHeaderRequests(config *network.Config, firstID uint32, requestCount int) [][]byte {
	datagrams, workerCount := make([][]byte, requestCount), runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for workerIndex := range workerCount {
		workers.Go(func() {
			for index := workerIndex; index < requestCount; index += workerCount {
				key, keys, _ := new(initiator).initiateHandshake(config.Bootnodes[0].PublicKey, config.ID)
				header, body := requestHeader{networkPrefix(config.ID[:]), key, firstID + uint32(index), 1}, wire.Encode(&wire.Get{Kind: content.KindHeader, Number: uint64(index % 256)})
				datagrams[index] = sealRequest(keys.request.newAEAD(), header, requestContent{body: body}, 2*MaxDatagramSize/amplificationFactor)
			}
		})
	}
	workers.Wait()
	return datagrams
}

// BenchmarkOverloadedNode sends open-loop load to a node process, and counts the answers, redirects included, that arrive
// within 300 ms.
func BenchmarkOverloadedNode(b *testing.B) {
	const seconds, timeout = 5, 300 * time.Millisecond
	if *overloadNetworkFile == "" {
		b.Skip("-overload-network is not set")
	}
	config, err := network.Load(*overloadNetworkFile)
	if err != nil || !config.Bootnodes[0].Address.Addr().IsLoopback() {
		b.Fatalf("-overload-network must be the file of a devnet on loopback; error: %v", err)
	}
	// A node bounds the replies that one sender may queue.
	conns := make([]*net.UDPConn, 64)
	for index := range conns {
		if conns[index], err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(config.Bootnodes[0].Address)); err != nil {
			b.Fatal(err)
		}
		defer conns[index].Close()
		_ = conns[index].SetReadBuffer(socketBufferSize)
	}
	var firstID uint32
	if *overloadIsInitial {
		firstID = firstInitialID
	}
	datagrams, interval := sealHeaderRequests(config, firstID, seconds**overloadRate), time.Second/time.Duration(*overloadRate)
	start := time.Now()
	go func() {
		for index, datagram := range datagrams {
			time.Sleep(time.Duration(index)*interval - time.Since(start))
			_, _ = conns[index%len(conns)].Write(datagram)
		}
	}()
	var latencies []time.Duration
	var mutex sync.Mutex
	var readers sync.WaitGroup
	isAnswered, redirectCount := make([]bool, len(datagrams)), 0
	countReply := func(reply []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		requestID, _ := parseReplyRequestID(reply)
		index := requestID - firstID
		latency := time.Since(start) - time.Duration(index)*interval
		// A shorter datagram is a signal.
		if len(reply) > replyOverhead+tokenSize && latency <= timeout && !isAnswered[index] {
			isAnswered[index], latencies = true, append(latencies, latency)
			if repeatsTag(reply, getTag(datagrams[index])) {
				redirectCount++
			}
		}
	}
	for _, conn := range conns {
		_ = conn.SetReadDeadline(start.Add(seconds * time.Second))
		readers.Go(func() {
			buffer := make([]byte, MaxDatagramSize)
			for length, err := conn.Read(buffer); err == nil; length, err = conn.Read(buffer) {
				countReply(buffer[:length])
			}
		})
	}
	readers.Wait()
	b.ReportMetric(float64(len(latencies))/seconds, "answers/s")
	b.ReportMetric(float64(redirectCount)/seconds, "redirects/s")
	if slices.Sort(latencies); len(latencies) > 0 {
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	}
}
