// Package reserve keeps room on a host's disk, so that a group can always leave machines that have filled. There are three margins:
//
//   - Within the reserve (protocol.Disk.Reserve) the host works as usual, and says that it lacks room. If half of a group's
//     hosts do, gateways refuse new transactions that add to that group. Nothing that is saved is affected.
//   - Within the floor the store writes no more tables, and so stands still. What is left is for catalogs and snapshots.
//   - If other programs take that too, the host gives up its ballast, for the moment in which it opens its store or makes a snapshot.
//
// See journal/full-disks.md.
package reserve

import (
	"context"
	"sync"
	"sync/atomic"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/wait"
)

// The store is measured, and the ballast follows the catalog's size, once in so many looks.
const looksPerSize, looksPerBallast = 10, 60

// A Keeper watches one host's disk. It is safe for concurrent use.
type Keeper struct {
	env        *node.Env
	storeDir   string
	lacks      atomic.Bool
	storeBytes atomic.Uint64
	// lent counts the calls of MakeRoom that are not done. Meanwhile no ballast is taken.
	lent atomic.Int32
}

// New returns the keeper of a host whose store is in a folder.
func New(env *node.Env, storeDir string) *Keeper { return &Keeper{env: env, storeDir: storeDir} }

// LacksRoom reports whether the disk was within the reserve at the last look.
func (k *Keeper) LacksRoom() bool { return k.lacks.Load() }

// StoreBytes returns the size of the store's files, as of some seconds ago.
func (k *Keeper) StoreBytes() uint64 { return k.storeBytes.Load() }

// Run looks at the disk until the context ends. While that lacks room it asks whether the group's other hosts do, and tells the sequencers if half do.
// lackRoom has an element for each host that counts, this one included.
func (k *Keeper) Run(ctx context.Context, storeBytes func() uint64, lackRoom func(context.Context) []bool) {
	for look, more := 0, true; more; look, more = look+1, wait.For(ctx, wait.UntilBeat(protocol.TellFullEvery)) {
		if look%looksPerSize == 0 || k.StoreBytes() == 0 {
			k.storeBytes.Store(storeBytes())
		}
		disk := k.env.Disk()
		if k.judge(disk); k.LacksRoom() && isGroupFull(lackRoom(ctx)) {
			k.tellSequencers(ctx)
		}
		if look%looksPerBallast == 0 || k.LacksRoom() {
			k.takeBallast()
		}
	}
}

// judge asks for a quarter more than the reserve before it says that there is room again, since each compaction takes some and gives it back.
func (k *Keeper) judge(disk protocol.Disk) {
	reserve := disk.Reserve(k.StoreBytes())
	lacks := disk.Free < reserve || k.LacksRoom() && disk.Free < reserve*5/4
	if k.lacks.Swap(lacks) != lacks {
		k.env.Log.Warn("the room on the disk has changed", "withinReserve", lacks, "freeMiB", disk.Free>>20)
	}
}

// isGroupFull is for a host that lacks room itself. One full machine among three must not stop a group.
func isGroupFull(lackRoom []bool) bool {
	lacking := 0
	for _, lacks := range lackRoom {
		if lacks {
			lacking++
		}
	}
	return lacking > 0 && 2*lacking >= len(lackRoom)
}

// tellSequencers tells them all, so that a new leader knows at once.
func (k *Keeper) tellSequencers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, protocol.TellFullEvery)
	defer cancel()
	var calls sync.WaitGroup
	_, sequencers := k.env.Network.RelaysByRole()
	for _, m := range sequencers {
		calls.Go(func() { _, _ = protocol.TellFull.Call(ctx, m.Peer, &protocol.None{}) }) // it is said again at the next look
	}
	calls.Wait()
}
