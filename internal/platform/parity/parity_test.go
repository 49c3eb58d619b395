package parity_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/parity"
	"weft.dev/weft/internal/platform/sector/sectortest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// protected returns a folder of about 4 MB, what its files hold, and its parity file, which lies in the folder "inner" there.
func protected(t *testing.T) (dir string, files map[string][]byte, made []byte) {
	dir, files = t.TempDir(), map[string][]byte{}
	random := rand.NewChaCha8([32]byte{})
	for i, size := range []int{0, 17, 3_000_000, 200_000, 800_001} {
		name := fmt.Sprint(i)
		files[name] = make([]byte, size)
		_, _ = random.Read(files[name]) // it never fails
		must(t, os.WriteFile(filepath.Join(dir, name), files[name], 0o600))
	}
	must(t, os.Mkdir(dir+"/inner", 0o700))
	var written, spare bytes.Buffer
	must(t, parity.Write(t.Context(), vfs.Default, dir, &written, &spare))
	must(t, os.WriteFile(dir+"/inner/parity"+parity.SpareSuffix, spare.Bytes(), 0o600))
	must(t, os.WriteFile(dir+"/inner/parity", written.Bytes(), 0o600))
	return dir, files, written.Bytes()
}

func invert(t *testing.T, path string, from, to int) {
	data, err := os.ReadFile(path)
	must(t, err)
	for i := from; i < to; i++ {
		data[i] ^= 0xff
	}
	must(t, os.WriteFile(path, data, 0o600))
}

func TestDamageIsMendedOrRefused(t *testing.T) {
	for _, damage := range []string{"none", "a byte", "6% in a row", "a lost file", "a short file", "bad sectors", "the parity too", "the index too", "no spare index", "too much"} {
		t.Run(damage, func(t *testing.T) {
			dir, files, made := protected(t)
			disk := vfs.Default
			switch damage {
			case "a byte":
				invert(t, dir+"/1", 3, 4)
			case "6% in a row":
				invert(t, dir+"/2", 1_000_001, 1_240_001)
			case "a lost file":
				must(t, os.Remove(dir+"/0"))
				must(t, os.Remove(dir+"/3"))
			case "a short file":
				must(t, os.Truncate(dir+"/4", 700_000))
			case "bad sectors":
				disk = sectortest.Spoil(t, disk, dir+"/1")
			case "the parity too":
				invert(t, dir+"/1", 3, 4)
				invert(t, dir+"/inner/parity", 3, 4)
			case "the index too":
				invert(t, dir+"/1", 3, 4)
				invert(t, dir+"/inner/parity", len(made)-100, len(made)-99)
			case "no spare index":
				invert(t, dir+"/1", 3, 4)
				must(t, os.Remove(dir+"/inner/parity"+parity.SpareSuffix))
			case "too much":
				invert(t, dir+"/2", 0, 300_000)
			}
			f, err := parity.Open(disk, dir+"/inner/parity")
			must(t, err)
			defer f.Close()
			mended := t.TempDir()
			if err := f.Mend(t.Context(), dir, vfs.Default, mended); (err != nil) != (damage == "too much") {
				t.Fatalf("got %v", err)
			} else if err != nil {
				return
			}
			for name, want := range files {
				if got, err := os.ReadFile(filepath.Join(mended, name)); err != nil || !bytes.Equal(got, want) {
					t.Errorf("file %s differs: %v", name, err)
				}
			}
		})
	}
}

func TestAParityFileThatIsDamagedOrStaleFailsItsCheck(t *testing.T) {
	dir, _, made := protected(t)
	check := func() error {
		f, err := parity.Open(vfs.Default, dir+"/inner/parity")
		if err != nil {
			return err
		}
		defer f.Close()
		return f.Check(dir)
	}
	for _, at := range []int{0, len(made) / 2, len(made) - 100, len(made) - 8, len(made) - 1} {
		must(t, check())
		if invert(t, dir+"/inner/parity", at, at+1); check() == nil {
			t.Errorf("damage at byte %d of %d has passed", at, len(made))
		}
		invert(t, dir+"/inner/parity", at, at+1)
	}
	if invert(t, dir+"/inner/parity"+parity.SpareSuffix, 0, 1); check() == nil {
		t.Error("damage to the spare index has passed")
	}
	invert(t, dir+"/inner/parity"+parity.SpareSuffix, 0, 1)
	if must(t, os.WriteFile(dir+"/new", nil, 0o600)); check() == nil {
		t.Error("a new file has passed")
	}
}

// Backups hold such files, so neither this package nor a new version of the library may change them.
func TestTheFormatStays(t *testing.T) {
	_, _, made := protected(t)
	if got := fmt.Sprintf("%x", sha256.Sum256(made)); got != "536808597693c42b5b123bf9187e23c6d61b9b3ed05e514dcf2c13a842f9a826" {
		t.Errorf("the parity file has the hash %s", got)
	}
}
