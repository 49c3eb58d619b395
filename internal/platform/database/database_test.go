package database

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCheckTablesFindsDamageAnywhere(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, options := t.TempDir(), Options(vfs.Default, slog.Default(), func(error) {})
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(dir, options)
	must(err)
	for i := range 3000 {
		must(db.Set(fmt.Append(nil, i), []byte("value"), pebble.NoSync))
	}
	must(db.Flush())
	must(db.Close())
	must(CheckTables(vfs.Default, dir))

	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	data, err := os.ReadFile(tables[0])
	must(err)
	for at := 0; at < len(data); at += 101 {
		data[at] ^= 1
		must(os.WriteFile(tables[0], data, 0o644))
		if data[at] ^= 1; CheckTables(vfs.Default, dir) == nil {
			t.Errorf("a flipped bit in byte %d of %d went unnoticed", at, len(data))
		}
	}
}
