package history_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/known"
)

// The test plays a history node of the first release that has computed wrongly. A gap keeps the audit from that record.
func TestASearchDoesNotMissAnEventThatTheFirstReleaseLeftOut(t *testing.T) {
	known.Bug(t, 108).FailsWith("the search succeeds with 0 events")
	if clocktest.Run(t, TestASearchDoesNotMissAnEventThatTheFirstReleaseLeftOut) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	n.awaitPruning(n.remember("eth_sendRawTransactionSync", newSender()(&common.Address{1}, nil)))
	receipt := n.remember("eth_sendRawTransactionSync", newSender()(nil, common.FromHex("60006000a0"))) // LOG0
	if receipt.Get("logs.#").Int() != 1 {
		t.Fatalf("this should have one event: %s", receipt.Raw)
	}
	n.awaitSealing(receipt)
	n.Stop("history-0")
	n.Stop("sequencer-0") // its memory could fill the gap
	n.run("sequencer-0")

	store, c := n.stored("history-0")
	right, builder := c.Segments(blockOf(receipt) - 1)[0], segment.NewBuilder()
	for number := right.FirstBlock; number <= right.LastBlock; number++ {
		block, err := c.Block(t.Context(), number)
		n.must(err)
		var records []*segment.Record
		n.must(c.EachIn(t.Context(), block.First, block.Last, func(r *segment.Record) bool {
			r.Logs, r.Entry.Rules = nil, compat.Version1
			records = append(records, r)
			return true
		}))
		builder.Add(block, records, nil)
	}
	wrong, data := builder.Finish()
	wrong.Log = right.Log
	for _, ref := range c.Segments(0) {
		if ref.LastBlock <= right.LastBlock {
			n.must(store.Delete(t.Context(), ref.Name()))
		}
	}
	n.must(store.Put(t.Context(), wrong.Name(), bytes.NewReader(data), wrong.Bytes))
	n.run("history-0")

	search := &protocol.LogsRequest{First: positionOf(receipt), Last: positionOf(receipt)}
	n.until("history answers the search, or disputes the record", func() bool {
		page, err := protocol.Logs.Call(t.Context(), n.operator.History()[0].Peer, search)
		if err == nil && len(page.Events) != 1 {
			t.Fatalf("the search succeeds with %d events", len(page.Events))
		}
		return err == nil || strings.Contains(err.Error(), "differs from the one given")
	})
}
