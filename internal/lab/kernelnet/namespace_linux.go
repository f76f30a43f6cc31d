package kernelnet

import (
	"io"
	"os"
	"syscall"
	"unsafe"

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

func openDevice() (io.ReadWriteCloser, error) {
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
	file := os.NewFile(uintptr(descriptor), path)
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	return rawDevice{file, raw}, nil
}

// rawDevice makes raw system calls, which is safe because the device never blocks. A write
// runs the receiver's TCP, and the runtime would hand the processor to another thread meanwhile.
type rawDevice struct {
	io.Closer
	raw syscall.RawConn
}

func (d rawDevice) Read(packet []byte) (int, error) {
	return transferPacket(d.raw.Read, unix.SYS_READ, packet)
}

func (d rawDevice) Write(packet []byte) (int, error) {
	return transferPacket(d.raw.Write, unix.SYS_WRITE, packet)
}

func transferPacket(await func(func(uintptr) bool) error, callNumber uintptr, packet []byte) (int, error) {
	var length uintptr
	var errno syscall.Errno
	if err := await(func(descriptor uintptr) bool {
		length, _, errno = unix.RawSyscall(callNumber, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(packet))), uintptr(len(packet)))
		return errno != unix.EAGAIN
	}); err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}
