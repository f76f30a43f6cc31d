//go:build !linux

package link

import "time"

// newKernelTimer returns a runtime timer, because only Linux has timerfd.
func newKernelTimer(onExpiry func()) (timer, error) {
	return time.AfterFunc(0, onExpiry), nil
}
