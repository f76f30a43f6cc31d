package client

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/atomicfile"
)

func (c *Client) loadRotations() error {
	return readRotationFile(c.options.RotationFile, c.fetcher.Signers)
}

// readRotationFile extends signers with the file at path, if there is one.
func readRotationFile(path string, signers *commitment.PolicyTracker) error {
	// A user whose home directory is missing or inaccessible has no file.
	if info, _ := os.Stat(path); info == nil {
		return nil
	}
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = signers.ExtendEncoded(encoded)
	}
	if err != nil {
		return fmt.Errorf("read signer rotations from %s: %w", path, err)
	}
	return nil
}

// saveRotations adds the client's rotations to those that other processes have stored.
func (c *Client) saveRotations() error {
	path, hasChanged := c.options.RotationFile, false
	if path == "" {
		return nil
	}
	merged := commitment.NewPolicyTracker(c.filePolicy, func(commitment.Policy) { hasChanged = true })
	if err := readRotationFile(path, merged); err != nil {
		return err
	}
	hasChanged = false
	if err := merged.ExtendEncoded(c.fetcher.Signers.EncodeRotations()); err != nil || !hasChanged {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(path, merged.EncodeRotations(), 0o600)
}
