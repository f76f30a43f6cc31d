package signer

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// A rotation trusts the readiness of the new signers.
func TestSignerIsNotReadyWhileItsWritesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		s, _ := startService(t, configs[0])
		directory, otherPath := configs[0].DataDirectory, filepath.Join(t.TempDir(), "moved")
		for _, isWritable := range []bool{true, false, true} {
			time.Sleep(probeInterval)
			if isReady := s.getStatus().Ready; isReady != isWritable {
				t.Errorf("Ready is %t, expected %t", isReady, isWritable)
			}
			expectError(t, os.Rename(directory, otherPath), nil)
			directory, otherPath = otherPath, directory
		}
	})
}
