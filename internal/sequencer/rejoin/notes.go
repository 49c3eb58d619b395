package rejoin

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/sequencer/raftloop"
)

// NotesFile is in the sequencer's own folder.
const NotesFile = "continuity"

// Notes are what a sequencer must know after a restart, and its Raft log can't say.
type Notes struct {
	// MayFound is the founding token, from when it is used up until the log has a name.
	MayFound bool
	// Committed is a record that a survey heard to be committed, and that the Raft log did not reach then.
	Committed uint64
	// CommitsHeard is the same from before the sequencer knew which log is its own.
	CommitsHeard *commits `json:",omitempty"`
	Loss         *Loss
	// StoodAt is the last time of a block that was seen to stand still, because it was ahead of the clocks.
	StoodAt uint64
	// Keepers are the sorted names of the nodes that keep data and have followed the log. The list is never changed in place.
	Keepers *[]string `json:",omitempty"`
}

// A Loss is the proof of a batch that the log lacks. No leader takes calls until its log has that batch.
type Loss struct {
	Proof   protocol.Proof
	SeenBy  string   `json:"Witness"`
	Members []uint64 // the log's sequencers at the time, if this one had caught up
}

// A Notebook keeps the Notes, and has them saved in the background, so that no disk holds up the loop.
// Any goroutine may use it. Change asserts that Committed never goes back.
type Notebook struct {
	*raftloop.Loop
	changed chan struct{}

	mu    sync.Mutex
	notes Notes
}

// OpenNotebook also uses up the sequencer's founding token, which matters only if its disk has no log.
func OpenNotebook(loop *raftloop.Loop, empty bool) (*Notebook, error) {
	b := &Notebook{Loop: loop, changed: make(chan struct{}, 1)}
	return b, b.load(loop.Env, empty)
}

func (b *Notebook) load(env *node.Env, empty bool) error {
	if err := env.LoadNote(NotesFile, &b.notes); err != nil {
		return err
	}
	token := cluster.FoundingToken(env.Home, env.Self.Name)
	content, err := os.ReadFile(token)
	hasToken := !errors.Is(err, fs.ErrNotExist)
	roster, _ := env.Roster()
	founding := hasToken && empty && roster.Log == 0 && env.TakesToken(content)
	if b.notes.Keepers == nil || founding { // an earlier start may have lacked the token
		b.Change(func(n *Notes) { n.Keepers = presumedKeepers(env, founding || n.MayFound) })
	}
	if !hasToken {
		return nil
	}
	if founding {
		if err := checkNewGenesis(env.Cluster); err != nil {
			return err
		}
		b.notes.MayFound = true
		if err := env.SaveNote(NotesFile, b.notes); err != nil {
			return err
		}
	}
	if err := durable.Remove(token); err != nil {
		return fmt.Errorf("the token that lets this sequencer found a log must be used up, so its folder must be writable: %w", err)
	}
	return nil
}

// checkNewGenesis refuses what no new log may begin with. A network that has run keeps its genesis, so the cluster file's own checks can't do that.
func checkNewGenesis(file *cluster.File) error {
	for address, account := range file.Genesis {
		if len(account.Code) > 0 && evm.IsPrecompile(address) {
			return fmt.Errorf("the genesis has code at %s, where a precompile would hide it from contracts: leave that code out, and empty the folders of the nodes that have started", address)
		}
	}
	return nil
}

// Read returns a copy.
func (b *Notebook) Read() Notes {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.notes
}

// Change returns before the change is saved.
func (b *Notebook) Change(f func(*Notes)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	before := b.notes
	if f(&b.notes); b.notes.Committed < before.Committed {
		panic(fmt.Sprintf("record %d was known to be committed, and now only %d", before.Committed, b.notes.Committed))
	}
	if b.notes != before {
		select {
		case b.changed <- struct{}{}:
		default:
		}
	}
}

// Save writes each change to the disk, until the sequencer stops.
func (b *Notebook) Save() error {
	for {
		select {
		case <-b.changed:
		case <-b.Ctx.Done():
			if len(b.changed) == 0 {
				return nil
			}
			continue
		}
		if err := b.Env.SaveNote(NotesFile, b.Read()); err != nil {
			return fmt.Errorf("note how far the log went: %w", err)
		}
	}
}

func (l *Loss) String() string {
	return fmt.Sprintf("the sequencers have lost saved transactions, and to go on would contradict them: %s has seen batch %d, up to position %d, "+
		"which their log lacks. Put back newer disks, or go on under a new name with \"weft recover\"; see \"When the log has gone back\" in docs/nodes.md",
		l.SeenBy, l.Proof.Seq, l.Proof.Position)
}

// WentBack tells the operator why a sequencer has a second log.
const WentBack = "this sequencer's disk went back to before others were added, and it began a log of its own"

// CheckOutvoted fails if this sequencer's log has lost records while the true one went on with more sequencers.
// It has then begun terms of its own, which could win their elections, so it must never take part again.
func (b *Notebook) CheckOutvoted() error {
	l := b.Read().Loss
	if l != nil && l.Members != nil && slices.ContainsFunc(b.Seeds(), func(id uint64) bool { return !slices.Contains(l.Members, id) }) {
		return fmt.Errorf("%w: %s, without batch %d, which %s has seen. Start it on an empty folder", entry.ErrFork, WentBack, l.Proof.Seq, l.SeenBy)
	}
	return nil
}

// commits has a committed record of each of some logs. It is never changed in place.
type commits map[uint64]uint64

func (c *commits) of(log uint64) uint64 {
	if c == nil {
		return 0
	}
	return (*c)[log]
}

// noteCommit keeps a commit in case its log proves to be the network's, by when the peer may have lost its disk.
func (b *Notebook) noteCommit(log, commit uint64) {
	b.Change(func(n *Notes) {
		if commit <= n.CommitsHeard.of(log) {
			return
		}
		heard := commits{}
		if n.CommitsHeard != nil {
			heard = maps.Clone(*n.CommitsHeard)
		}
		heard[log], n.CommitsHeard = commit, &heard
	})
}
