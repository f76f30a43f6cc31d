package mobile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

type eventListener chan string

func (l eventListener) OnHead(head *Piece) {
	l <- fmt.Sprintf("number=%d unconfirmed=%t confirmations=%d", head.GetNumber(), head.IsUnconfirmed(), head.GetConfirmations())
}

func (l eventListener) OnError(message string) { l <- GetErrorCode(message) }

func TestSubscriptionReportsHeadsAndErrorsUntilCanceled(t *testing.T) {
	for confirmations, expected := range map[int64]string{
		0: "number=2 unconfirmed=true confirmations=0",
		1: "number=1 unconfirmed=true confirmations=1",
		5: "number=0 unconfirmed=false confirmations=2",
	} {
		testmesh.RunSubtest(t, fmt.Sprint(confirmations), func(t *testing.T, mesh *testmesh.Mesh) {
			history := testmesh.NewLedger(t, mesh.Signers, 3, 3, 100)
			state := mesh.Signers.BuildState(t, history.Hashes[:1], nil, history.Hashes[1:]...)
			for _, node := range mesh.StartNodes(3, nil) {
				node.StoreRecords(state, history.Records...)
			}
			var options Options
			options.SetConfirmations(confirmations)
			converted, err := convertOptions(&options)
			testmesh.RequireNoError(t, err)
			converted.WrapSocket = mesh.NewSocketWrapper(mesh.AllocateHost())
			var wallet Client
			wallet.mesh, err = client.New(mesh.Config, converted)
			testmesh.RequireNoError(t, err)
			defer wallet.Close()

			events := make(eventListener, 100)
			subscription, err := wallet.SubscribeHeads(events)
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "first event", <-events, expected)
			testmesh.RequireEqual(t, "event of a stale checkpoint", <-events, CodeUnavailable)
			subscription.Cancel()
			time.Sleep(time.Minute)
			testmesh.RequireEqual(t, "event count after Cancel", len(events), 0)
		})
	}
}

func TestInvalidConfirmationsAndListenerAreRefused(t *testing.T) {
	for _, count := range []int64{-1, 6} {
		var options Options
		options.SetConfirmations(count)
		expected := fmt.Sprintf("confirmations is %d, expected", count)
		if _, err := NewClient(formatNetwork(t), &options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
	_, err := new(Client).SubscribeHeads(nil)
	testmesh.RequireEqual(t, "error code", GetErrorCode(fmt.Sprint(err)), CodeInvalidArgument)
}
