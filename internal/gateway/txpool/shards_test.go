package txpool_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// Each transaction follows a gap that is beyond its sender's reach, and first waits for most of a second at a shard that does not own its sender.
func TestAHandOverDoesNotPutOffARefusal(t *testing.T) {
	n := start(t, setup{gateways: 2, areShards: true, waiting: 2})
	a := n.newAccount()
	home := n.gateways[1-n.shards.Owner(a.address())]
	home.holdAnswers[coreWork] = true
	var all []*submission
	for nonce := range uint64(20) {
		all = append(all, home.take(a.into(0, 400+nonce)))
	}
	n.pass(800 * ms)
	home.holdAnswers[coreWork] = false
	n.pass(400 * ms)
	atMost(n, "transactions that still wait", unanswered(all), 2)
}

// senderOf returns a new account that a shard owns.
func (n *network) senderOf(shard int) account {
	for {
		if a := n.newAccount(); n.shards.Owner(a.address()) == shard {
			return a
		}
	}
}

// The first shard's transactions are held up, and then take all the gas. Those of the second were never late.
func TestABacklogInOneShardGetsNothingRefusedInAnother(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := startAlone(t, setup{gateways: 2, areShards: true})
		meter := quota.NewMeter(cluster.Quota{GasPerSecond: 10_000, StateBytes: cluster.Unlimited})
		send := func(shard int) *submission {
			n.gateways[shard].meter = meter
			return n.gateways[shard].takeFrom(keyless, n.senderOf(shard).withGas(21_000, new(addressIn(1, n.newName())), nil))
		}
		n.gateways[0].holdQuestions[submissions] = true
		first := send(0)
		n.pass(3 * time.Second)
		n.gateways[0].holdQuestions[submissions] = false
		first.runs(5 * time.Second)
		second := send(1)
		n.pass(time.Second)
		time.Sleep(5 * time.Second) // for the meter
		second.runs(5 * time.Second)
	})
}

func TestEachShardKnowsItsOwnOrphans(t *testing.T) {
	n := start(t, setup{gateways: 2, areShards: true})
	n.down[1] = true
	for shard := range 2 {
		n.makeVoids(n.senderOf(shard).into(1, 0), 1)
	}
	orphans := &protocol.OrphansRequest{}
	for _, g := range n.gateways {
		g.AdoptAll(n.rules.Orphans(orphans))
	}
	for _, g := range n.gateways {
		orphans.Known = append(orphans.Known, g.KnownOrphans()...)
	}
	slices.Sort(orphans.Known)
	if listed := n.rules.Orphans(orphans).Entries; len(orphans.Known) != 2 || len(listed) > 0 {
		t.Errorf("the shards know %v, and %d more are listed", orphans.Known, len(listed))
	}
}

// A client that has the receipt may have signed the same bytes again. So only a request that came before the attempt may be called new.
func TestASendIsProvenNewOnEveryPath(t *testing.T) {
	for name, send := range map[string]func(t *testing.T) *submission{
		"through a hand-over": func(t *testing.T) *submission {
			_, s, owner := startHandOver(t)
			owner.paused = false
			return s
		},
		"through an inbox": func(t *testing.T) *submission {
			g := start(t, setup{}).gateways[0]
			g.fillQueue()
			g.holdAnswers[coreWork] = false
			return g.take(g.n.newAccount().into(0, 0))
		},
		"through the lane": func(t *testing.T) *submission {
			n := startHot(t, setup{})
			n.stream(2*ms, hot, nil)
			n.pass(time.Second)
			return n.gateways[0].take(n.newAccount().call(0, hot, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := send(t)
			if s.runs(time.Second); !s.result.IsNew {
				t.Error("it is not called new")
			}
			again := s.gateway.take(s.tx)
			if again.runs(time.Second); again.result.IsNew {
				t.Error("its resend is called new")
			}
		})
	}
}
