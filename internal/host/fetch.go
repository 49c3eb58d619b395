package host

import (
	"maps"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

const fetchAtOnce = 64

// A fetcher gets other groups' entries for recomputation. It has one request open at
// most: when the whole network is slow, every host wants many, and the relays must survive that.
type fetcher struct {
	wake signal

	mu      sync.Mutex
	wanted  map[entry.Position]*want
	entries map[entry.Position]*fetched // one usually brings along the next that is wanted
}

// A want is why an entry is to be fetched.
type want struct {
	needs     []schedule.Need
	recompute bool // a caller has asked for its outcome
}

type fetched struct {
	*entry.Entry
	note *entry.Settlement
}

func (f *fetcher) forget() {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.entries)
}

// fetch has the entry at p used to meet the needs or, if there are none, recomputed. It does not block.
func (e *engine) fetch(p entry.Position, needs ...schedule.Need) {
	f := &e.fetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	if en := f.entries[p]; en != nil {
		e.use(en, &want{needs, needs == nil})
		return
	}
	w := f.wanted[p]
	if w == nil {
		w = &want{}
		f.wanted[p] = w
	}
	w.needs, w.recompute = append(w.needs, needs...), w.recompute || needs == nil
	f.wake.raise()
}

func (e *engine) use(en *fetched, w *want) {
	if w.recompute {
		go e.recompute(en)
		return
	}
	for _, need := range w.needs {
		go e.rescue(need, en)
	}
}

func (e *engine) fetchEntries() error {
	for f := &e.fetcher; ; {
		select {
		case <-f.wake:
		case <-e.ctx.Done():
			return e.ctx.Err()
		}
		f.mu.Lock()
		positions := slices.Sorted(maps.Keys(f.wanted))
		f.mu.Unlock()
		for some := range slices.Chunk(positions, fetchAtOnce) {
			if e.askRelays(some) == nil {
				continue
			}
			for _, p := range some { // one that cannot be had must not keep the others
				if err := e.askRelays([]entry.Position{p}); err != nil && e.ctx.Err() == nil {
					e.env.Log.Warn("an input can be neither asked for nor recomputed", "position", p, "err", err)
					time.AfterFunc(maxWait, f.wake.raise)
					wait.For(e.ctx, peers.Patience)
				}
			}
		}
	}
}

func (e *engine) askRelays(positions []entry.Position) error {
	request := &protocol.EntriesRequest{Positions: positions, Sources: true}
	reply, err := peers.Ask(e.ctx, e.env.Network.Relays(), protocol.Entries, request, 4*peers.Patience)
	if err != nil {
		return err
	}
	notes := map[entry.Position]*entry.Settlement{}
	for i := range reply.Settled {
		notes[reply.Settled[i].Position] = &reply.Settled[i]
	}
	f := &e.fetcher
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, en := range reply.Entries {
		f.entries[en.Position] = &fetched{en, notes[en.Position]}
		if w := f.wanted[en.Position]; w != nil {
			delete(f.wanted, en.Position)
			e.use(f.entries[en.Position], w)
		}
	}
	return nil
}
