package catalog_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
)

// replay pages through group 0's records as a host does, which tries again after a failure. It returns where it got to.
func replay(t *testing.T, c *catalog.Catalog, tries int) (reached entry.Position) {
	for failures := 0; failures < tries && reached < c.End().Last; {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		records, through, err := c.Share(ctx, 0, reached)
		if cancel(); err != nil {
			failures++
			continue
		}
		for reached < through {
			if reached++; small.record(reached).Entry.Groups[0] != 0 {
				continue
			}
			if len(records) == 0 || records[0].Entry.Position != reached {
				t.Fatalf("a page through position %d lacks position %d", through, reached)
			}
			records = records[1:]
		}
	}
	return reached
}

// Relays and hosts keep only what follows the intact segments, so a reader must get to the very end of those.
func TestPagesReachTheLastPositionBeforeADamagedSegment(t *testing.T) {
	for name, at := range map[string]func(segment.Ref) int64{
		"in a record":   func(segment.Ref) int64 { return 100 },
		"in the footer": func(r segment.Ref) int64 { return r.Bytes - 20 },
	} {
		t.Run(name, func(t *testing.T) {
			store := newStore(t)
			good, bad := small.seal(t, open(t, store), 1, 10), small.seal(t, open(t, store), 11, 20)
			flip(t, store, bad, at(bad))
			c := open(t, store)
			if reached := replay(t, c, 3); reached < good.Last || c.Intact() != good {
				t.Errorf("the replay ends at position %d, though the store is intact up to %d", reached, c.Intact().Last)
			}
			if _, err := c.Events(t.Context(), &protocol.LogsRequest{First: good.Last, Last: bad.Last}); err != nil {
				t.Errorf("the events just before the damage give %v", err)
			}
		})
	}
}

// slow is a store that takes a while over each read.
type slow struct{ objects.Store }

func (s slow) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	time.Sleep(1500 * time.Millisecond)
	return s.Store.Read(ctx, name, offset, bytes)
}

func TestEachPageOfAReplayArrivesInTimeFromASlowStore(t *testing.T) {
	store, builder := newStore(t), segment.NewBuilder()
	for number := uint64(1); number <= 30; number++ {
		block := small.block(number)
		var records []*segment.Record
		for p := block.First; p <= block.Last; p++ {
			r := small.record(p)
			if records = append(records, r); r.Entry.Groups[0] == 0 {
				r.Output = make([]byte, 128<<10) // each is then in a page of its own, as in a network of many groups
			}
		}
		builder.Add(block, records, nil)
	}
	ref, data := builder.Finish()
	must(t, open(t, store).Put(t.Context(), ref, data))
	_, err := open(t, store).Record(t.Context(), 1) // the decoder must not be made under the fake clock
	must(t, err)
	synctest.Test(t, func(t *testing.T) {
		if reached := replay(t, open(t, slow{store}), 1); reached != ref.Last {
			t.Errorf("the page after position %d came too late", reached)
		}
		time.Sleep(time.Hour) // reads outlive those who have given them up
	})
}
