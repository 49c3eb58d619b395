package history_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

// sealAsFirstRelease plays a history node of the first release, which has sealed an event's record and may have changed it.
// All earlier segments are lost. It returns the search for that event.
func sealAsFirstRelease(t *testing.T, change func(*segment.Record)) (*network, *protocol.LogsRequest) {
	n := start(t, 1, cluster.HistorySettings{})
	n.awaitPruning(n.remember("eth_sendRawTransactionSync", newSender()(&common.Address{1}, nil)))
	receipt := n.remember("eth_sendRawTransactionSync", newSender()(nil, common.FromHex("60006000a0"))) // LOG0
	if receipt.Get("logs.#").Int() != 1 {
		t.Fatalf("this should have one event: %s", receipt.Raw)
	}
	n.awaitPruning(receipt) // or the gap would be sealed again, under later rules
	n.Stop("history-0")
	n.Stop("sequencer-0") // its memory could fill the gap
	n.run("sequencer-0")
	n.reseal(receipt, change)
	n.must(n.FS("history-0").RemoveAll(nodetest.Dir + "/audit")) // that release kept no such note
	n.run("history-0")
	return n, &protocol.LogsRequest{First: positionOf(receipt), Last: positionOf(receipt)}
}

func (n *network) reseal(receipt gjson.Result, change func(*segment.Record)) {
	ctx := n.Context()
	store, c := n.stored("history-0")
	right, builder := c.Segments(blockOf(receipt) - 1)[0], segment.NewBuilder()
	for number := right.FirstBlock; number <= right.LastBlock; number++ {
		block, err := c.Block(ctx, number)
		n.must(err)
		var records []*segment.Record
		n.must(c.EachIn(ctx, block.First, block.Last, func(r *segment.Record) bool {
			if r.Entry.Rules = compat.Version1; r.Entry.Position == positionOf(receipt) {
				change(r)
			}
			records = append(records, r)
			return true
		}))
		builder.Add(block, records, nil)
	}
	wrong, data := builder.Finish()
	wrong.Log = right.Log
	for _, ref := range c.Segments(0) {
		if ref.LastBlock <= right.LastBlock {
			n.must(store.Delete(ctx, ref.Name()))
		}
	}
	n.must(store.Put(ctx, wrong.Name(), bytes.NewReader(data), wrong.Bytes))
}

// Bug 108.
func TestASearchDoesNotMissAnEventThatTheFirstReleaseLeftOut(t *testing.T) {
	if clocktest.Run(t, TestASearchDoesNotMissAnEventThatTheFirstReleaseLeftOut) {
		return
	}
	n, search := sealAsFirstRelease(t, func(r *segment.Record) { r.Logs = nil })
	n.until("history disputes the record", func() bool {
		page, err := protocol.Logs.Call(t.Context(), n.operator.History()[0].Peer, search)
		if err == nil {
			t.Fatalf("the search succeeds with %d events", len(page.Events))
		}
		return strings.Contains(err.Error(), "differs from the one given")
	})
}

// Bug 108. Nobody asks for the record.
func TestTheAuditGoesOnBeyondAGap(t *testing.T) {
	if clocktest.Run(t, TestTheAuditGoesOnBeyondAGap) {
		return
	}
	n, search := sealAsFirstRelease(t, func(r *segment.Record) { r.Logs = nil })
	n.until("history disputes the record", func() bool {
		_, c := n.stored("history-0")
		return c.Undisputed(search.First, search.Last) != nil
	})
}

// Bug 108. The entry is changed to one that calls code which no node has.
func TestARecordThatCannotBeRunAgainNeedsTheOperatorsWord(t *testing.T) {
	if clocktest.Run(t, TestARecordThatCannotBeRunAgainNeedsTheOperatorsWord) {
		return
	}
	callee := common.Address{2}
	n, search := sealAsFirstRelease(t, func(r *segment.Record) {
		r.Entry.Raw = newSender()(&callee, nil)
		r.Entry.Claims = append(r.Entry.Claims, entry.Claim{Key: entry.Key{Address: callee, Kind: entry.Code}, Witness: entry.Witness{Value: common.Hash{1}}})
	})
	ask := func() (*protocol.LogsReply, error, error) {
		node := n.operator.History()[0].Peer
		page, err := protocol.Logs.Call(t.Context(), node, search)
		_, ofReceipt := protocol.Await.Call(t.Context(), node, &protocol.AwaitRequest{Position: search.First})
		return page, err, ofReceipt
	}
	q := n.awaitQuestion(protocol.TopicUnaudited)
	if want := fmt.Sprintf("1 in all, at positions %d)", search.First); !strings.Contains(q.Unknown, want) {
		t.Errorf("the question is %q", q.Unknown)
	}
	if _, err, ofReceipt := ask(); rpc.CodeOf(err) != rpc.NotReady || rpc.CodeOf(ofReceipt) != rpc.NotReady {
		t.Fatalf("the search ends with %v, and the receipt with %v", err, ofReceipt)
	}

	n.must(confirm.Answer(t.Context(), n.operator, q))
	for range 2 { // the answer outlasts a restart
		n.until("history gives the record", func() bool {
			page, err, ofReceipt := ask()
			return err == nil && ofReceipt == nil && len(page.Events) == 1
		})
		n.Stop("history-0")
		n.run("history-0")
	}
}

// Bug 108.
func TestNoProofOrListHasAReceiptThatTheFirstReleaseGotWrong(t *testing.T) {
	if clocktest.Run(t, TestNoProofOrListHasAReceiptThatTheFirstReleaseGotWrong) {
		return
	}
	for name, ask := range map[string]func(*network, *segment.Record) error{
		"a proof": func(n *network, r *segment.Record) error {
			_, err := protocol.ProveReceipt.Call(n.Context(), n.operator.History()[0].Peer, &protocol.ProveReceiptRequest{Block: r.Entry.Block, Index: r.Entry.Index})
			return err
		},
		"an address's list": func(n *network, r *segment.Record) error {
			p := r.Entry.Position
			request := &protocol.FindActivityRequest{Addresses: []common.Address{r.Entry.Sender}, First: p, Last: p, LastBlock: r.Entry.Block, Limit: 1}
			_, err := protocol.FindActivity.Call(n.Context(), n.operator.History()[0].Peer, request)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			var wrong segment.Record
			n, _ := sealAsFirstRelease(t, func(r *segment.Record) {
				r.Logs = nil
				wrong.Entry = new(*r.Entry)
			})
			n.until("history disputes the record", func() bool {
				err := ask(n, &wrong)
				if err == nil {
					t.Fatal("history gives it")
				}
				return strings.Contains(err.Error(), "differs from the one given")
			})
		})
	}
}
