//go:build !linux

package kernelnet

import (
	"errors"
	"io"
)

func enterNewNamespace() error { return errors.ErrUnsupported }

func replaceSocket(uintptr) error { return errors.ErrUnsupported }

func openDevice() (io.ReadWriteCloser, error) { return nil, errors.ErrUnsupported }
