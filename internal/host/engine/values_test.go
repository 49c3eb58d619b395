package engine

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestKeysOnASlowDiskAreReadSideBySideAndEachOnce(t *testing.T) {
	reads := make([]int, 1+2*diskReadsAtOnce)
	var meeting sync.WaitGroup
	meeting.Add(diskReadsAtOnce)
	errLast := errors.New("the last key is unreadable")
	err := readEach(len(reads), func(i int) error {
		switch reads[i]++; {
		case i == 0:
			time.Sleep(2 * diskLag)
		case i <= diskReadsAtOnce: // one after another, these would never end
			meeting.Done()
			meeting.Wait()
		case i == len(reads)-1:
			return errLast
		}
		return nil
	})
	if !errors.Is(err, errLast) || slices.Min(reads) != 1 || slices.Max(reads) != 1 {
		t.Errorf("the keys were read %v times, and the error is %v", reads, err)
	}
}
