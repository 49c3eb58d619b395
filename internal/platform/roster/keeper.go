// Package roster keeps a running node's list of nodes up to date, and decides by that list whom the node answers.
//
// The list comes from the log. Sequencers read it there, and all other nodes watch it at a relay. A node that has no log yet
// first polls the sequencers (join.go). One that keeps data trusts its list only while it has a lease (lease.go).
package roster

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// A Node is what a Keeper needs of its node.
type Node struct {
	Self    cluster.Node
	Cluster *cluster.File
	Server  *rpc.Server
	Network *peers.Network
	Log     *slog.Logger
	Folder  ownership.Folder
	Home    ownership.Home

	NotReady func() string
	// Trouble is set while all sources refuse the node.
	Trouble *atomic.Pointer[error]
	// RelayHearsLeader reports whether one of the node's relays is known to be in touch with the leader.
	RelayHearsLeader func() bool
}

// A Keeper holds the newest roster that a node has heard of. A running node sets Node, and then calls Begin, Serve and Watch.
// A tool that opens a stopped node's folder calls only Assume.
//
// Invariants:
//   - The log's name is set once, and is on the disk before Current shows it.
//   - The versions of the list and of its quarantines never fall, nor does the oldest valid operator.
//   - The node's server admits, and its network dials, the nodes of the current list.
type Keeper struct {
	Node

	mu      wait.Mutex
	current protocol.Roster
	changed chan struct{} // closed, and replaced, at each change
	stop    context.CancelCauseFunc
	heard   bool // another node has answered since the start
	label   labelSaver
	lease   lease
}

// Assume has Current give a roster.
func (k *Keeper) Assume(r protocol.Roster) { k.current = r }

// Begin takes the roster of the node's folder, and the log that its data stems from. That may be known though the label is lost.
// It calls stop when the node's role must end.
func (k *Keeper) Begin(r protocol.Roster, log uint64, stop context.CancelCauseFunc) {
	k.Home.NoteLog(r.Log)
	k.follow(log)
	k.mu.Lock() // a call from before a quarantine may yet learn a roster
	defer k.mu.Unlock()
	k.stop, k.current.Version = stop, k.Cluster.Version
	k.current.Quarantines = r.Quarantines
	k.useRoster(r)
}

// Stop ends the node's role with an error.
func (k *Keeper) Stop(why error) { k.stop(why) }

// StopWhenBegun is Stop for a caller that may run while the role starts again, after a quarantine. It may wait for the disk.
func (k *Keeper) StopWhenBegun(why error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.stop(why)
}

// Serve answers other nodes' questions, and keeps the label up to date until the context ends. It comes before the server takes calls.
// Unless learns is set, the node stays with the roster that it has.
func (k *Keeper) Serve(ctx context.Context, tasks *sync.WaitGroup, learns bool) {
	if learns && k.Self.Role != cluster.Sequencer {
		k.Network.FollowRoster(func(r *protocol.Roster) error { return k.learnOrStop(r, true) })
		tasks.Go(func() { k.Seek(ctx, func(r *protocol.Roster) { _ = k.learnOrStop(r, false) }) })
	}
	k.serve()
	tasks.Go(func() { k.keepLabel(ctx) })
}

// Watch asks other nodes for newer rosters and for leases, until the context ends.
func (k *Keeper) Watch(ctx context.Context, tasks *sync.WaitGroup) {
	tasks.Go(func() { k.watchRoster(ctx) })
	tasks.Go(func() { k.crossCheckRoster(ctx) })
	tasks.Go(func() { k.shareLease(ctx) })
}

// TrustsSenders reports whether a role takes a gateway's word for a transaction's sender. The leader
// does too, but it has applied the whole log, and so knows the roster, before it takes a call.
func TrustsSenders(role cluster.Role) bool { return role == cluster.Gateway || role == cluster.Lane }
