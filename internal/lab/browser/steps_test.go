package browser

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// delayedConnection sends two bytes with status, each after delay.
type delayedConnection struct {
	status int
	delay  time.Duration
}

func (c delayedConnection) SendRequest(
	_ context.Context, request gatewayclient.Request,
) (gatewayclient.Response, error) {
	for range 2 {
		time.Sleep(c.delay)
		request.OnProgress([]byte{0}, 2)
	}
	return gatewayclient.Response{Status: c.status}, nil
}

func TestStepsFollowTheResponseThatCompletesThePiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, recorder := WithStepRecorder(t.Context(), time.Now())
		recorder.setPiecePath("/v1/body/7")
		busy := entryConnection{delayedConnection{http.StatusTooManyRequests, 5 * time.Millisecond}}
		serving := entryConnection{delayedConnection{http.StatusOK, 20 * time.Millisecond}}
		for _, step := range []struct {
			connection entryConnection
			path       string
		}{{busy, "/v1/body/7"}, {serving, "/v1/body/7/from/1"}, {serving, "/v1/checkpoint"}} {
			_, err := step.connection.SendRequest(ctx, gatewayclient.Request{
				Path: step.path, OnProgress: func([]byte, int64) {},
			})
			testmesh.RequireNoError(t, err)
		}
		recorder.recordPiece(&gatewayclient.Peer{Connection: serving}, 40*time.Millisecond)
		expected := history.Steps{HolderMs: 30, VerifiedMs: 90, BusyCount: 1, UsedHTTPS: true, GatewayRoundTripMs: 40}
		testmesh.RequireEqual(t, "steps", recorder.GetSteps(), expected)
	})
}
