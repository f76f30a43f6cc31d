// Package testmesh runs real nodes and scripted peers in one process, on an
// in-memory network and the virtual clock of testing/synctest. Computation and
// disk I/O take no virtual time, so no result depends on the machine's speed.
package testmesh

import (
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// shutdownTime outlasts every timeout, because the clock stops when a test returns.
	shutdownTime = 2 * time.Minute
	pollInterval = time.Second
)

func init() {
	// The shared zstd decoder has a channel, which must not belong to a synctest bubble.
	_, _ = content.DecodePayload(content.KindBlock, content.EncodeBlockPayload(ledger.Block{Body: []byte{0}, Receipts: []byte{0}}))
}

// Mesh is one test's network. Only the test's goroutine may start nodes and peers.
type Mesh struct {
	Network
	Signers *commitmenttest.Signers
	// Config is the network file. StartNodes adds its nodes as bootnodes.
	Config *network.Config
	Nodes  []*Node
	// Requester sends the test's own requests, and answers none.
	Requester *Peer

	t *testing.T
}

// Run calls test in a synctest bubble with an empty mesh, and stops the mesh
// afterwards. Tests that use it must not run in parallel.
func Run(t *testing.T, test func(*testing.T, *Mesh)) {
	// A pooled zstd encoder has a channel that belongs to the bubble. Two collections empty a sync.Pool.
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(shutdownTime) })
		signers := commitmenttest.NewSigners(1)
		mesh := &Mesh{Signers: signers, Config: signers.Network, t: t}
		mesh.Requester = mesh.StartPeer(Script{})
		test(t, mesh)
	})
}

// RunSubtest is like Run, in a subtest with the given name.
func RunSubtest(t *testing.T, name string, test func(*testing.T, *Mesh)) {
	t.Run(name, func(t *testing.T) { Run(t, test) })
}

// WaitUntil fails the test unless isSatisfied returns true within timeout of virtual time.
func WaitUntil(t testing.TB, timeout time.Duration, condition string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("condition %q is false after %v", condition, timeout)
		}
	}
}

// RequireNoError fails the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	RequireError(t, err, nil)
}

// RequireError fails the test unless err matches expected.
func RequireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// RequireEqual fails the test unless actual is deeply equal to expected.
func RequireEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %.400s, expected %.400s", name, fmt.Sprintf("%+v", actual), fmt.Sprintf("%+v", expected))
	}
}
