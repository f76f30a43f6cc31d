package devnet

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
)

// SignerKeyFileName is the default name of the key in a signer's data directory.
const SignerKeyFileName = "signer.key"

// InitSignerDirectory returns the public key of the signer in directory, and
// creates the directory and the key if they do not exist.
func InitSignerDirectory(directory string) (ed25519.PublicKey, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, SignerKeyFileName)
	publicKey, err := signer.GenerateKeyFile(path)
	if errors.Is(err, fs.ErrExist) {
		return LoadSignerPublicKey(path)
	}
	return publicKey, err
}

// LoadSignerPublicKey returns the public key of the signer key file at path.
func LoadSignerPublicKey(path string) (ed25519.PublicKey, error) {
	privateKey, err := signer.LoadKeyFile(path)
	if err != nil {
		return nil, err
	}
	return privateKey.Public().(ed25519.PublicKey), nil
}
