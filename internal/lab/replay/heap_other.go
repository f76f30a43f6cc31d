//go:build !linux

package replay

func adviseHugePages([]byte) {}
