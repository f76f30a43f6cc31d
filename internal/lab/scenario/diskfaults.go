package scenario

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
)

// corruptFileShare of the files of a corrupt disk are damaged.
const corruptFileShare = 0.25

// SaveOldDisks takes the snapshot of each node's disk that RestoreOldDisk uses.
func (h *Harness) SaveOldDisks() {
	for _, p := range h.ListLive(devnet.RoleNode) {
		h.RunStep("snapshot "+p.Name(), func(context.Context) error { return linkTree(p.DataDirectory, h.getOldDiskPath(p)) })
	}
}

func (h *Harness) getOldDiskPath(p *Process) string { return h.getPath(filepath.Join("old", p.Name())) }

// EraseDisk deletes the data directory of a killed node, with its key.
func (h *Harness) EraseDisk(p *Process) {
	h.damageDisk(p, func() error { return os.RemoveAll(p.DataDirectory) })
}

// RestoreOldDisk returns the data directory of a killed node to its snapshot.
func (h *Harness) RestoreOldDisk(p *Process) {
	h.damageDisk(p, func() error {
		return errors.Join(os.RemoveAll(p.DataDirectory), linkTree(h.getOldDiskPath(p), p.DataDirectory))
	})
}

// CorruptDisk flips a bit in, or truncates, random record and metadata files of
// a killed node.
func (h *Harness) CorruptDisk(p *Process) {
	// The number of files varies between runs, and must not shift later faults.
	random := rand.New(rand.NewPCG(h.random.Uint64(), 0))
	h.damageDisk(p, func() error {
		return filepath.WalkDir(p.DataDirectory, func(path string, _ fs.DirEntry, err error) error {
			isEligible := filepath.Base(filepath.Dir(path)) == "records" || strings.HasSuffix(path, ".metadata") || filepath.Base(path) == "radius"
			if err != nil || !isEligible || random.Float64() >= corruptFileShare {
				return err
			}
			return corruptFile(path, random)
		})
	})
}

// damageDisk first preserves the directory for the sampler, so that copies that
// the fault destroys are not blamed on the mesh.
func (h *Harness) damageDisk(p *Process, damage func() error) {
	h.RunStep("change the disk of "+p.Name(), func(context.Context) error {
		lostDirectory := h.getPath(filepath.Join("lost", fmt.Sprintf("%s-%d", p.Name(), len(p.lostDirectories))))
		if err := linkTree(p.DataDirectory, lostDirectory); err != nil {
			return err
		}
		h.sampleMutex.Lock()
		defer h.sampleMutex.Unlock()
		h.updateProcess(func() { p.lostDirectories = append(p.lostDirectories, lostDirectory) })
		return damage()
	})
}

// corruptFile writes a new file, because snapshots share the old one.
func corruptFile(path string, random *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	if offset := random.IntN(len(data)); random.IntN(2) == 0 {
		data[offset] ^= 1
	} else {
		data = data[:offset]
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// linkTree copies a data directory with hard links, since its files are immutable.
func linkTree(source, destination string) error {
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return disks.IgnoreNotExist(err)
		}
		target := filepath.Join(destination, strings.TrimPrefix(path, source))
		if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		return disks.IgnoreNotExist(os.Link(path, target))
	})
}
