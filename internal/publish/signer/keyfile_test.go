package signer

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "signer.key")
	publicKey, err := GenerateKeyFile(path)
	expectError(t, err, nil)
	_, err = GenerateKeyFile(path)
	expectError(t, err, os.ErrExist)
	content, err := os.ReadFile(path)
	expectError(t, err, nil)

	expectError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(content), "\n", " \r\n")), keyFileMode), nil)
	if key, err := LoadKeyFile(path); err != nil || !publicKey.Equal(key.Public()) {
		t.Errorf("file with BOM and CRLF does not load as the generated key (error %v)", err)
	}
	expectError(t, os.Chmod(path, 0o644), nil)
	if _, err := LoadKeyFile(path); runtime.GOOS != "windows" && (err == nil || !strings.Contains(err.Error(), "mode 0644")) {
		t.Errorf("error for a world-readable key is %v", err)
	}
	expectError(t, os.Truncate(path, 60), nil)
	if _, err := LoadKeyFile(path); err == nil || !strings.Contains(err.Error(), "expected a PEM block") {
		t.Errorf("error for a truncated key is %v", err)
	}
}
