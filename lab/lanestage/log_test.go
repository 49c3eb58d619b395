package lanestage

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/loop"
)

const (
	orderingTakes = 6 * time.Millisecond
	fetchTakes    = 2 * time.Millisecond
	tagSeed       = 1
)

var named = protocol.Lane{Node: "lane", Term: 1}

// A log stands in for the sequencers and the hosts. Its loop stamps writers, holds attempts to their blocks, and applies settlements in order.
type log struct {
	*loop.Loop
	*load
	hear  func(updates []byte)
	began time.Duration

	head       protocol.Head
	updates    []byte
	turnedDown map[uint64]bool // tags
	claims     map[entry.Position]entry.Claims
	outputs    map[entry.Position][]byte // of the settlements

	env        atomic.Pointer[evm.Env] // of the head
	division   atomic.Pointer[protocol.Division]
	watermark  atomic.Uint64
	otherSlots sync.Map // of keys that no offer has
}

func newLog(l *load, hear func([]byte)) *log {
	g := &log{Loop: loop.New(), load: l, hear: hear, began: loop.Now(), turnedDown: map[uint64]bool{}, claims: map[entry.Position]entry.Claims{}, outputs: map[entry.Position][]byte{}}
	g.head.Position = 1
	g.division.Store(&protocol.Division{Version: 1, Lanes: []string{named.Node}})
	g.watermark.Store(1)
	g.env.Store(&evm.Env{Time: startTime})
	return g
}

func (g *log) slotOf(k *entry.Key) *slot {
	if s := g.slots[*k]; s != nil {
		return s
	}
	s, _ := g.otherSlots.LoadOrStore(*k, g.newSlot(*k))
	return s.(*slot)
}

// witness returns one that is no older than cachedFor.
func (g *log) witness(s *slot, cachedFor time.Duration) entry.Witness {
	watermark := entry.Position(g.watermark.Load())
	if s.isCode {
		return s.Witness
	}
	s.Lock()
	defer s.Unlock()
	if now := loop.Now(); s.cached.AsOf == 0 || now-s.cachedAt > cachedFor {
		s.cached, s.cachedAt = entry.Witness{Value: s.Value, AsOf: max(s.AsOf, watermark)}, now
	}
	return s.cached
}

func (g *log) apply(request *protocol.SubmitRequest) *protocol.SubmitReply {
	wall := startTime*time.Second + loop.Now() - g.began
	reply := &protocol.SubmitReply{WallMs: wall.Milliseconds(), Lane: named, Seed: entry.MixSeed{1}}
	for h := &g.head; time.Duration(h.Block)*entry.BlockInterval <= wall-startTime*time.Second; {
		h.Block, h.Time = h.Block+1, uint64(wall/time.Second)
		h.Ancestry = h.Ancestry.Next(h.Time, reply.Seed.Mix(h.Block))
		g.env.Store(&evm.Env{Block: h.Block, Time: h.Time, Ancestry: h.Ancestry})
	}
	g.settle(request.Settled)
	for i := range request.Submissions {
		reply.Admissions = append(reply.Admissions, g.admit(&request.Submissions[i]))
	}
	g.hear(g.updates)
	g.updates = nil
	g.head.Seq++
	if d := request.Proposed; d != nil && d.Version == g.division.Load().Version {
		g.division.Store(&protocol.Division{Version: d.Version + 1, Lanes: []string{named.Node}, Shares: d.Shares})
	}
	reply.Head, reply.Division = g.head, g.division.Load()
	return reply
}

func (g *log) admit(s *protocol.Submission) protocol.Admission {
	h := &g.head
	switch {
	case slices.ContainsFunc(s.After, func(tag uint64) bool { return g.turnedDown[tag] }):
		g.turnedDown[s.Tag] = true
		return protocol.Admission{Status: protocol.Stale}
	case s.Time != 0 && s.Time != h.Time, s.Ancestry != "" && s.Ancestry != h.Ancestry:
		g.turnedDown[s.Tag] = true
		return protocol.Admission{Status: protocol.OtherBlock}
	}
	h.Position++
	g.claims[h.Position] = s.Attempt.Claims
	next := g.nonces[s.Attempt.Sender]
	next.Store(max(next.Load(), s.Attempt.Nonce+1))
	g.tell(protocol.SenderKey(s.Attempt.Sender), protocol.NonceValue(next.Load()), h.Position)
	a := protocol.Admission{Status: protocol.Placed, Writers: make([]entry.Position, len(s.Attempt.Claims))}
	a.Place = entry.Place{Position: h.Position, Block: h.Block, Time: h.Time, Ancestry: h.Ancestry, Rules: compat.Rules.Newest}
	for i := range s.Attempt.Claims {
		c := &s.Attempt.Claims[i]
		if c.AsOf == entry.Forever {
			continue
		}
		slot := g.slotOf(&c.Key)
		if slot.writer > c.AsOf {
			a.Writers[i] = slot.writer
		}
		if c.Write {
			g.claim(slot, &c.Key)
		}
	}
	return a
}

