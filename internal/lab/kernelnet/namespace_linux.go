package kernelnet

import (
	"os"

	"golang.org/x/sys/unix"
)

func enterNewNamespace() (handle *os.File, err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return nil, os.NewSyscallError("unshare", err)
	}
	return os.Open("/proc/thread-self/ns/net")
}

func enterNamespace(handle *os.File) error {
	raw, _ := handle.SyscallConn() // It fails only for a nil file.
	var enterErr error
	if err := raw.Control(func(descriptor uintptr) { enterErr = unix.Setns(int(descriptor), unix.CLONE_NEWNET) }); err != nil {
		return err
	}
	return os.NewSyscallError("setns", enterErr)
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
