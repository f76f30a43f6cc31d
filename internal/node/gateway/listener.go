package gateway

import "net"

// sheddingListener closes the connections that admit rejects, before anything is read from them.
type sheddingListener struct {
	net.Listener
	admit func() bool
}

// NewSheddingListener returns a listener that accepts a connection only if admit reports true. Even a status of 429
// costs a goroutine and a parser, behind which the datagrams of an overloaded node would wait. Its native clients
// would then take UDP for blocked, and open further connections.
func NewSheddingListener(inner net.Listener, admit func() bool) net.Listener {
	return sheddingListener{inner, admit}
}

func (l sheddingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || l.admit() {
			return conn, err
		}
		_ = conn.Close() // The peer has received nothing, so an error loses nothing.
	}
}
