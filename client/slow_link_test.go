package client_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const bytesPerKilobit = 125

// startLinkedClient stores history on 6 nodes, and returns a client and the function that sets its link.
func startLinkedClient(t *testing.T, mesh *testmesh.Mesh, history *testmesh.Ledger) (*client.Client, func(netsim.Config)) {
	for _, holder := range mesh.StartNodes(6, nil) {
		for records := range slices.Chunk(history.Records, 64) {
			holder.StoreRecords(history.State, records...)
		}
	}
	host := mesh.AllocateHost()
	reader, err := client.New(mesh.Config, client.Options{WrapSocket: mesh.NewSocketWrapper(host)})
	testmesh.RequireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	return reader, func(link netsim.Config) { mesh.SetLink(host, link) }
}

func TestManyHeadersAtOnceDoNotTimeOutOnASlowLink(t *testing.T) {
	for _, queue := range []time.Duration{100 * time.Millisecond, time.Second} {
		for kilobits, fetchCount := range map[int64]int{128: 400, 1600: 3000} {
			testmesh.RunSubtest(t, fmt.Sprint(kilobits, " kbit/s, queue of ", queue), func(t *testing.T, mesh *testmesh.Mesh) {
				history := testmesh.NewLedger(t, mesh.Signers, 16, 16, 100)
				reader, setLink := startLinkedClient(t, mesh, history)
				testmesh.RequireNoError(t, fetchHeader(t, reader, 0)) // The client then overestimates the link.
				setLink(netsim.Config{RTT: testmesh.RoundTrip, Downlink: kilobits * bytesPerKilobit, Queue: queue})
				var fetches sync.WaitGroup
				var failureCount atomic.Int64
				for index := range fetchCount {
					fetches.Go(func() {
						if _, err := reader.Fetch(t.Context(), content.KindHeader, content.ByHash(history.Hashes[index%16])); err != nil {
							failureCount.Add(1)
						}
					})
				}
				fetches.Wait()
				testmesh.RequireEqual(t, "failure count", failureCount.Load(), 0)
			})
		}
	}
}

// fetchRangeOverSlowingLink changes to link after 70 blocks, when the pipeline is deep.
func fetchRangeOverSlowingLink(t *testing.T, mesh *testmesh.Mesh, rangeSize, blockSize int, link netsim.Config) error {
	reader, setLink := startLinkedClient(t, mesh, testmesh.NewLedger(t, mesh.Signers, rangeSize, rangeSize, blockSize))
	for piece, err := range reader.FetchRange(t.Context(), content.KindBody, 0, uint64(rangeSize-1)) {
		if err != nil {
			return err
		}
		if piece.Number == 70 {
			setLink(link)
		}
	}
	return nil
}

func TestRangeContinuesWhenItsLinkBecomesSlow(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		link := netsim.Config{RTT: testmesh.RoundTrip, Downlink: 200 * bytesPerKilobit, Queue: 500 * time.Millisecond}
		testmesh.RequireNoError(t, fetchRangeOverSlowingLink(t, mesh, 700, 3000, link))
	})
}

func newShallowLink(bufferSize int) netsim.Config {
	const rate = 100 * bytesPerKilobit
	return netsim.Config{RTT: testmesh.RoundTrip, Downlink: rate, Queue: time.Duration(bufferSize) * time.Second / rate}
}

func TestRangeContinuesOnALinkWhoseBufferIsSmallerThanAReply(t *testing.T) {
	for blockSize, rangeSize := range map[int]int{3000: 300, 30_000: 160} {
		for _, bufferSize := range []int{1500, 3000} {
			testmesh.RunSubtest(t, fmt.Sprintf("blocks of %d bytes, buffer of %d", blockSize, bufferSize), func(t *testing.T, mesh *testmesh.Mesh) {
				testmesh.RequireNoError(t, fetchRangeOverSlowingLink(t, mesh, rangeSize, blockSize, newShallowLink(bufferSize)))
			})
		}
	}
}

func TestRangeContinuesOnALinkWhoseBufferIsSmallerThanADatagram(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		err := fetchRangeOverSlowingLink(t, mesh, 300, 3000, newShallowLink(1000))
		knownissue.ExpectFailure(t, "F65", func(t testing.TB) { testmesh.RequireNoError(t, err) })
	})
}
