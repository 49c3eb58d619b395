package database

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFlippedBitInAnyByteIsSetRight(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk := vfs.NewMem()
	options := Options(disk, slog.New(slog.DiscardHandler), func(error) {})
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 16, MaxBlobReferenceDepth: 10}
	}
	db, err := pebble.Open("db", options)
	check(err)
	for i := range 8 {
		check(db.Set(fmt.Append(nil, i), bytes.Repeat([]byte{byte(i)}, 8*i), pebble.NoSync))
	}
	check(errors.Join(db.Flush(), db.Close()))
	names, err := disk.List("db")
	check(err)
	kinds := map[string]bool{}
	for _, name := range names {
		kind, file := path.Ext(name), "db/"+name
		if kind != ".sst" && kind != ".blob" && !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		kinds[kind] = true
		whole, err := readFile(disk, file)
		check(err)
		for at := range whole {
			check(rewrite(disk, file, func(data []byte) { data[at] ^= 1 << (at % 8) }))
			check(errors.Join(disk.RemoveAll("original"), disk.Link(file, "original"), Unflip(t.Context(), disk, "db")))
			if got, _ := readFile(disk, file); !bytes.Equal(got, whole) {
				t.Fatalf("byte %d of the %d in %s is not set right", at, len(whole), name)
			}
			if linked, _ := readFile(disk, "original"); bytes.Equal(linked, whole) {
				t.Fatalf("a link to %s has changed too", name)
			}
		}
	}
	if check(Verify(t.Context(), disk, "db")); len(kinds) != 3 {
		t.Errorf("the database has only %v", names)
	}
}
