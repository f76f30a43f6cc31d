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

func TestSignerIsNotReadyWhileItsWriteHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		s, _ := startService(t, configs[0])
		time.Sleep(probeInterval)
		for _, writeDuration := range []time.Duration{time.Second, time.Minute, time.Second} {
			finished := s.disk.writes.DoChan("", func() (any, error) {
				time.Sleep(writeDuration)
				return nil, nil
			})
			if isReady := s.getStatus().Ready; isReady != (writeDuration == time.Second) {
				t.Errorf("Ready is %t during a write of %v", isReady, writeDuration)
			}
			<-finished
		}
	})
}
