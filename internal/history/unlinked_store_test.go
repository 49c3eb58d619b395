package history_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node/nodetest"
)

const oldHost = "host-0-0"

// withOldStore stops the only host of a group, and returns once no relay has the hash of its store's last batch. The log still continues the store.
// edit may change that batch first. The note in the host's folder stays as it was.
func withOldStore(t *testing.T, edit func(*protocol.Proof)) *network {
	n := start(t, 1, cluster.HistorySettings{})
	n.awaitPruning(n.trade())
	n.Stop(oldHost)
	s, err := store.Open(n.FS(oldHost), nodetest.Dir+"/"+host.StateFolder, store.Options{})
	n.must(err)
	proof := s.Reached()
	last := proof.Block
	edit(&proof)
	s.ReplaceProof(proof)
	end, _ := s.Position()
	n.must(errors.Join(s.Apply(nil, end), s.Sync(), s.Close()))
	n.until("the relay has pruned that batch", func() bool {
		_, err := protocol.Block.Call(t.Context(), n.operator.Relays()[0].Peer, &protocol.BlockRequest{Number: last + 1})
		return err != nil && strings.Contains(err.Error(), "pruned")
	})
	n.Stop("sequencer-0") // or its memory would still have the batch
	forgetHash(n, "sequencer-0", proof.Seq)
	n.run("sequencer-0")
	n.awaitState("sequencer-0", "")
	return n
}

func asItIs(*protocol.Proof) {}

// awaitQuestion returns the network's only one.
func (n *network) awaitQuestion(topic protocol.Topic) health.Question {
	n.Helper()
	var asked []health.Question
	n.until("a node asks", func() bool {
		asked, _ = health.Questions(n.operator.Members())
		return len(asked) == 1 && asked[0].Topic == topic
	})
	return asked[0]
}

// expectSilence demands that the host stays out, and gives nothing of its store.
func (n *network) expectSilence() {
	n.Helper()
	time.Sleep(time.Minute)
	_, err := protocol.Read.Call(n.Context(), n.operator.Member(oldHost).Peer, &protocol.ReadRequest{At: 1})
	if why := n.envs[oldHost].NotReady(); why == "" || err == nil || strings.Contains(err.Error(), "pruned") {
		n.Fatalf("the host says %q, and answers a read with %v", why, err)
	}
}

// Bug 266.
func TestAStoreThatNoHashLinksWaitsForHistoryOrTheOperator(t *testing.T) {
	if clocktest.Run(t, TestAStoreThatNoHashLinksWaitsForHistoryOrTheOperator) {
		return
	}
	for name, settle := range map[string]func(*network, health.Question){
		"history":      func(n *network, _ health.Question) { n.run("history-0") },
		"the operator": func(n *network, q health.Question) { n.must(confirm.Answer(n.Context(), n.operator, q)) },
	} {
		t.Run(name, func(t *testing.T) {
			n := withOldStore(t, asItIs)
			n.Stop("history-0")
			n.run(oldHost)
			q := n.awaitQuestion(protocol.TopicStoreSide)
			n.expectSilence()
			settle(n, q)
			n.awaitState(oldHost, "")
			if asked := n.envs[oldHost].Questions(); len(asked) > 0 || n.hasSetAside() {
				t.Errorf("the host still asks %v, or has given its store up", asked)
			}
			n.send(newSender()(&common.Address{1}, nil))
		})
	}
}

func (n *network) hasSetAside() bool {
	_, err := n.FS(oldHost).Stat(nodetest.Dir + "/" + host.AsideFolder)
	return err == nil
}

// Bug 266. Callers show the proof in the node's folder, if that is further, so only the host can have its store's compared.
func TestAStoreOfAForksOtherSideIsNotUsedInAnHonestFolder(t *testing.T) {
	if clocktest.Run(t, TestAStoreOfAForksOtherSideIsNotUsedInAnHonestFolder) {
		return
	}
	n := withOldStore(t, func(p *protocol.Proof) { p.Seq, p.Hash, p.Block = 2, ^p.Hash, 1 })
	n.run(oldHost)
	n.expectSilence()
	n.awaitState(oldHost, "its store has another batch")
}

// Bug 266. History has every block, but knows no hashes of block 0, just as it lacks most of those that the first release sealed.
func TestAStoreThatNoHashLinksIsRebuiltIfHistoryIsWhole(t *testing.T) {
	if clocktest.Run(t, TestAStoreThatNoHashLinksIsRebuiltIfHistoryIsWhole) {
		return
	}
	n := withOldStore(t, func(p *protocol.Proof) { p.Block = 0 })
	n.run(oldHost)
	if n.awaitState(oldHost, ""); !n.hasSetAside() {
		t.Error("the host has kept a store that nothing links to the log")
	}
	n.askAgain()
	n.trade()
}
