package devnet

import (
	"crypto/ed25519"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
)

// SignerKeyFileName is the default name of the key in a signer's data directory.
const SignerKeyFileName = "signer.key"

// InitSignerDirectory returns the public key of the signer in directory, and
// creates the directory and the key if they do not exist.
func InitSignerDirectory(directory string) (ed25519.PublicKey, error) {
	return signer.InitKeyFile(filepath.Join(directory, SignerKeyFileName))
}
