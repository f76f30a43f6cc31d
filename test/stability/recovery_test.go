// Package stability_test runs real nodes and clients in virtual time, on a core
// that the nodes share, and checks that pressure does not outlast its cause.
package stability_test

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const (
	nodeCount, blockCount, blockSize = 40, 100, 20_000
	// At fetchInterval and requestTime, the core is about half busy.
	fetchInterval, requestTime = 33 * time.Millisecond, time.Millisecond
	returningClientCount       = 100
	newClientShare             = 0.2

	windowTime, triggerTime, recoveryTime = 10 * time.Second, 10 * time.Second, 15 * time.Second
	maxLatencyRatio, maxDatagramRatio     = 1.25, 3
	maxMeanLatencyRatio                   = 1.1
)

type loadedMesh struct {
	*testmesh.Mesh
	t         *testing.T
	processor testmesh.Processor
	history   *testmesh.Ledger
	random    *rand.Rand
	link      netsim.Config
	returning []wallet
	fetching  sync.WaitGroup
	// datagramCount counts what is sent to nodes: requests, and the replies to their own.
	datagramCount atomic.Int64
}

func startLoadedMesh(t *testing.T, mesh *testmesh.Mesh) *loadedMesh {
	m := &loadedMesh{Mesh: mesh, t: t, link: netsim.Reference, random: rand.New(rand.NewPCG(1, 0))}
	m.history = startMeshWithLedger(mesh, nodeCount, m.link, m.processor.AttachNode, func() *testmesh.Ledger {
		return testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, blockSize)
	})
	m.processor.SetRequestTime(requestTime)
	for range returningClientCount {
		m.returning = append(m.returning, newWallet(m.t, m.Mesh, m.link))
	}
	t.Cleanup(func() {
		for _, reader := range m.returning {
			_ = reader.Close()
		}
	})
	isNode := map[netip.AddrPort]bool{}
	for _, started := range mesh.Nodes {
		isNode[started.Address] = true
	}
	mesh.SetFilter(func(sent testmesh.Datagram) bool {
		if isNode[sent.To] {
			m.datagramCount.Add(1)
		}
		return true
	})
	return m
}

func (m *loadedMesh) setLinks(link netsim.Config) {
	m.link = link
	for _, started := range m.Nodes {
		m.SetLink(started.Address.Addr(), link)
	}
	for _, reader := range m.returning {
		m.SetLink(reader.host, link)
	}
}

// phase describes the fetches that started in one period. It is complete after loadedMesh.fetching.
type phase struct {
	latencies     []time.Duration
	failedCount   atomic.Int64
	datagramCount int64
}

func (p *phase) computePercentile(percent int) time.Duration {
	slices.Sort(p.latencies)
	return p.latencies[len(p.latencies)*percent/100].Round(time.Millisecond)
}

func (p *phase) computeMean() time.Duration {
	var sum time.Duration
	for _, latency := range p.latencies {
		sum += latency
	}
	return (sum / time.Duration(len(p.latencies))).Round(time.Millisecond)
}

func computeDatagramsPerFetch(phases ...*phase) float64 {
	var datagramCount, fetchCount float64
	for _, current := range phases {
		datagramCount, fetchCount = datagramCount+float64(current.datagramCount), fetchCount+float64(len(current.latencies))
	}
	return datagramCount / fetchCount
}

// sendLoad is open loop: it returns after duration, with fetches in flight.
func (m *loadedMesh) sendLoad(duration time.Duration, rateFactor int) *phase {
	interval := fetchInterval / time.Duration(rateFactor)
	sent, initialCount := &phase{latencies: make([]time.Duration, duration/interval)}, m.datagramCount.Load()
	for index := range sent.latencies {
		reader, isNew := m.returning[m.random.IntN(returningClientCount)], m.random.Float64() < newClientShare
		if isNew {
			reader = newWallet(m.t, m.Mesh, m.link)
		}
		// Low numbers are far more popular than high ones.
		kind, number := []content.Kind{content.KindHeader, content.KindBody}[m.random.IntN(2)], m.random.IntN(1+m.random.IntN(blockCount))
		m.fetching.Go(func() {
			ctx, cancel := context.WithTimeout(m.t.Context(), client.DefaultTimeout)
			defer cancel()
			startedAt := time.Now()
			if piece, err := reader.Fetch(ctx, kind, content.ByNumber(uint64(number))); err != nil || piece.Hash != m.history.Hashes[number] {
				sent.failedCount.Add(1)
			}
			sent.latencies[index] = time.Since(startedAt)
			if isNew {
				_ = reader.Close()
			}
		})
		time.Sleep(interval)
	}
	sent.datagramCount = m.datagramCount.Load() - initialCount
	return sent
}

var triggers = []struct {
	name    string
	mayFail bool
	run     func(*loadedMesh) *phase
}{
	{"all nodes pause", true, func(m *loadedMesh) *phase {
		m.processor.PauseNodes(triggerTime)
		return m.sendLoad(triggerTime, 1)
	}},
	{"each packet takes 100 ms longer", false, func(m *loadedMesh) *phase {
		delayed := netsim.Reference
		delayed.RTT += 200 * time.Millisecond
		m.setLinks(delayed)
		defer m.setLinks(netsim.Reference)
		return m.sendLoad(triggerTime, 1)
	}},
	{"10 times the load", true, func(m *loadedMesh) *phase { return m.sendLoad(triggerTime/2, 10) }},
}

func TestMeshRecoversWhenTheTriggerEnds(t *testing.T) {
	for _, trigger := range triggers {
		testmesh.RunSubtest(t, trigger.name, func(t *testing.T, mesh *testmesh.Mesh) {
			m := startLoadedMesh(t, mesh)
			m.sendLoad(windowTime, 1)
			before := m.sendLoad(windowTime, 1)
			m.sendLoad(2*time.Second, 1) // The fetches of before end meanwhile.
			during, recovering, after := trigger.run(m), m.sendLoad(recoveryTime, 1), m.sendLoad(windowTime, 1)
			m.fetching.Wait()
			for index, current := range []*phase{before, during, recovering, after} {
				name := []string{"before", "during", "recovering", "after"}[index]
				t.Logf("%s: %d of %d failed, mean %v, p95 %v, p99 %v, %.1f datagrams per fetch", name, current.failedCount.Load(), len(current.latencies),
					current.computeMean(), current.computePercentile(95), current.computePercentile(99), computeDatagramsPerFetch(current))
				if current.failedCount.Load() > 0 && (!trigger.mayFail || current == before || current == after) {
					t.Errorf("%s: expected no failure", name)
				}
			}
			// The fetches of the trigger still send during the recovery.
			if ratio := max(computeDatagramsPerFetch(during, recovering), computeDatagramsPerFetch(after)) / computeDatagramsPerFetch(before); ratio > maxDatagramRatio {
				t.Errorf("datagrams per fetch reach %.1f times those of before, expected at most %d", ratio, maxDatagramRatio)
			}
			// A window has too few fetches for a stable p99. About 12% take 3 round trips, so the p90 is that of either
			// 2 or 3. The mean detects a rise of that share.
			if after.computePercentile(95).Seconds() > maxLatencyRatio*before.computePercentile(95).Seconds() {
				t.Errorf("after: expected at most %g times the p95 of before", maxLatencyRatio)
			}
			if after.computeMean().Seconds() > maxMeanLatencyRatio*before.computeMean().Seconds() {
				t.Errorf("after: expected at most %g times the mean latency of before", maxMeanLatencyRatio)
			}
		})
	}
}
