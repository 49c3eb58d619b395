package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/host/runner"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// This file drives package runner: one replica runs the group's entries, and shares the results with the others.

// A poll says how long the runner may hold a request for results, and when the runner counts as failed.
type poll struct{ wait, timeout time.Duration }

var (
	busyPoll = poll{wait: 400 * time.Millisecond, timeout: 600 * time.Millisecond}
	// The runner of an idle group hears from its relay about once a second, and passes that on.
	idlePoll = poll{wait: 1150 * time.Millisecond, timeout: idlePatience}
)

// A runner keeps up if it has begun all the entries that the log had about keepingUp ago.
const keepingUp = 100 * time.Millisecond

// A rota outlasts the host's engines.
type rota struct {
	mu sync.Mutex
	*runner.Rota
}

func (r *rota) step(f func(r *runner.Rota, now time.Duration)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(r.Rota, time.Since(started))
}

// sharing is what an engine knows of its group's runner.
type sharing struct {
	following atomic.Bool                            // another replica is the runner
	source    atomic.Pointer[peers.Member]           // of the last results that were taken
	progress  atomic.Pointer[protocol.ProgressReply] // the source's
	offered   atomic.Uint64                          // the end of its last page
	taken     atomic.Uint64                          // the position up to which the graph has the source's word
	pace      runner.Pace                            // the engine's lock guards it
}

// chooseRunner returns nil if that is this host.
func (e *Engine) chooseRunner() *peers.Member {
	var name string
	var probes []string
	preferred := e.candidates()
	e.rota.step(func(r *runner.Rota, now time.Duration) { name, probes = r.Choose(now, preferred) })
	for _, name := range probes {
		go e.askRunner(e.ctx, name, &protocol.ConfirmedRequest{After: entry.Forever}, idlePoll.timeout)
	}
	m := e.env.Network.Member(name)
	following := name != e.env.Self.Name && m != nil
	if e.sharing.following.Swap(following) != following {
		e.env.Log.Debug("the group has another runner", "runner", name)
		e.change(func() {
			if e.graph.Defer(); !following {
				e.graph.RunThrough(entry.Forever)
			}
		})
	}
	if !following {
		return nil
	}
	return m
}

// candidates returns the group's replicas in the order in which they are to be the runner now. The usual runner is one
// that its zone asks first, since that has to keep up with the log anyway. Zones share the groups, and archive hosts come last.
func (e *Engine) candidates() []string {
	group := e.env.Self.Group
	hosts := slices.Clone(e.env.Network.Hosts(group))
	slices.SortStableFunc(hosts, func(a, b *peers.Member) int { return cmp.Compare(a.Zone, b.Zone) })
	var ordinary, archives []string
	var zoneStarts []int
	var zone string
	for _, m := range hosts {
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
	const stagger = 7 * time.Second // so that few groups change their runners at once
	return append(runner.InTurn(ordinary, time.Duration(time.Now().UnixNano())+time.Duration(group)*stagger), archives...)
}

// askRunner tells the rota how the request has ended. It returns nil after a failure.
func (e *Engine) askRunner(ctx context.Context, name string, request *protocol.ConfirmedRequest, timeout time.Duration) (reply *protocol.ConfirmedReply) {
	m := e.env.Network.Member(name)
	if m != nil {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		reply, _ = protocol.Confirmed.Call(ctx, m.Peer, request)
	}
	isStalled := reply != nil && isStalled(m)
	e.rota.step(func(r *runner.Rota, now time.Duration) {
		if reply == nil {
			r.Failed(now, name)
			return
		}
		if r.Served(name); reply.Lagging || isStalled {
			r.Lags(now, name)
		}
	})
	return reply
}

// isStalled reports whether a replica says that its disk or its relay has held it up for long.
func isStalled(m *peers.Member) bool {
	report, _ := m.Report()
	return report.Waited >= busyPoll.wait && m.State() == detector.Down
}

// takeResults takes the runner's next page, and returns how many entries were new. From a relay it gets the entries that
// the page has no matching results for, and all else that a host must know of the log. So the runner is believed in nothing.
func (e *Engine) takeResults(m *peers.Member, how poll) (got int, _ error) {
	s := &e.sharing
	after := entry.Position(max(s.taken.Load(), e.executed.Load()))
	page := e.askRunner(e.ctx, m.Name, &protocol.ConfirmedRequest{After: after, WaitMs: uint16(how.wait.Milliseconds()), Prompt: e.isAskedForWitnesses()}, how.timeout)
	if page == nil {
		return 0, e.ctx.Err()
	}
	s.source.Store(m)
	s.offered.Store(uint64(page.Through))
	s.progress.Store(&page.Progress)
	began := time.Now()
	placed := e.env.Network.Placement()
	told, err := runner.Unpack(page.Stretches, after, e.env.Self.Group, placed)
	if e.busy.receiving.Add(int64(time.Since(began))); err != nil {
		e.env.Log.Error("the runner's results can't be read", "runner", m.Name, "error", err)
		e.rota.step(func(r *runner.Rota, now time.Duration) { r.Distrust(now, m.Name) })
		return 0, nil
	}
	through := max(page.Through, 1)
	for asked := false; !asked || after < through; asked = true { // even of an idle log, the host must keep hearing
		e.awaitRoom()
		request := e.followRequest()
		request.Need, request.Through, request.Vouched = through, through, page.Reached
		request.Told, request.Placements = runner.Sums(told), len(placed.Placements())
		sent := time.Now()
		ctx, cancel := context.WithTimeout(e.ctx, maxWait)
		reply, err := peers.Ask(ctx, e.relays(), protocol.Follow, request, 4*BusyPatience)
		if cancel(); rpc.CodeOf(err) == rpc.Pruned {
			return 0, err
		} else if err != nil { // the runner may follow another side of a fork than the relays
			e.rota.step(func(r *runner.Rota, now time.Duration) { r.Lags(now, m.Name) })
			return 0, e.ctx.Err()
		}
		e.followRules(page.Rules)
		after = min(reply.Watermark, through)
		n, _ := slices.BinarySearchFunc(told, after+1, func(t schedule.Told, p entry.Position) int { return cmp.Compare(t.Position, p) })
		matched := runner.KeepMatched(told[:n], reply.Matched)
		got += len(matched) + e.receive(sent, reply, matched, after)
		told = told[n:]
		s.taken.Store(max(s.taken.Load(), uint64(after)))
	}
	if !e.heardEndWithin(staleAfter) { // the runner may be waiting for one entry, and the host still gives witnesses of all other keys
		_, err = e.takeEntries(false, false)
	}
	return got, err
}

// followRules is called before the graph gets an entry or a result that was made under these rules.
func (e *Engine) followRules(v compat.Version) {
	e.env.FollowRules(v)
	e.outbox.mu.Lock()
	defer e.outbox.mu.Unlock()
	e.outbox.rules = max(e.outbox.rules, v)
}

// An outbox has a lock of its own, which no run of an entry waits for.
type outbox struct {
	mu sync.Mutex
	*runner.Outbox
	rules compat.Version // no result is of later rules
	grown chan struct{}  // closed when there may be more to give; nil if nobody waits
}

func (o *outbox) forget() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.Forget(time.Since(started))
}

