package history_test

import (
	"bytes"
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/known"
)

func (n *network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

// The test plays a gateway that settles late, with a log that the transaction never made.
func TestHistoryGivesNoOtherReceiptThanALateSettlements(t *testing.T) {
	if clocktest.Run(t, TestHistoryGivesNoOtherReceiptThanALateSettlements) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	n.Stop("gateway-0") // or it would adopt the attempt
	gateway := n.Dial("gateway-0")
	submit := func(request protocol.SubmitRequest) *protocol.SubmitReply {
		request.Gateway = "gateway-0"
		reply, _, err := peers.AskLeader(t.Context(), gateway, protocol.Submit, &request)
		n.must(err)
		return reply
	}
	sender, to := common.Address{7}, common.Address{8}
	attempt := entry.Attempt{Hash: common.Hash{7}, Sender: sender, Raw: newSender()(&to, nil)}
	head, err := gateway.Latest(t.Context())
	n.must(err)
	for _, address := range []common.Address{sender, to} {
		for _, kind := range []entry.Kind{entry.Balance, entry.Nonce, entry.Code} {
			attempt.Claims = append(attempt.Claims, entry.Claim{Key: entry.Key{Address: address, Kind: kind}, Write: true, Witness: entry.Witness{AsOf: head.Position}})
		}
	}
	place := submit(protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: attempt}}}).Admissions[0].Place
	n.until("the log has gone on", func() bool {
		head, err := n.operator.Latest(t.Context())
		return err == nil && head.Block > place.Block+4*entry.BlocksPerSecond
	})
	if sealed := n.sealed().Block; sealed >= place.Block {
		t.Errorf("block %d is sealed, though block %d has no settlement yet", sealed, place.Block)
	}
	given := entry.Outcome{Position: place.Position, Verdict: entry.Committed, GasUsed: 21_000, Logs: []entry.Log{{Address: to}}}
	submit(protocol.SubmitRequest{Settled: []entry.Settlement{given.Settlement(sender, 0)}})
	n.awaitState("history-0", "differs from the one given")
	node := n.operator.History()[0].Peer
	check := func() {
		if stored, err := protocol.Await.Call(t.Context(), node, &protocol.AwaitRequest{Position: place.Position}); err == nil && len(stored.Logs) != 1 {
			t.Errorf("history gives a receipt with %d logs", len(stored.Logs))
		}
		if page, err := protocol.Logs.Call(t.Context(), node, &protocol.LogsRequest{First: place.Position, Last: place.Position}); err == nil && len(page.Events) != 1 {
			t.Errorf("history gives %d events", len(page.Events))
		}
		if _, err := protocol.Block.Call(t.Context(), node, &protocol.BlockRequest{Number: place.Block, List: true}); err == nil {
			t.Error("history lists the block with its own verdict and gas")
		}
	}
	check()

	// That lasts, also once sealing has passed the settlement and no writer meets it again.
	n.dropBefore(place.Block + 1)
	head, err = n.operator.Latest(t.Context())
	n.must(err)
	n.until("sealing goes on", func() bool { return n.sealed().Block > head.Block })
	n.dropBefore(place.Block + 1)
	check()
}

// sealWrongSide restarts the history node with a last segment whose block the log never had.
func (n *network) sealWrongSide() (objects.Store, segment.Ref) {
	t := n.T
	n.until("a block is sealed", func() bool { return n.sealed().Block > 0 })
	n.Stop("history-0")
	store := objects.Folder(n.FS("history-0"), nodetest.Dir+"/"+history.OwnStore)
	c := catalog.New(store, n.File)
	n.must(c.Refresh(t.Context(), true))
	end, err := c.Block(t.Context(), c.End().LastBlock)
	n.must(err)
	wrong, builder := *end, segment.NewBuilder()
	wrong.Number, wrong.First, wrong.Seq, wrong.Parent, wrong.Hash = end.Number+1, end.Last+1, end.Seq+1, end.Hash, 7
	builder.Add(&wrong, nil, nil)
	ref, data := builder.Finish()
	ref.Log = c.End().Log
	n.must(c.Put(t.Context(), ref, data))
	n.until("the log has the next batch", func() bool {
		head, err := n.operator.Latest(t.Context())
		return err == nil && head.Seq > wrong.Seq+entry.BlocksPerSecond
	})
	n.run("history-0")
	return store, ref
}

