//go:build !linux

package kernelnet

import (
	"errors"
	"os"
)

func enterNewNamespace() error { return errors.ErrUnsupported }

func replaceSocket(uintptr) error { return errors.ErrUnsupported }

func openDevice() (*os.File, error) { return nil, errors.ErrUnsupported }
