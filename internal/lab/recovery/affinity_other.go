//go:build !linux

package recovery

import (
	"context"
	"errors"
)

var errNoAffinity = errors.New("pinning processes to cores needs Linux")

func listCores() ([]int, error) { return nil, errNoAffinity }

// PinProcess restricts every thread of a process to cores.
func PinProcess(int, []int) error { return errNoAffinity }

// OccupyCore leaves other processes a share of a core.
func OccupyCore(context.Context, int, float64) error { return errNoAffinity }
