package signer

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

const (
	keyBlockType = "PRIVATE KEY"
	keyFileMode  = 0o600
	// maxKeyFileSize is far above the 119 bytes of a key file.
	maxKeyFileSize = 16 << 10
)

// GenerateKeyFile writes a new Ed25519 key to path as PKCS #8 PEM with mode 0600,
// and returns its public key. It fails with fs.ErrExist if path exists.
func GenerateKeyFile(path string) (ed25519.PublicKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return nil, err
	}
	if err := atomicfile.Create(path, pem.EncodeToMemory(&pem.Block{Type: keyBlockType, Bytes: encoded}), keyFileMode); err != nil {
		return nil, err
	}
	return publicKey, nil
}

// InitKeyFile returns the public key of the key file at path, and creates the file and its directory if they do not
// exist.
func InitKeyFile(path string) (ed25519.PublicKey, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	publicKey, err := GenerateKeyFile(path)
	if errors.Is(err, fs.ErrExist) {
		return LoadPublicKey(path)
	}
	return publicKey, err
}

// LoadPublicKey returns the public key of the key file at path.
func LoadPublicKey(path string) (ed25519.PublicKey, error) {
	privateKey, err := LoadKeyFile(path)
	if err != nil {
		return nil, err
	}
	return privateKey.Public().(ed25519.PublicKey), nil
}

// LoadKeyFile reads a key file. It refuses one that other users can access.
func LoadKeyFile(path string) (ed25519.PrivateKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("key file: %w", err)
	}
	defer file.Close()
	key, err := readKey(file)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("key file %s has mode %04o, expected %04o: run chmod 600 on it", path, mode, keyFileMode)
	}
	return key, nil
}

func readKey(reader io.Reader) (ed25519.PrivateKey, error) {
	text, err := io.ReadAll(transform.NewReader(io.LimitReader(reader, maxKeyFileSize), unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != keyBlockType {
		return nil, fmt.Errorf("expected a PEM block of type %q", keyBlockType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("key type is %T, expected Ed25519", parsed)
	}
	return key, nil
}
