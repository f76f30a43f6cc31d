package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func expectOpenError(t *testing.T, path, role string, networkID common.Hash, expected string) {
	t.Helper()
	if _, err := Open(path, role, networkID); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("Open error is %v, expected one that contains %q", err, expected)
	}
}

func TestOpenChecksLockRoleAndNetwork(t *testing.T) {
	path, networkID := filepath.Join(t.TempDir(), "nested", "data"), common.Hash{1}
	for range 2 {
		directory, err := Open(path, "node", networkID)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Open(path, "node", networkID); !errors.Is(err, ErrLocked) {
			t.Errorf("second Open error is %v, expected ErrLocked", err)
		}
		directory.Close()
		expectOpenError(t, path, "signer", networkID, `belongs to role "node"`)
		expectOpenError(t, path, "node", common.Hash{2}, "belongs to network 0x01")
	}
}

func TestOpenRejectsUnreadableMetadata(t *testing.T) {
	for content, expected := range map[string]string{`{"version": 2}`: "format version 2", "{": "directory.json is corrupt", "": `content with {"version":2,"role":"node"`} {
		path := t.TempDir()
		if err := os.WriteFile(filepath.Join(path, MetadataFileName), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		expectOpenError(t, path, "node", common.Hash{}, expected)
	}
}
