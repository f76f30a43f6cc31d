package node

import (
	"fmt"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// mapCodeWithHugePages spares a request, which finds the TLB cold, a page walk for each page
// of code that it runs. It has no effect unless the kernel has huge pages for the executable's file system.
func mapCodeWithHugePages() {
	programCounter, _, _, _ := runtime.Caller(0)
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, _ = fmt.Sscanf(line, "%x-%x", &start, &end); start <= programCounter && programCounter < end {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
	}
}
