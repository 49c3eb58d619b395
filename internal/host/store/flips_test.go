package store_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// answers asks a store all that a host would, and leaves out what fails.
func answers(s *store.Store, m *model) map[string]any {
	all := map[string]any{}
	ask := func(question ...any) func(any, error) {
		return func(answer any, err error) {
			if err == nil {
				all[fmt.Sprint(question...)] = answer
			}
		}
	}
	end, _ := s.Position()
	ask("end")(end, nil)
	for at := entry.Position(0); at <= m.through; at += 7 {
		ask("tally", at)(s.Tally(at))
		ask("result", at)(s.Result(at))
		ask("scan", at)(s.Scan(&protocol.ScanRequest{At: at}))
		ask("logs", at)(s.Logs(&protocol.LogsRequest{First: at, Last: m.through, Filter: protocol.Filter{Addresses: []common.Address{{1}}}}, time.Hour))
		for key := range m.state(at) {
			ask("get", key, at)(s.Get(key, at))
		}
	}
	results, _, err := s.Results(0, 0, 1<<30)
	ask("results")(results, err)
	return all
}

// Only damage in a table may keep a store from opening, since one of those has its head.
func TestNoFlippedBitBecomesAnAnswer(t *testing.T) {
	t.Parallel()
	const stride = 23 // with 1 it takes minutes
	disk, m := vfs.NewMem(), &model{Rand: rand.New(rand.NewPCG(1, 0))}
	s := open(t, disk)
	for range 3 {
		must(t, s.Apply(m.grow(15), m.through))
		must(t, s.Sync())
	}
	want := answers(s, m)
	must(t, s.Close())
	names, err := disk.List("state")
	must(t, err)
	for _, name := range names {
		for at := int64(0); ; at += stride {
			damaged := vfs.NewMem()
			_, err := vfs.Clone(disk, damaged, "state", "state")
			must(t, err)
			if !flipBitAt(t, damaged, "state/"+name, at) {
				break
			}
			s, err := store.Open(damaged, "state", store.Options{CacheBytes: 2 << 20, Unfiltered: at%2 == 0})
			if err != nil {
				if !strings.HasSuffix(name, ".sst") {
					t.Errorf("with a flipped bit in byte %d of %s: %v", at, name, err)
				}
				continue
			}
			for question, answer := range answers(s, m) {
				if !reflect.DeepEqual(answer, want[question]) {
					t.Errorf("with a flipped bit in byte %d of %s, the answer to %q is wrong", at, name, question)
				}
			}
			_ = s.Close() // it may be broken
		}
	}
}

// flipBitAt reports whether the file has that byte.
func flipBitAt(t *testing.T, disk vfs.FS, path string, at int64) bool {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer file.Close()
	b := []byte{0}
	if _, err := file.ReadAt(b, at); err == io.EOF {
		return false
	}
	_, err = file.WriteAt([]byte{b[0] ^ 1<<(at%8)}, at)
	must(t, err)
	return true
}
