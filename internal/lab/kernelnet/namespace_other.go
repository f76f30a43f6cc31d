//go:build !linux

package kernelnet

import (
	"errors"
	"os"
)

func enterNewNamespace() (handle *os.File, err error) { return nil, errors.ErrUnsupported }

func enterNamespace(*os.File) error { return errors.ErrUnsupported }

func openDevice() (*os.File, error) { return nil, errors.ErrUnsupported }
