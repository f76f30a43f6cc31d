package bridge

import (
	"context"
	"sync"
	"time"
)

// observable holds the latest value of a stage for other stages to watch. Its
// zero value is ready for concurrent use.
type observable[T any] struct {
	mutex   sync.Mutex
	value   T
	isSet   bool
	changed chan struct{}
}

func (o *observable[T]) setValue(value T) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.changed != nil {
		close(o.changed)
	}
	o.value, o.isSet, o.changed = value, true, nil
}

func (o *observable[T]) getValue() (value T, isSet bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.value, o.isSet
}

// watchChanges returns a channel that the next setValue closes. To miss no
// change, call it before getValue.
func (o *observable[T]) watchChanges() <-chan struct{} {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.changed == nil {
		o.changed = make(chan struct{})
	}
	return o.changed
}

// waitForValue returns the value once it is set, and a channel that its next
// change closes. It fails if ctx has ended.
func (o *observable[T]) waitForValue(ctx context.Context) (T, <-chan struct{}, error) {
	for {
		changed := o.watchChanges()
		if value, isSet := o.getValue(); isSet || ctx.Err() != nil {
			return value, changed, ctx.Err()
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// waitForChange returns when changed is closed, timeout has passed or ctx has ended.
func waitForChange(ctx context.Context, changed <-chan struct{}, timeout time.Duration) {
	select {
	case <-changed:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}
