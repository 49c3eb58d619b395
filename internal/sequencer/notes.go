package sequencer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/node"
)

// notesFile is in the sequencer's own folder.
const notesFile = "continuity"

// notes are what a sequencer must know after a restart, and its Raft log can't say.
type notes struct {
	// MayFound is the founding token, from when it is used up until the log has a name.
	MayFound bool
	// Committed is a record that a survey heard to be committed, and that the Raft log did not reach then.
	Committed uint64
	// CommitsHeard is the same from before the sequencer knew which log is its own.
	CommitsHeard *commits `json:",omitempty"`
	Loss         *loss
	// StoodAt is the last time of a block that was seen to stand still, because it was ahead of the clocks.
	StoodAt uint64
	// Keepers are the sorted names of the nodes that keep data and have followed the log. The list is never changed in place.
	Keepers *[]string `json:",omitempty"`
}

// A loss is the proof of a batch that the log lacks. No leader takes calls until its log has that batch.
type loss struct {
	Proof   protocol.Proof
	Witness string
	Members []uint64 // the log's sequencers at the time, if this one had caught up
}

// A notebook keeps the notes, and has them saved in the background, so that no disk holds up the loop.
type notebook struct {
	changed chan struct{}

	mu sync.Mutex
	notes
}

// open also uses up the sequencer's founding token, which matters only if its disk has no log.
func (b *notebook) open(env *node.Env, empty bool) error {
	b.changed = make(chan struct{}, 1)
	if err := env.LoadNote(notesFile, &b.notes); err != nil {
		return err
	}
	token := cluster.FoundingToken(env.Home, env.Self.Name)
	content, err := os.ReadFile(token)
	hasToken := !errors.Is(err, fs.ErrNotExist)
	roster, _ := env.Roster()
	founding := hasToken && empty && roster.Log == 0 && env.TakesToken(content)
	if b.Keepers == nil || founding { // an earlier start may have lacked the token
		b.change(func(n *notes) { n.Keepers = presumedKeepers(env, founding || n.MayFound) })
	}
	if !hasToken {
		return nil
	}
	if founding {
		b.MayFound = true
		if err := env.SaveNote(notesFile, b.notes); err != nil {
			return err
		}
	}
	if err := durable.Remove(token); err != nil {
		return fmt.Errorf("the token that lets this sequencer found a log must be used up, so its folder must be writable: %w", err)
	}
	return nil
}

func (b *notebook) read() notes {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.notes
}

func (b *notebook) change(f func(*notes)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	before := b.notes
	if f(&b.notes); b.notes != before {
		select {
		case b.changed <- struct{}{}:
		default:
		}
	}
}

func (s *sequencer) saveNotes() error {
	for {
		select {
		case <-s.notes.changed:
		case <-s.ctx.Done():
			if len(s.notes.changed) == 0 {
				return nil
			}
			continue
		}
		if err := s.env.SaveNote(notesFile, s.notes.read()); err != nil {
			return fmt.Errorf("note how far the log went: %w", err)
		}
	}
}