func TestANodeWhoseLastSegmentIsOfAnotherSideGivesNoAnswer(t *testing.T) {
	if clocktest.Run(t, TestANodeWhoseLastSegmentIsOfAnotherSideGivesNoAnswer) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	_, wrong := n.sealWrongSide()
	n.until("it says that the log has forked", func() bool {
		block, err := protocol.Block.Call(t.Context(), n.operator.History()[0].Peer, &protocol.BlockRequest{Number: wrong.LastBlock})
		if err == nil {
			t.Fatalf("it gives %+v", block)
		}
		health, unasked := protocol.Health.Call(t.Context(), n.operator.History()[0].Peer, &protocol.None{})
		return strings.Contains(err.Error(), entry.ErrFork.Error()) || unasked == nil && health.Forked // it soon answers nothing else
	})
}

func TestHistoryGoesOnOnceASegmentOfAForksWrongSideIsDeleted(t *testing.T) {
	if clocktest.Run(t, TestHistoryGoesOnOnceASegmentOfAForksWrongSideIsDeleted) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	store, wrong := n.sealWrongSide()
	n.awaitState("history-0", "the log has forked")
	n.Stop("history-0")
	n.must(store.Delete(t.Context(), wrong.Name()))
	n.run("history-0")
	n.awaitSealing(n.trade())
	n.awaitState("history-0", "")
}

func TestOldStateIsReadWithoutAnArchiveHost(t *testing.T) {
	known.Bug(t, 109).FailsWith("pruned")
	if clocktest.Run(t, TestOldStateIsReadWithoutAnArchiveHost) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	last := n.trade()
	n.awaitPruning(n.trade())
	if _, err := n.try("eth_getStorageAt", last.Get("to").Str, "0x0", object{"position": positionOf(last)}); err != nil {
		t.Error(err)
	}
}

func TestAnUnknownHashIsNullThoughAnIndexIsLost(t *testing.T) {
	known.Bug(t, 109).FailsWith("which may hold this hash")
	if clocktest.Run(t, TestAnUnknownHashIsNullThoughAnIndexIsLost) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	n.awaitPruning(n.trade())
	n.Stop("history-0")
	n.Stop("sequencer-0") // its memory has more of the log than its disk
	n.run("sequencer-0")
	n.SetFS("history-0", vfs.NewMem())
	n.run("history-0")
	n.awaitState("history-0", "lacks blocks 1 to")
	if receipt, err := n.try("eth_getTransactionReceipt", common.Hash{9}); receipt != "null" {
		t.Errorf("an unknown hash has %s %v", receipt, err)
	}
}

func TestTransactionsAreTakenHoweverLongHistoryIsDown(t *testing.T) {
	known.Bug(t, 110).FailsWith("takes no new transactions")
	if clocktest.Run(t, TestTransactionsAreTakenHoweverLongHistoryIsDown) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{BacklogMiB: 1})
	n.Stop("history-0")
	data := make([]byte, 20<<10)
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
		_, _ = rand.Read(data) // it never fails
		_, err := n.try("eth_sendRawTransactionSync", newSender()(&common.Address{1}, data))
		n.must(err)
	}
}

func TestTheOnlyCopyOfADamagedSegmentIsSealedAgainFromTheRelays(t *testing.T) {
	if clocktest.Run(t, TestTheOnlyCopyOfADamagedSegmentIsSealedAgainFromTheRelays) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	r.Run(50)
	r.Until("a block is sealed", func() bool {
		node := r.Operator.History()[0].Peer
		_, _ = protocol.SealThrough.Call(t.Context(), node, &protocol.BlockRequest{Number: 1}) // the next call tells
		claim, err := protocol.Sealed.Call(t.Context(), node, &protocol.None{})
		return err == nil && claim.Block > 0
	})
	r.Check()
	r.Stop("history-0")
	store := objects.Folder(r.FS("history-0"), nodetest.Dir+"/"+history.OwnStore)
	c := catalog.New(store, r.File)
	if err := c.Refresh(t.Context(), true); err != nil || c.End().LastBlock == 0 {
		t.Fatalf("nothing is sealed: %v", err)
	}
	if err := store.Put(t.Context(), c.End().Name(), bytes.NewReader(make([]byte, c.End().Bytes)), c.End().Bytes); err != nil {
		t.Fatal(err)
	}
	env := r.Start("history-0", history.Run)
	r.Until("it has read those blocks back whole, and is ready", func() bool {
		_, err := peers.ReadThrough(t.Context(), r.Operator.History()[0], protocol.ReadThroughRequest{First: 1, Last: c.End().LastBlock})
		return err == nil && env.NotReady() == ""
	})
}
