package browser

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// StepRecorder condenses the requests of one fetch of an emulated page. Its methods accept a nil receiver.
type StepRecorder struct {
	startTime time.Time

	mutex sync.Mutex
	// piecePath starts the path of each request for the piece.
	piecePath string
	// firstByteTimes has the start of the latest response with the piece, by connection.
	firstByteTimes map[gatewayclient.Connection]time.Time
	requestCount   int
	steps          history.Steps
}

type stepRecorderKey struct{}

// WithStepRecorder returns the context for one fetch, whose steps count from startTime.
func WithStepRecorder(ctx context.Context, startTime time.Time) (context.Context, *StepRecorder) {
	recorder := &StepRecorder{startTime: startTime, firstByteTimes: map[gatewayclient.Connection]time.Time{}}
	return context.WithValue(ctx, stepRecorderKey{}, recorder), recorder
}

func getStepRecorder(ctx context.Context) *StepRecorder {
	recorder, _ := ctx.Value(stepRecorderKey{}).(*StepRecorder)
	return recorder
}

// GetSteps returns empty steps unless an emulated page has fetched.
func (r *StepRecorder) GetSteps() (steps history.Steps) {
	r.applyChange(func() { steps = r.steps })
	return steps
}

func (r *StepRecorder) applyChange(change func()) {
	if r != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		change()
	}
}

func (r *StepRecorder) setPiecePath(path string) { r.applyChange(func() { r.piecePath = path }) }

// recordPiece takes the peer whose response has verified, and the round trip to it.
func (r *StepRecorder) recordPiece(peer *gatewayclient.Peer, roundTrip time.Duration) {
	r.applyChange(func() {
		_, r.steps.UsedHTTPS = peer.Connection.(entryConnection)
		if firstByteTime, exists := r.firstByteTimes[peer.Connection]; exists {
			r.steps.HolderMs = workload.ToMilliseconds(firstByteTime.Sub(r.startTime))
		}
		r.steps.VerifiedMs = workload.ToMilliseconds(time.Since(r.startTime))
		r.steps.GatewayRoundTripMs = workload.ToMilliseconds(roundTrip)
		r.steps.StallCount = max(r.requestCount-1-r.steps.BusyCount, 0)
	})
}

// sendObserved calls send, which belongs to connection, and reports its progress to the fetch of ctx.
func sendObserved(
	ctx context.Context, connection gatewayclient.Connection, request gatewayclient.Request,
	send func(context.Context, gatewayclient.Request) (gatewayclient.Response, error),
) (gatewayclient.Response, error) {
	request = getPayloadQuery(ctx).observeProgress(request)
	recorder := getStepRecorder(ctx)
	isForPiece := false
	recorder.applyChange(func() {
		if isForPiece = strings.HasPrefix(request.Path, recorder.piecePath); isForPiece {
			recorder.requestCount++
		}
	})
	if !isForPiece {
		return send(ctx, request)
	}
	onProgress := request.OnProgress
	recordFirstByte := sync.OnceFunc(func() {
		recorder.applyChange(func() { recorder.firstByteTimes[connection] = time.Now() })
	})
	request.OnProgress = func(data []byte, size int64) {
		recordFirstByte()
		onProgress(data, size)
	}
	response, err := send(ctx, request)
	if response.Status == http.StatusTooManyRequests {
		recorder.applyChange(func() { recorder.steps.BusyCount++ })
	}
	return response, err
}
