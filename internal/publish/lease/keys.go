// Package lease creates root keys, and takes a signer lease through its three steps: a proposal
// from what the mesh shows, the signatures of a threshold of the root keys, and publication.
package lease

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// KeyFileName is the name of the private key in a root directory.
	KeyFileName = "root.key"
	// With 2 of 3 root keys, a network survives the loss or the leak of any one.
	defaultRootCount     = 3
	defaultRootThreshold = 2
)

// ListRootDirectories returns the default root directories of the network file in directory.
func ListRootDirectories(directory string) (paths []string) {
	for index := range defaultRootCount {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("root-%d", index)))
	}
	return paths
}

// RootKey is a private root key, and the file that it was read from.
type RootKey struct {
	ed25519.PrivateKey
	Path string
}

// GetPublicKey returns the key's public half.
func (k RootKey) GetPublicKey() ed25519.PublicKey { return k.Public().(ed25519.PublicKey) }

// LoadKeys reads the key of each root directory.
func LoadKeys(directories []string) (keys []RootKey, err error) {
	for _, directory := range directories {
		path := filepath.Join(directory, KeyFileName)
		key, err := signer.LoadKeyFile(path)
		if err != nil {
			return nil, fmt.Errorf("root %w", err)
		}
		keys = append(keys, RootKey{key, path})
	}
	return keys, nil
}

// InitRoots gives config root keys and a first lease for its current signers and tree, valid
// for duration from now. It creates the keys in the root directories of directory, unless they exist.
func InitRoots(config *network.Config, directory string, tree commitment.PinnedTree, duration time.Duration) error {
	policy := config.Policy()
	policy.Roots = commitment.SignerSet{Threshold: defaultRootThreshold}
	directories := ListRootDirectories(directory)
	for _, rootDirectory := range directories {
		publicKey, err := signer.InitKeyFile(filepath.Join(rootDirectory, KeyFileName))
		if err != nil {
			return fmt.Errorf("root %w", err)
		}
		policy.Roots.Keys = append(policy.Roots.Keys, publicKey)
	}
	keys, err := LoadKeys(directories)
	if err != nil {
		return err
	}
	proposal := Propose(policy, tree, time.Now().Add(duration))
	if err := proposal.Sign(keys); err != nil {
		return err
	}
	if policy, err = policy.AdoptLease(proposal.Lease); err == nil {
		config.SetPolicy(policy)
	}
	return err
}
