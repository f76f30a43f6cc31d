package client

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

const (
	// rotationLockTimeout covers another writer's fsync, and keeps a suspended one from blocking a fetch.
	rotationLockTimeout  = 2 * time.Second
	rotationLockInterval = 10 * time.Millisecond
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
	path := c.options.RotationFile
	if path == "" {
		return nil
	}
	if encoded, err := c.mergeRotations(path); encoded == nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	lock, err := lockRotations(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	encoded, err := c.mergeRotations(path)
	if encoded == nil {
		return err
	}
	return atomicfile.Write(path, encoded, 0o600)
}

// lockRotations keeps a writer with fewer rotations from replacing the file at path after one with more.
func lockRotations(path string) (*flock.Flock, error) {
	ctx, cancel := context.WithTimeout(context.Background(), rotationLockTimeout)
	defer cancel()
	lock := flock.New(path + ".lock")
	if _, err := lock.TryLockContext(ctx, rotationLockInterval); err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	return lock, nil
}

// mergeRotations returns the content that the file at path needs, or nil if it has all of the client's rotations.
func (c *Client) mergeRotations(path string) ([]byte, error) {
	hasChanged := false
	merged := commitment.NewPolicyTracker(c.filePolicy, func(commitment.Policy) { hasChanged = true })
	if err := readRotationFile(path, merged); err != nil {
		return nil, err
	}
	hasChanged = false
	if err := merged.ExtendEncoded(c.fetcher.Signers.EncodeRotations()); err != nil || !hasChanged {
		return nil, err
	}
	return merged.EncodeRotations(), nil
}