// share takes the tasks that have just been stored.
func (e *Engine) share(tasks []*schedule.Task, through entry.Position) {
	o, now, accepted := &e.outbox, time.Since(started), 0
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, t := range tasks {
		if t.IsAccepted() {
			accepted++
		} else {
			e.metrics.executed[t.Outcome.Verdict].Inc()
			o.Add(now, t.Position, t.Shared)
		}
	}
	e.metrics.accepted.Add(float64(accepted))
	if o.Advance(through); o.grown != nil {
		close(o.grown)
		o.grown = nil
	}
}

// confirmed answers protocol.Confirmed.
func (e *Engine) confirmed(ctx context.Context, request *protocol.ConfirmedRequest) (*protocol.ConfirmedReply, error) {
	if isProbe := request.After == entry.Forever; isProbe && e.env.NotReady() != "" { // a host that returns first runs its backlog
		return nil, NotReady(e.env)
	}
	if request.Prompt {
		e.follower.promptedAt.Store(int64(time.Since(started)))
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(request.WaitMs)*time.Millisecond, idlePoll.wait))
	defer cancel()
	for s, reply := &e.outbox, new(protocol.ConfirmedReply); ; {
		if e.sharing.following.Load() || !e.IsCurrent() || !e.readiness.caughtUp.Load() || e.follower.last.Load() == 0 || e.ctx.Err() != nil {
			return nil, rpc.Errorf(rpc.NotReady, "%s is not its group's runner", e.env.Self.Name)
		}
		s.mu.Lock()
		reply.Stretches, reply.Through = s.Page(request.After)
		reply.Rules = s.rules
		if s.grown == nil {
			s.grown = make(chan struct{})
		}
		grown := s.grown
		s.mu.Unlock()
		if reply.Through > request.After || ctx.Err() != nil {
			reply.Reached, reply.Progress = e.store.Reached(), e.lastingProgress()
			e.rota.step(func(r *runner.Rota, now time.Duration) { reply.Lagging = r.IsLagging(now) })
			return reply, nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
		case <-e.ctx.Done():
		}
	}
}

// lastingProgress is progress for the other replicas, which repeat it to gateways until their next page, perhaps for
// a whole poll. By then a position would look like lag. So a runner that keeps up says that it has begun everything.
func (e *Engine) lastingProgress() protocol.ProgressReply {
	progress := *e.progress()
	if end := e.follower.olderEnd.Load(); end != nil && time.Since(started)-end.sent < 2*keepingUp {
		for _, begun := range []*entry.Position{&progress.Light, &progress.Heavy} {
			if *begun >= end.position {
				*begun = entry.Forever
			}
		}
	}
	return progress
}

// checkSpeed gives up the role of runner if this host can't begin light entries as fast as they come. Gateways would otherwise
// hold the whole group to the speed of this one machine.
func (e *Engine) checkSpeed() {
	e.mu.Lock()
	if e.sharing.following.Load() || !e.readiness.caughtUp.Load() {
		e.sharing.pace = runner.Pace{}
	}
	isTooSlow := e.sharing.pace.IsTooSlow(time.Since(started), e.lightRuns.begun(e.graph.Watermark()), entry.Position(e.follower.last.Load()))
	if e.mu.Unlock(); isTooSlow {
		e.yieldRole()
	}
}

func (e *Engine) yieldRole() {
	e.rota.step(func(r *runner.Rota, now time.Duration) { r.Lags(now, e.env.Self.Name) })
}

// checkPace gives up the role of runner if the store has not reached what the previous call returned.
func (e *Engine) checkPace(due entry.Position) (next entry.Position) {
	if e.sharing.following.Load() || !e.IsCurrent() {
		return 0
	}
	if stored, _ := e.store.Position(); stored < due {
		e.yieldRole()
	}
	return entry.Position(e.follower.last.Load())
}

// Due returns how far the store should soon be, by what the engine has heard.
func (e *Engine) Due() entry.Position {
	if e.sharing.following.Load() {
		return entry.Position(e.sharing.offered.Load())
	}
	return entry.Position(e.follower.last.Load())
}
