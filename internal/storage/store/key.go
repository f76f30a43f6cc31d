package store

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/nuvola-mesh/nuvola/content"
)

const (
	keyFileName       = "node.key"
	backupKeyFileName = "node.key.backup"
	keyCopyCount      = 2
)

// CreateWithKey creates a store with a chosen key. options.Directory must not exist.
func CreateWithKey(options Options, key ed25519.PrivateKey) error {
	if err := os.Mkdir(options.Directory, 0o700); err != nil {
		return err
	}
	s, err := Open(options)
	if err != nil {
		return err
	}
	return errors.Join(s.writeRootFile(keyFileName, key.Seed()), s.writeRootFile(backupKeyFileName, key.Seed()), s.Close())
}

// loadKey reads the node's key from either copy, or generates one if neither
// exists. It writes nothing and returns the names of the copies to be written.
func (s *Store) loadKey() (namesToWrite []string, err error) {
	var seed []byte
	var damage error
	for _, name := range []string{keyFileName, backupKeyFileName} {
		data, err := s.readRootFile(name)
		switch {
		case err != nil && !isDamage(err):
			return nil, err
		case len(data) != ed25519.SeedSize:
			if !errors.Is(err, fs.ErrNotExist) {
				damage = cmp.Or(err, ErrCorrupt)
			}
			namesToWrite = append(namesToWrite, name)
		case seed != nil && !bytes.Equal(seed, data):
			return nil, fmt.Errorf("%s and %s in %s contain different keys: delete the wrong one",
				keyFileName, backupKeyFileName, s.directory)
		default:
			seed = data
		}
	}
	if seed == nil {
		if damage != nil {
			return nil, fmt.Errorf("%w: neither %s nor %s in %s contains a valid key: restore one, "+
				"or delete both to start with a new node ID", damage, keyFileName, backupKeyFileName, s.directory)
		}
		seed = make([]byte, ed25519.SeedSize)
		rand.Read(seed)
	}
	s.privateKey = ed25519.NewKeyFromSeed(seed)
	s.nodeID = content.NodeID([32]byte(s.privateKey.Public().(ed25519.PublicKey)))
	return namesToWrite, nil
}
