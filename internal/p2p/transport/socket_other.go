//go:build !linux

package transport

func newPlatformSocket(socket *portableSocket) *portableSocket {
	return socket
}

// trackDestinations does nothing: on these systems the routing table selects the source address.
func (*portableSocket) trackDestinations() {}
