package logstore_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// questions returns some of each kind that an archive answers.
func questions(log *logtest.Log) (all []func(*logstore.View) (any, error)) {
	ask := func(question func(*logstore.View) (any, error)) { all = append(all, question) }
	for i, b := range log.Batches {
		for _, code := range b.Code {
			ask(func(v *logstore.View) (any, error) { got, _ := v.Code(crypto.Keccak256Hash(code)); return got, nil })
		}
		if i%50 == 0 {
			ask(func(v *logstore.View) (any, error) { return v.Block(b.Block, true, true) })
			ask(func(v *logstore.View) (any, error) { return v.Batches(b.Seq) })
		}
	}
	for i := 0; i < len(log.Entries); i += 97 {
		e := log.Entries[i]
		ask(func(v *logstore.View) (any, error) { return positions(v.Find(e.Hash)), nil })
		ask(func(v *logstore.View) (any, error) { return v.Sender(e.Sender, e.Position) })
		ask(func(v *logstore.View) (any, error) { return v.Sender(e.Sender, entry.Forever) })
		ask(func(v *logstore.View) (any, error) { return v.BlockOf(e.Position) })
		ask(func(v *logstore.View) (any, error) { return v.SettlementAt(e.Position), nil })
		ask(func(v *logstore.View) (any, error) {
			page, watermark, err := v.Follow(e.Groups[0], e.Position)
			return append(positions(page), watermark), err
		})
	}
	return all
}

// answers has nothing for a question that fails.
func answers(a *logstore.Archive, questions []func(*logstore.View) (any, error)) (all []string) {
	for _, question := range questions {
		var answer any
		var text []byte
		if a.Read(func(v *logstore.View) (err error) { answer, err = question(v); return err }) == nil {
			text, _ = json.Marshal(answer)
		}
		all = append(all, string(text))
	}
	return all
}

// A damaged archive stays in use, so it must fail where it does not know, also after it has tried to prune and to compact.
func TestADamagedArchiveGivesNoWrongAnswer(t *testing.T) {
	const retention = 8 * time.Second
	log, sound := logtest.New(file, 1), vfs.NewCrashableMem()
	a := open(t, sound, "a", retention)
	for range 4 {
		grow(t, log, a, 80)
		_, err := a.Flush(t.Context())
		must(t, err)
	}
	sample := sound.CrashClone(vfs.CrashCloneCfg{})
	before := questions(log)
	wantBefore := answers(a, before)
	grow(t, log, a, 100)
	after := questions(log)
	wantAfter := answers(a, after)

	names, err := sample.List("a")
	must(t, err)
	names = slices.DeleteFunc(names, func(name string) bool {
		return !slices.Contains([]string{".sst", ".blob", ".seg", ".idx"}, path.Ext(name))
	})
	slices.Sort(names)
	for seed := range uint64(len(names)) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), sample.CrashClone(vfs.CrashCloneCfg{})
		name := names[seed]
		f, err := disk.OpenReadWrite("a/"+name, vfs.WriteCategoryUnspecified)
		must(t, err)
		info, err := f.Stat()
		must(t, err)
		at, b := random.Int64N(info.Size()), []byte{0}
		if random.IntN(3) == 0 { // among its indexes
			at = info.Size() - 1 - at%700
		}
		_, err = f.ReadAt(b, at)
		must(t, err)
		_, err = f.WriteAt([]byte{b[0] ^ 1<<random.IntN(8)}, at)
		must(t, err)
		must(t, f.Close())

		damaged, err := logstore.Open(logstore.Options{
			FS: disk, Dir: "a", Retention: retention, Genesis: genesis.Listed(file), Log: slog.New(slog.DiscardHandler), Damaged: func(error) {},
		})
		if database.IsDamage(err) {
			continue
		}
		must(t, err)
		compare := func(questions []func(*logstore.View) (any, error), want []string) {
			for i, got := range answers(damaged, questions) {
				if got != "" && got != want[i] {
					t.Fatalf("with a flipped bit in byte %d of %s, answer %d is %.300s, not %.300s", at, name, i, got, want[i])
				}
			}
		}
		compare(before, wantBefore)
		must(t, damaged.Write(log.Batches[damaged.Head().Seq:]))
		for damaged.Due(math.MaxUint64) && damaged.Prune(nil) == nil {
		}
		_, err = damaged.Flush(t.Context())
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_ = damaged.DB().Compact(ctx, []byte{0}, []byte{0xff}, false) // it may fail
		cancel()
		if !damaged.Due(math.MaxUint64) { // else it still has what the other has pruned
			compare(after, wantAfter)
		}
		must(t, damaged.Close())
	}
}
