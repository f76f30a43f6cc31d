package link

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelTimer is the descriptor of a timerfd.
type kernelTimer uintptr

// newKernelTimer returns a stopped timer that lasts as long as the process.
// onExpiry may also be called when the timer has not expired.
func newKernelTimer(onExpiry func()) (timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	raw, err := os.NewFile(uintptr(descriptor), "timerfd").SyscallConn()
	if err != nil {
		return nil, err
	}
	go func() {
		// The network poller is edge-triggered, so the expiry count need not be read.
		_ = raw.Read(func(uintptr) bool { onExpiry(); return false })
	}()
	return kernelTimer(descriptor), nil
}

func (t kernelTimer) Reset(delay time.Duration) bool {
	// A value of 0 would stop the timer. The call fails only for invalid arguments.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return false
}
