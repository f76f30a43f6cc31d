package replication

import (
	"errors"
	"syscall"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// rereadInterval is the time between the reads of a record that is withdrawn as unreadable.
const rereadInterval = 30 * time.Second

// isResourceError reports whether err concerns the process, and says nothing about the file.
func isResourceError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) || errors.Is(err, store.ErrClosed)
}

// withdrawUnreadable withdraws a stored record until a read succeeds, so that the peers do not count this copy.
func (a *Archive) withdrawUnreadable(id content.ID) {
	restore := a.WithdrawRecords(id)
	var reread func()
	reread = func() {
		if _, err := a.Get(id); err == nil || !a.Has(id) || errors.Is(err, store.ErrClosed) {
			restore()
		} else {
			time.AfterFunc(rereadInterval, reread)
		}
	}
	time.AfterFunc(rereadInterval, reread)
}

// RecoverUnreadable indexes and announces the records whose files have become readable again. Call it periodically.
func (a *Archive) RecoverUnreadable() { a.changes.addChanges(a.RereadFiles(time.Now())...) }
