package database

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/compat"
)

// flushBlob writes one value to a blob file, on a disk that fails the operations for which fails is true.
func flushBlob(t *testing.T, fails func(errorfs.Op) bool) {
	options := quietOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasSuffix(op.Path, ".blob") && fails(op) {
			return syscall.EFBIG
		}
		return nil
	})))
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 100}
	}
	db, err := Open("db", compat.Store, options)
	noError(t, err)
	noError(t, errors.Join(db.Set([]byte("a"), make([]byte, 1000), pebble.NoSync), db.Flush()))
	if value := get(db, "a"); len(value) != 1000 {
		t.Errorf("the value has %d bytes", len(value))
	}
	noError(t, db.Close())
}

// The blob file is so small that its only write is its last.
func TestAFailedLastWriteOfABlobFileIsTriedAgain(t *testing.T) {
	var failed atomic.Bool
	flushBlob(t, func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWrite && !failed.Swap(true) })
}

func TestABlobFileThatCanNotBeFinishedEndsTheProcessWithTheCause(t *testing.T) {
	const variable = "WEFT_TEST_FAILING_OPERATION"
	if kind, err := strconv.Atoi(os.Getenv(variable)); err == nil {
		flushBlob(t, func(op errorfs.Op) bool { return op.Kind == errorfs.OpKind(kind) })
		return
	}
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+strconv.Itoa(int(kind)))
		output, _ := child.CombinedOutput()
		if said := string(output); child.ProcessState.ExitCode() != 1 || !strings.Contains(said, ".blob: file too large") || strings.Contains(said, "panic") {
			t.Errorf("it ended with %v:\n%s", child.ProcessState, said)
		}
	}
}

// A blobWriter knows the last write by these bytes.
func TestABlobFileEndsWithItsMagic(t *testing.T) {
	disk := newSample(t)
	data, err := readFile(disk, sampleFiles(t, disk, ".blob")[0])
	if err != nil || !strings.HasSuffix(string(data), blobMagic) {
		t.Errorf("it ends with %q: %v", data[max(0, len(data)-8):], err)
	}
}
