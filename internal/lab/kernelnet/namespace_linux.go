package kernelnet

import (
	"os"

	"golang.org/x/sys/unix"
)

func enterNewNamespace() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)) }

// replaceSocket makes descriptor a new TCP socket of the thread's namespace.
func replaceSocket(descriptor uintptr) error {
	created, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(created)
	return os.NewSyscallError("dup3", unix.Dup3(created, int(descriptor), unix.O_CLOEXEC))
}

func openDevice() (*os.File, error) {
	const path = "/dev/net/tun"
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	request, _ := unix.NewIfreq(deviceName) // It fails only for a long name.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	// The descriptor can be polled only after it has a device.
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(descriptor)
		return nil, os.NewSyscallError("TUNSETIFF", err)
	}
	return os.NewFile(uintptr(descriptor), path), nil
}
