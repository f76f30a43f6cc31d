package quicstream

import (
	"context"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"
)

// windowHook applies a windowFloor to a connection. quic-go has only Reno, which fills a third of a
// link with 2% of random loss, and no interface for another algorithm. So the hook writes one private
// field, from a qlog event, because only those run on the goroutine that owns it.
// Replace this file once quic-go accepts a congestion controller.
type windowHook struct {
	// conn is nil while the hook is inactive.
	conn         atomic.Pointer[quic.Conn]
	isSoleSender atomic.Bool
	floor        windowFloor
}

// newWindowHook is a quic.Config.Tracer.
func newWindowHook(context.Context, bool, quic.ConnectionID) qlogwriter.Trace { return new(windowHook) }

// enableWindowFloor requires a connection whose tracer is newWindowHook.
func enableWindowFloor(conn *quic.Conn) { conn.QlogTrace().(*windowHook).conn.Store(conn) }

// MarkSoleSender raises the initial window of a connection of the secondary protocol, whose
// responses do not start together with those of other connections to the same peer.
func MarkSoleSender(conn *quic.Conn) { conn.QlogTrace().(*windowHook).isSoleSender.Store(true) }

func (h *windowHook) AddProducer() qlogwriter.Recorder { return h }

func (h *windowHook) Close() error { return nil }

// RecordEvent uses only the event that follows each acknowledgment and each packet sent.
func (h *windowHook) RecordEvent(event qlogwriter.Event) {
	metrics, isMetrics := event.(qlog.MetricsUpdated)
	conn := h.conn.Load()
	if !isMetrics || conn == nil {
		return
	}
	stats := conn.ConnectionStats()
	progress := sendProgress{
		time:            time.Now(),
		ackedBytes:      int64(stats.BytesSent-stats.BytesLost) - int64(metrics.BytesInFlight),
		lostBytes:       int64(stats.BytesLost),
		minRoundTrip:    metrics.MinRTT, // It is 0 before the first sample, where that of stats is 100 ms.
		latestRoundTrip: stats.LatestRTT,
	}
	floor := max(h.floor.updateSize(progress), progress.getInitialWindow(h.isSoleSender.Load()))
	if floor > int64(metrics.CongestionWindow) {
		setCongestionWindow(conn, floor)
	}
}

// setCongestionWindow depends on the layout of quic-go, whose version go.mod pins, and
// TestBrowserConnectionFillsLossyLink fails if that changes. A path migration replaces the controller.
func setCongestionWindow(conn *quic.Conn, size int64) {
	makeSettable(getCongestionController(conn).FieldByName("congestionWindow")).SetInt(size)
}

func getCongestionController(conn *quic.Conn) reflect.Value {
	handler := reflect.ValueOf(conn).Elem().FieldByName("sentPacketHandler").Elem().Elem()
	return handler.FieldByName("congestion").Elem().Elem()
}

func makeSettable(field reflect.Value) reflect.Value {
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}
