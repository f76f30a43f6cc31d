package link

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kernelTimer is a timerfd. A runtime timer would also start a goroutine and wake
// other threads at each expiry, which a process on a real link does not pay for.
type kernelTimer struct {
	file       *os.File
	descriptor uintptr
}

// newPlatformTimer returns a stopped timer. onExpiry may also be called early.
func newPlatformTimer(onExpiry func()) (timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	go func() {
		defer file.Close()
		// The network poller is edge-triggered, so the expiry count need not be read.
		_ = raw.Read(func(uintptr) bool { onExpiry(); return false })
	}()
	return kernelTimer{file, uintptr(descriptor)}, nil
}

func (t kernelTimer) setDelay(delay time.Duration) {
	// A value of 0 would stop the timer. The call fails only for invalid arguments.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// close ends the goroutine. Closing the file here would wait for onExpiry, which may be the caller.
func (t kernelTimer) close() {
	_ = t.file.SetReadDeadline(time.Unix(1, 0))
}
