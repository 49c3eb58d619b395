// Package raftloop is how the parts of a sequencer reach the one goroutine that owns Raft, called the loop.
//
// The loop waits for no other node, and for no part but the writer and the applier. Whatever must wait runs on another
// goroutine, and hands its result back with Post, Offer or Call. Each part says which of its methods run on the loop.
package raftloop

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/consensus"
)

const (
	maxEvents = 4096
	// AbreastWithin is how many records a follower may be behind the commit, and still get a vote or the lead.
	AbreastWithin = 256
)

// ErrNotLeader sends the caller to another sequencer.
var ErrNotLeader = rpc.Errorf(rpc.NotLeader, "this sequencer does not lead")

// ErrBusy says that a queue of the sequencer is full.
var ErrBusy = errors.New("the sequencer is overloaded")

// A Loop is what the parts of one sequencer share.
type Loop struct {
	Env    *node.Env
	Ctx    context.Context // ends when the sequencer stops
	Events chan func()     // the loop runs these, in order
	Leads  atomic.Bool     // as of the last tick

	// Only the loop's goroutine may use these.
	Raft   *consensus.Node
	Status consensus.Status // as of when the loop last took Raft's output
}

// New returns a Loop whose Ctx and Raft are yet to be set.
func New(env *node.Env) *Loop { return &Loop{Env: env, Events: make(chan func(), maxEvents)} }

// Call runs f on the loop and waits for it.
func Call[T any](ctx context.Context, l *Loop, f func() (*T, error)) (*T, error) {
	return rpc.Wait(ctx, func(done func(*T, error)) { l.Post(func() { done(f()) }) })
}

// Post hands an event to the loop, waiting for room.
func (l *Loop) Post(event func()) { Put(l.Ctx, l.Events, event) }

// Offer hands an event to the loop if there is room. Half is kept for Post, so
// that the loop never waits for a worker that waits for the loop.
func (l *Loop) Offer(event func()) error {
	if len(l.Events) < maxEvents/2 {
		select {
		case l.Events <- event:
			return nil
		default:
		}
	}
	return ErrBusy
}

// Put drops the value if the context ends, and then every later one too: a receiver may miss the
// end of what was put, but never the middle. A select alone would choose at random each time.
func Put[T any](ctx context.Context, c chan<- T, value T) {
	if ctx.Err() != nil {
		return
	}
	select {
	case c <- value:
	case <-ctx.Done():
	}
}

// IDOf returns a sequencer's id in Raft. It outlasts the node's disk and address.
func IDOf(name string) uint64 { return xxhash.Sum64String(name)%consensus.MaxID + 1 }

var started = time.Now()

// Uptime is the clock on which a sequencer times its own work.
func Uptime() time.Duration { return time.Since(started) }

// Member returns the listed sequencer with an id, or nil.
func (l *Loop) Member(id uint64) *peers.Member {
	for _, m := range l.Env.Network.WithRole(cluster.Sequencer) {
		if IDOf(m.Name) == id {
			return m
		}
	}
	return nil
}

// NameOf names an id for the operator.
func (l *Loop) NameOf(id uint64) string {
	if m := l.Member(id); m != nil {
		return m.Name
	}
	return fmt.Sprintf("%x", id)
}

// Seeds returns the ids of the listed sequencers.
func (l *Loop) Seeds() (ids []uint64) {
	for _, m := range l.Env.Network.WithRole(cluster.Sequencer) {
		ids = append(ids, IDOf(m.Name))
	}
	return ids
}
