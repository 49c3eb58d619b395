package fault

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A backlog is applied once it has so many changes, or bytes.
const mostChanges, mostChangedBytes = 1024, 4 << 20

// A backlog has the writes and syncs that a disk's shadow has yet to get, in their order. It must be applied before any other use of the shadow.
//
// A sync of the shadow copies the whole file, so a log that is synced a hundred times a second would take much of a core.
// Only each file's last sync in a backlog is made, which leaves the shadow just as all of them would.
type backlog struct {
	mu      sync.Mutex
	changes []change
	bytes   int
}

// A change is a sync if it has no write.
type change struct {
	file  vfs.File
	write func(vfs.File, []byte) (int, error)
	data  []byte
}

func (b *backlog) add(c change) error {
	b.mu.Lock()
	b.changes, b.bytes = append(b.changes, c), b.bytes+len(c.data)
	isFull := len(b.changes) >= mostChanges || b.bytes >= mostChangedBytes
	b.mu.Unlock()
	if isFull {
		return b.apply()
	}
	return nil
}

func (b *backlog) apply() (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	lastSync := map[vfs.File]int{}
	for i, c := range b.changes {
		if c.write == nil {
			lastSync[c.file] = i
		}
	}
	for i, c := range b.changes {
		if c.write != nil {
			_, failure := c.write(c.file, c.data)
			err = errors.Join(err, failure)
		} else if lastSync[c.file] == i {
			err = errors.Join(err, c.file.Sync())
		}
	}
	b.changes, b.bytes = nil, 0
	return err
}
