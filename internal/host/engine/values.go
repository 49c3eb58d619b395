package engine

import (
	"cmp"
	"sync"
	"time"

	"weft.dev/weft/internal/platform/workers"
)

const (
	// A key takes up to cachedRead from the system's cache. A request that is diskLag behind that pace is probably waiting for a disk.
	cachedRead = 30 * time.Microsecond
	diskLag    = 200 * time.Microsecond
	// diskReadsAtOnce bounds the goroutines of one request.
	diskReadsAtOnce = 16
)

// readEach calls read for each of a request's keys. It begins in turn, which costs least, and goes on side by side if that is slow.
func readEach(keys int, read func(i int) error) error {
	began := time.Now()
	for i := range keys {
		if i > 0 && keys-i > 1 && time.Since(began) > time.Duration(i)*cachedRead+diskLag {
			return readSideBySide(i, keys, read)
		}
		if err := read(i); err != nil {
			return err
		}
	}
	return nil
}

func readSideBySide(first, end int, read func(i int) error) error {
	failures := make([]error, min(end-first, diskReadsAtOnce))
	var readers sync.WaitGroup
	readers.Add(len(failures))
	for reader := range failures {
		workers.Go(func() {
			defer readers.Done()
			for i := first + reader; i < end && failures[reader] == nil; i += len(failures) {
				failures[reader] = read(i)
			}
		})
	}
	readers.Wait()
	return cmp.Or(failures...)
}