// pay orders a gateway's own payment, unless that would depend on an unsettled entry. It moves the amounts that it did when it was drawn.
func (g *log) pay(writes []evm.Access) {
	e, after := new(entry.Entry), make([]common.Hash, len(writes))
	for i, w := range writes {
		s := g.slotOf(&w.Key)
		if s.writer > s.AsOf {
			return
		}
		value := s.Value.Big()
		e.Claims, after[i] = append(e.Claims, entry.Claim{Key: w.Key, Write: true}), common.BigToHash(value.Add(value, w.After.Big()).Sub(value, w.Before.Big()))
	}
	g.head.Position++
	g.claims[g.head.Position] = e.Claims
	for i := range writes {
		g.claim(g.slotOf(&writes[i].Key), &writes[i].Key)
	}
	settled := []entry.Settlement{{Position: g.head.Position, Outputs: e.PackOutputs(after)}}
	time.AfterFunc(orderingTakes, func() { g.Post(func() { g.settle(settled) }) })
}

func (g *log) settle(settled []entry.Settlement) {
	for i := range settled {
		g.outputs[settled[i].Position] = settled[i].Outputs
	}
	for next := entry.Position(g.watermark.Load()) + 1; ; next++ {
		outputs, isSettled := g.outputs[next]
		if !isSettled {
			break
		}
		claims := g.claims[next]
		for i, value := range entry.Unpack(outputs, len(claims)) {
			s := g.slotOf(&claims[i].Key)
			s.Lock()
			s.Witness = entry.Witness{Value: value, AsOf: next}
			s.Unlock()
			g.tell(claims[i].Key, value, next)
		}
		g.watermark.Store(uint64(next))
	}
}

// claim notes that the last entry writes a key.
func (g *log) claim(s *slot, k *entry.Key) {
	s.writer = g.head.Position
	g.updates = (&entry.Update{Tag: k.Tag(tagSeed), News: entry.Claimed, Position: s.writer}).Append(g.updates)
}

func (g *log) tell(k entry.Key, value common.Hash, at entry.Position) {
	g.updates = (&entry.Update{Tag: k.Tag(tagSeed), News: entry.Written, Position: at, Value: value}).Append(g.updates)
}

func (g *log) output(source *protocol.Source) protocol.Output {
	claims := g.claims[source.Position]
	for i, value := range entry.Unpack(g.outputs[source.Position], len(claims)) {
		if claims[i].Key == source.Key {
			return protocol.Output{Verdict: entry.Committed, Value: value}
		}
	}
	return protocol.Output{Pending: true}
}

// hosts are the log as a loop's fetch.Hosts.
type hosts struct {
	*loop.Loop
	log *log
}

func (hosts) GroupOf(common.Address) entry.Group { return 0 }
func (hosts) Overdue(entry.Group) func()         { return func() {} }
func (hosts) IsDown(entry.Group) bool            { return false }

func (h hosts) Witness(_ entry.Group, wants []protocol.Want, _ bool, done func(*protocol.WitnessReply, error)) {
	time.AfterFunc(fetchTakes, func() {
		reply := new(protocol.WitnessReply)
		for i := range wants {
			reply.Witnesses = append(reply.Witnesses, h.log.witness(h.log.slotOf(&wants[i].Key), 0))
		}
		h.Post(func() { done(reply, nil) })
	})
}

func (h hosts) Code(_ protocol.CodeRef, done func(error)) {
	h.Post(func() { done(errors.ErrUnsupported) })
}

func (h hosts) Slots(_ entry.Group, _ *protocol.SlotsRequest, done func(*protocol.SlotsReply, error)) {
	h.Post(func() { done(nil, errors.ErrUnsupported) })
}
