package engine

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestPagesOfSlotsGetOnlyTheirShareOfAHost(t *testing.T) {
	var budget pageBudget
	var now, spent time.Duration
	for now < time.Minute {
		read := func() { now, spent = now+time.Millisecond, spent+time.Millisecond }
		if !budget.spend(func() time.Duration { return now }, read) {
			now += time.Millisecond / 10
		}
	}
	if share := time.Minute / pageShare; spent < share || spent > share+2*pageBurst {
		t.Errorf("a flood got %v of a minute", spent)
	}
}

func TestAPageOfSlotsIsReadWhileResultsAreStored(t *testing.T) {
	s, err := store.Open(vfs.NewMem(), "state", store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	e := &Engine{store: s, graph: schedule.New(0, 0)}

	changes := make([]entry.Change, 2000) // so that the walk takes many milliseconds
	for p, round := entry.Position(1), 0; round < 10; round++ {
		for range maxUnstored {
			e.graph.Add(&entry.Entry{Place: entry.Place{Position: p}}, nil)
			e.graph.Finish(e.graph.Task(p), &entry.Outcome{Changes: changes})
			p++
		}
		var reader sync.WaitGroup
		reader.Go(func() { _, _ = e.readSlots(&protocol.SlotsRequest{Address: [20]byte{1}, Limit: 1}) }) // it must not panic
		time.Sleep(2 * time.Millisecond)
		e.mu.Lock()
		tasks, _ := e.graph.Prefix()
		e.graph.Stored(len(tasks))
		e.mu.Unlock()
		reader.Wait()
	}
}
