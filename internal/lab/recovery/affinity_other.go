//go:build !linux

package recovery

import "errors"

var errNoAffinity = errors.New("pinning processes to cores needs Linux")

func listCores() ([]int, error) { return nil, errNoAffinity }

// PinProcess restricts every thread of a process to cores.
func PinProcess(int, []int) error { return errNoAffinity }
