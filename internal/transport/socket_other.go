//go:build !linux

package transport

func newPlatformSocket(socket portableSocket) Socket {
	return socket
}
