//go:build !linux

package node

func mapCodeWithHugePages() {}
