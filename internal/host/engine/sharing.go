package engine

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/host/sharing"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// This file drives package sharing: each replica runs its share of the group's entries, and tells the others the outcomes.

const (
	// Outcomes are told when a batch of entries has been run, or else once there are tellBytes, or after tellAfter.
	tellBytes = 128 << 10
	tellAfter = 10 * time.Millisecond
)

// shares is what an engine knows of who runs what.
type shares struct {
	toldAt atomic.Int64 // when it last told of runs

	// The engine's lock guards these.
	rota   *sharing.Rota
	rounds sharing.Rounds
	hosts  []*peers.Member // as the rota has them
}

// deal returns the replicas that are to run the group's next entry sooner than this one. The lock is held.
func (e *Engine) deal(t *schedule.Task) sharing.Set {
	en, msg := t.Entry, t.Data.(*evm.Message)
	if msg == nil {
		return 0
	}
	return e.shares.rota.Deal(&en.Place, cmp.Or(en.GasClaim, msg.Gas))
}

// listReplicas gives the rota the group's hosts. The first is one that its zone asks first, since that has to keep up
// with the log anyway. Zones share the groups, and archive hosts are spares. The lock is held.
func (e *Engine) listReplicas() {
	group := e.env.Self.Group
	hosts := e.env.Network.Hosts(group)
	if slices.Equal(hosts, e.shares.hosts) {
		return
	}
	e.shares.hosts = hosts
	var ordinary, archives []string
	var zoneStarts []int
	var zone string
	for _, m := range slices.SortedStableFunc(slices.Values(hosts), func(a, b *peers.Member) int { return cmp.Compare(a.Zone, b.Zone) }) {
		if m.Archive {
			archives = append(archives, m.Name)
			continue
		}
		if len(ordinary) == 0 || m.Zone != zone {
			zoneStarts, zone = append(zoneStarts, len(ordinary)), m.Zone
		}
		ordinary = append(ordinary, m.Name)
	}
	if len(ordinary) > 0 {
		first := zoneStarts[int(group)%len(zoneStarts)]
		ordinary = slices.Concat(ordinary[first:], ordinary[:first])
	}
	e.shares.rota.SetReplicas(ordinary, archives)
}

// takeOver takes the entries that other replicas have left for too long. The lock is held.
func (e *Engine) takeOver() {
	watermark := e.graph.Watermark()
	if e.shares.rounds.Next(time.Since(started), e.lightRuns.ended(e.heavyRuns.begun(watermark)), watermark) {
		e.shares.rota.Missed(e.graph.NextRound())
	}
}

// hear takes a protocol.Tell.
func (e *Engine) hear(from string, request *protocol.TellRequest) error {
	told, err := sharing.Unpack(request)
	if err != nil {
		e.env.Log.Error("a replica's outcomes can't be read", "replica", from, "error", err)
		return err
	}
	for chunk := range slices.Chunk(told, largestChunk) {
		e.change(func() {
			if p := chunk[0].Position; e.shares.rounds.IsRecent(p) {
				e.listReplicas()
				e.shares.rota.Heard(from, p)
			}
			for _, one := range chunk {
				e.graph.Tell(one)
			}
		})
	}
	return nil
}

// An outbox gathers the outcomes of this host's runs. It has a lock of its own.
type outbox struct {
	mu     sync.Mutex
	list   []byte
	packed []byte
	timer  *time.Timer // runs while the list is not empty
}

// tell takes a list of outcomes. isLast says that no more are to be expected soon.
func (e *Engine) tell(list []byte, isLast bool) {
	o := &e.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	switch o.list = append(o.list, list...); {
	case len(o.list) == 0:
	case isLast || len(o.list) >= tellBytes:
		e.sendOutbox()
	case o.timer == nil:
		o.timer = time.AfterFunc(tellAfter, func() { e.tell(nil, true) })
	}
}

// sendOutbox is called with the outbox's lock held.
func (e *Engine) sendOutbox() {
	o := &e.outbox
	request := sharing.Pack(&o.packed, o.list)
	for _, m := range e.env.Network.Hosts(e.env.Self.Group) {
		if m.Name != e.env.Self.Name {
			_ = protocol.Tell.Send(m.Peer, request) // a reply would wake both. The audit's calls show if the connection is dead
		}
	}
	e.shares.toldAt.Store(int64(time.Since(started)))
	if o.timer != nil {
		o.timer.Stop()
	}
	if o.list, o.timer = o.list[:0], nil; cap(o.list) > 2*tellBytes {
		o.list, o.packed = nil, nil
	}
}

// hasReplicas reports whether this host's runs are of use to others.
func (e *Engine) hasReplicas() bool { return len(e.env.Network.Hosts(e.env.Self.Group)) > 1 }
