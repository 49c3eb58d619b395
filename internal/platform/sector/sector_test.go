package sector

import (
	"bytes"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A flakyFile fails some reads of its second page.
type flakyFile struct {
	vfs.File
	failures int
}

func (f *flakyFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.failures > 0 && offset < 2*pageBytes && offset+int64(len(p)) > pageBytes {
		f.failures--
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestOnlyAPageThatFailsAgainIsZeroed(t *testing.T) {
	for _, failures := range []int{1, 1000} {
		want := bytes.Repeat([]byte{7}, 3*pageBytes+5)
		got, err := io.ReadAll(&zeroingFile{File: &flakyFile{vfs.NewMemFile(bytes.Clone(want)), failures}})
		if failures > 1 {
			clear(want[pageBytes : 2*pageBytes])
		}
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("with %d failures, %d of %d bytes are zero: %v", failures, bytes.Count(got, []byte{0}), len(got), err)
		}
	}
}
