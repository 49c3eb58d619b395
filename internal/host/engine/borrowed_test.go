package engine

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The key's writer has left the host's memory, so the host runs on the settlement's input and gets the settlement's result.
func TestAHostNoticesAWrongInputThatItTookForItsOwnKey(t *testing.T) {
	if clocktest.Run(t, TestAHostNoticesAWrongInputThatItTookForItsOwnKey) {
		return
	}
	key, stored := entry.Key{Address: common.Address{0xcc}}, common.Hash{31: 5}
	for _, told := range []common.Hash{stored, {31: 6}} {
		ctx, cancel := context.WithCancel(t.Context())
		e := idleEngine(ctx, t, nodetest.New(t, cluster.Shape{Gateways: 1}))
		e.objections.ctx, e.objections.open = t.Context(), map[objectionKind]objection{}
		written := &entry.Outcome{Position: 1, Verdict: entry.Committed, Changes: []entry.Change{{Key: key, After: stored}}}
		if err := e.store.Apply([]protocol.Result{{Outcome: &entry.Outcome{}}, {Record: protocol.Record{Position: 1}, Outcome: written}}, 1); err != nil {
			t.Fatal(err)
		}

		en := &entry.Entry{Place: entry.Place{Position: 2, Groups: []entry.Group{0}}}
		en.Claims = entry.Claims{{Key: key, Writer: 1}}
		note := execute.New(1).Run(&entry.Work{Entry: en, Inputs: []common.Hash{told}}, nil, nil).Settlement(en.Sender, 0)
		note.Source = entry.NodeIDOf("gateway-0")
		reply := &protocol.FollowReply{Entries: []*entry.Entry{en}, Settled: []entry.Settlement{note}, Watermark: 2, Last: 2}
		e.receive(time.Now(), reply, nil, 0)
		e.loops.Go(e.storeResults)
		for position, _ := e.store.Position(); position < 2; position, _ = e.store.Position() {
			time.Sleep(time.Millisecond)
		}
		cancel()
		_ = e.loops.Wait() // it ends because it was cancelled

		var health protocol.HealthReply
		e.objections.describe(&health)
		if objects := len(health.Objections) == 1 && health.Objections[0].Suspect == "gateway-0"; objects != (told != stored) {
			t.Errorf("told %v, it has the objections %+v", told, health.Objections)
		}
	}
}
