package quicstream

import (
	"reflect"

	"github.com/quic-go/quic-go"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// pacingQuantum is what the pacer of an outgoing connection waits for. It allows bursts of 10 times that, which
// is one batch of the socket. quic-go's own quantum is one packet, so a sender would wake every millisecond.
const pacingQuantum = 5 * transport.MaxDatagramSize

// pacingWriter writes to a stream, and applies pacingQuantum to its connection.
//
// quic-go has no setting for that. So this writes one private field, from the callback of a limited write, which runs
// on the goroutine that owns the field. Every test that opens a stream fails if the layout of quic-go changes.
type pacingWriter struct {
	*quicStream
}

func (w pacingWriter) Write(data []byte) (int, error) {
	count, err := w.WriteWithLimit(data, func(byteCount int) int {
		getPacingQuantum(w.conn).SetInt(pacingQuantum)
		return byteCount
	})
	return count, convertBusyError(err)
}

func getPacingQuantum(conn *quic.Conn) reflect.Value {
	return makeSettable(getCongestionController(conn).FieldByName("pacer").Elem().FieldByName("maxDatagramSize"))
}
