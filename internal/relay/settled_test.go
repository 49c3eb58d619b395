package relay

import (
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/relay/logstore"
)

func pack(b *entry.Batch) *logstore.Batch { return logstore.NewBatch(b.Pack(), nil) }

func TestFollowersGetTheSettlementsThatTheyLack(t *testing.T) {
	m := newRecent()
	m.restart(protocol.Head{}, nil)
	at := func(p entry.Position, g entry.Group, previous entry.Position) *entry.Entry {
		return &entry.Entry{Place: entry.Place{Position: p, Groups: []entry.Group{g}}, Previous: previous}
	}
	note := func(p entry.Position, g entry.Group) entry.Settlement {
		return entry.Settlement{Position: p, Groups: []entry.Group{g}, Verdict: entry.Committed, Inputs: []byte{byte(p)}}
	}
	// expect takes nil to mean that the poll waits.
	expect := func(what string, request protocol.FollowRequest, waited time.Duration, want []byte) {
		t.Helper()
		now := m.grewAt
		p := &poll{FollowRequest: &request, since: now.Add(-waited)}
		if answered := m.decide(p, now); answered != (want != nil) || p.failure != nil {
			t.Fatalf("%s: answered: %v, %v", what, answered, p.failure)
		} else if !answered {
			return
		}
		var got []byte
		_, _, settled, err := p.cut().Unpack()
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range settled {
			got = append(got, s.Inputs...)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s: got the settlements of %v, want %v", what, got, want)
		}
	}

	m.append(pack(&entry.Batch{Seq: 1, Last: 4, Entries: []*entry.Entry{at(1, 0, 0), at(2, 0, 1), at(3, 1, 2), at(4, 0, 3)}}))
	holder := protocol.FollowRequest{After: 4, Unsettled: []entry.Position{2, 4}}
	expect("nothing is settled", holder, settledWait, nil)

	m.append(pack(&entry.Batch{Seq: 2, Last: 4, Settled: []entry.Settlement{note(1, 0), note(2, 0), note(3, 1)}}))
	if len(m.polls.woken) != 1 {
		t.Error("a batch without an entry of its group did not wake the poll")
	}
	expect("an entry may yet come", holder, 0, nil)
	expect("none has come", holder, settledWait, []byte{2})
	expect("with the entries, unless foreign", protocol.FollowRequest{}, 0, []byte{1, 2})

	m.append(pack(&entry.Batch{Seq: 3, Last: 5, Entries: []*entry.Entry{at(5, 0, 4)}, Settled: []entry.Settlement{note(4, 0)}}))
	expect("with another entry", holder, 0, []byte{2, 4})

	for seq := range windowBlocks + 1 {
		m.append(pack(&entry.Batch{Seq: 4 + seq, Block: 1 + seq, Last: 5}))
	}
	if m.wrote(m.head.Seq); len(m.settled.pages) > 0 {
		t.Errorf("%d pages of settlements outlast their batches in memory", len(m.settled.pages))
	}
}

func TestOnlyAHostThatLacksAnEntryWhichHasLeftMemoryIsSentToTheArchive(t *testing.T) {
	m := newRecent()
	m.restart(protocol.Head{}, nil)
	for n := uint64(1); n <= 2*windowBlocks; n++ {
		e := &entry.Entry{Place: entry.Place{Position: entry.Position(n), Groups: []entry.Group{0}}}
		if n == 3 {
			e.Groups = []entry.Group{0, 1}
		}
		m.append(pack(&entry.Batch{Seq: n, Block: n, Last: e.Position, Entries: []*entry.Entry{e}}))
		m.wrote(n)
	}
	for after, fromMemory := range map[entry.Position]bool{2: false, 3: true} {
		p := &poll{FollowRequest: &protocol.FollowRequest{Group: 1, After: after, Need: after}}
		if !m.decide(p, time.Now()) || (p.answer != nil) != fromMemory || fromMemory && p.answer.Watermark != m.head.Position {
			t.Errorf("after %d the answer is %+v", after, p.answer)
		}
	}
}
