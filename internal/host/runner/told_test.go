package runner

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
)

// The runner spoils each result after it has compared that with the settlement.
func TestAReplicaKeepsNoResultThatDiffersFromTheLog(t *testing.T) {
	placed := placement.New(2)
	var hosted [2]common.Address
	for n := byte(1); n < 100; n++ {
		hosted[placed.GroupOf(common.Address{n})] = common.Address{n}
	}
	e := &entry.Entry{Place: entry.Place{Position: 5, Block: 3, Time: 9, Index: 2, FirstLog: 4, Rules: compat.Rules.Newest, Groups: []entry.Group{0, 1}}, Payer: 6}
	outcome := func() *entry.Outcome {
		o := &entry.Outcome{Position: e.Position, Verdict: entry.Committed, GasUsed: 21, Logs: []entry.Log{{Address: hosted[0]}}}
		for g, address := range hosted {
			o.Changes = append(o.Changes, entry.Change{Key: entry.Key{Address: address}, Group: entry.Group(g), After: common.Hash{1}})
		}
		o.Digest = xxhash.Sum64(o.AppendDigested(nil))
		return o
	}
	note, want := outcome().Settlement(e.Sender, e.Nonce), protocol.ResultOf(e, outcome(), 0)
	batch := e.PackAlone()
	note.Second = 1

	for name, spoil := range map[string]func(*protocol.Result, *entry.Outcome){
		"nothing":  func(*protocol.Result, *entry.Outcome) {},
		"a value":  func(_ *protocol.Result, o *entry.Outcome) { o.Changes[0].After[0]++ },
		"an event": func(_ *protocol.Result, o *entry.Outcome) { o.Logs = nil },
		"a value, and the digest": func(_ *protocol.Result, o *entry.Outcome) {
			o.Changes[0].After[0]++
			o.Digest = xxhash.Sum64(o.AppendDigested(nil))
		},
		"a key's group":    func(_ *protocol.Result, o *entry.Outcome) { o.Changes[0].Group = 1 },
		"an event's group": func(_ *protocol.Result, o *entry.Outcome) { o.Logs[0].Group = 1 },
		"a moved key":      func(r *protocol.Result, _ *entry.Outcome) { r.Moved = make([]entry.Change, 1) },
		"the payer":        func(r *protocol.Result, _ *entry.Outcome) { r.Payer++ },
		"the block":        func(r *protocol.Result, _ *entry.Outcome) { r.Record.Block++ },
		"the block's hash": func(r *protocol.Result, _ *entry.Outcome) { r.Record.BlockHash[0]++ },
		"the time":         func(r *protocol.Result, _ *entry.Outcome) { r.Record.Time++ },
		"the index":        func(r *protocol.Result, _ *entry.Outcome) { r.Record.Index++ },
		"the first log":    func(r *protocol.Result, _ *entry.Outcome) { r.Record.FirstLog++ },
		"the hash":         func(r *protocol.Result, _ *entry.Outcome) { r.Record.Hash[0]++ },
	} {
		whole, outbox := outcome(), NewOutbox(0)
		r := protocol.ResultOf(e, whole, 0)
		spoil(&r, whole)
		r.Encoded = stored.AppendResult(nil, &r)
		outbox.Add(0, e.Position, Share(new([]byte), &r, whole))
		page, _ := outbox.Page(0)
		told, err := Unpack(page, 0, 0, placed)
		if err != nil {
			t.Fatal(err)
		}
		matched := slices.ContainsFunc(Sums(told), func(s protocol.ResultSum) bool { return s.IsInLog(batch, 0, note.AppendPacked(nil)) })
		told = KeepMatched(told, []bool{matched})
		if name != "nothing" && len(told) > 0 {
			t.Errorf("the runner has spoiled %s, and the replica keeps the result", name)
		}
		if name == "nothing" && (len(told) != 1 || !bytes.Equal(stored.AppendResult(nil, &told[0].Result), stored.AppendResult(nil, &want))) {
			t.Errorf("of a right result, the replica keeps %+v", told)
		}
	}
}
