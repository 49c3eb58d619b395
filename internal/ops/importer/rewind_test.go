package importer_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/importer"
)

// An import's keys have neither a result nor records of their owners.
func TestAnImportedStoreIsRewoundToWhatItWas(t *testing.T) {
	file := &cluster.File{Groups: 1}
	folder := genesis.In(vfs.Default, t.TempDir(), file)
	text := fmt.Sprintf(`{"alloc":{"%x":{"balance":"0x1","code":"0x00","storage":{"%x":"%x","%x":"%x"}}}}`, large[:], word(1), word(7), word(2), word(7))
	file.Import = must(importer.Import(t.Context(), strings.NewReader(text), folder, importer.Options{RunBytes: 16 << 20})).Hash
	folder.Hash = file.Import

	changes := []struct{ slot, before, after int }{{3, 0, 5}, {1, 7, 0}, {2, 7, 8}, {1, 0, 9}, {2, 8, 0}, {3, 5, 0}}
	storeUpTo := func(last int) vfs.FS {
		disk := vfs.NewMem()
		s := must(store.Open(disk, "state", store.Options{}))
		check(s.Begin(t.Context(), file, 0, folder))
		for i, c := range changes[:last] {
			o := &entry.Outcome{Position: entry.Position(i + 1), Verdict: entry.Committed}
			o.Changes = []entry.Change{{Key: entry.Key{Address: large, Slot: word(c.slot)}, Before: word(c.before), After: word(c.after)}}
			check(s.Apply([]protocol.Result{{Record: protocol.Record{Position: o.Position}, Outcome: o, Payer: uint16(2 + i)}}, o.Position))
		}
		check(s.Close())
		return disk
	}
	describe := func(disk vfs.FS) []any {
		s := must(store.Open(disk, "state", store.Options{}))
		defer s.Close()
		end, _ := s.Position()
		return []any{end, must(s.Tally(end)), *must(s.Scan(&protocol.ScanRequest{At: end, Owners: true})), *must(s.Scan(&protocol.ScanRequest{}))}
	}
	for to := range changes {
		rewound := storeUpTo(len(changes))
		check(store.Rewind(rewound, "state", 0, entry.Position(to)))
		if got, want := describe(rewound), describe(storeUpTo(to)); !reflect.DeepEqual(got, want) {
			t.Errorf("rewound to %d, it has\n%+v, and not\n%+v", to, got, want)
		}
	}
}
