package logstore_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// blobFiles returns the contents of an archive's blob files, by path, and the size of all its segments, tables and blob files.
func blobFiles(t *testing.T, disk vfs.FS) (blobs map[string][]byte, size int) {
	names, err := disk.List("a")
	must(t, err)
	blobs = map[string][]byte{}
	for _, name := range names {
		f, err := disk.Open("a/" + name)
		if errors.Is(err, fs.ErrNotExist) { // a compaction is under way
			continue
		}
		must(t, err)
		data, err := io.ReadAll(f)
		must(t, err)
		must(t, f.Close())
		if strings.HasSuffix(name, ".blob") {
			blobs["a/"+name] = data
		} else if !strings.HasSuffix(name, ".sst") && !strings.HasPrefix(name, "batches-") {
			continue
		}
		size += len(data)
	}
	return blobs, size
}

// Code outlives its era. Whatever befalls its file, the archive goes on, and frees the room of what it prunes (bug 316).
func TestDamagedCodeNeitherEndsTheProcessNorFillsTheDisk(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"none", "a flipped bit", "a damaged footer", "a missing file", "a bad sector"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { outliveCode(t, fault) })
		})
	}
}

func outliveCode(t *testing.T, fault string) {
	var unreadable string
	var sector int64
	var reported atomic.Bool
	disk, log, random := vfs.NewMem(), logtest.New(file, 1), rand.NewChaCha8([32]byte{})
	start := func() *logstore.Archive {
		a, err := logstore.Open(logstore.Options{
			Dir: "a", Retention: 4 * time.Second, Genesis: genesis.Listed(file), Log: slog.New(slog.DiscardHandler),
			Damaged: func(error) { reported.Store(true) },
			FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && op.Path == unreadable && op.Offset <= sector {
					return syscall.EIO
				}
				return nil
			})),
		})
		must(t, err)
		return a
	}
	a := start()
	var pieces [][]byte
	flushWithCode := func() {
		for range 10 {
			log.Grow(6)
		}
		piece := make([]byte, 200)
		_, _ = random.Read(piece)
		pieces = append(pieces, piece)
		last := log.Batches[len(log.Batches)-1]
		last.Code = append(last.Code, piece)
		must(t, a.Write(log.Batches[a.Head().Seq:]))
		for a.Due(math.MaxUint64) && a.Prune(nil) == nil {
		}
		_, err := a.Flush(t.Context())
		must(t, err)
		time.Sleep(time.Second)
	}
	for range 30 { // until the first code's era is gone
		flushWithCode()
		if pruned, _ := a.Pruned(); pruned > 20 {
			break
		}
	}
	must(t, a.Close())

	blobs, _ := blobFiles(t, disk)
	for path, data := range blobs {
		at := bytes.LastIndex(data, pieces[0][100:132]) // its batch has a copy too
		if at < 0 {
			continue
		}
		switch fault {
		case "a damaged footer":
			at = len(data) - 20
			fallthrough
		case "a flipped bit":
			f, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			must(t, err)
			_, err = f.WriteAt([]byte{data[at] ^ 1}, int64(at))
			must(t, err)
			must(t, f.Close())
		case "a missing file":
			must(t, disk.Remove(path))
		case "a bad sector":
			unreadable, sector = path, int64(at)
		}
	}

	a = start()
	defer a.Close()
	var peaks [3]int
	for i := range 100 * len(peaks) { // enough for a compaction to merge the code's files
		flushWithCode()
		_, size := blobFiles(t, disk)
		peaks[i/100] = max(peaks[i/100], size)
	}
	t.Logf("the most bytes in each third: %v", peaks)
	if peaks[2] > peaks[0]*3/2 {
		t.Errorf("the archive keeps growing: %v bytes", peaks)
	}
	for i, piece := range pieces {
		var got []byte
		err := a.Read(func(v *logstore.View) error { got, _ = v.Code(crypto.Keccak256Hash(piece)); return nil })
		if lost := i == 0 && fault != "none"; lost != (err != nil) || !lost && !bytes.Equal(got, piece) {
			t.Fatalf("code %d is %x, with the error %v", i, got, err)
		}
	}
	if fault == "none" && reported.Load() {
		t.Error("damage was reported")
	}
}
