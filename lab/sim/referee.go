package sim

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
)

// A referee has other nodes run what a host has run, and no settlement has matched. It stands for remote.Referee.
type referee struct {
	*host
	remote remote
	panel  *agreement.Panel
}

type referral struct {
	task *schedule.Task
	work entry.Work
	own  *entry.Outcome
}

func newReferee(h *host) *referee {
	r := &referee{host: h}
	r.remote = remote{&predictor{node: h.node}, newLoop(h.node, func() time.Duration { return r.panel.Flush() })}
	r.panel = agreement.New(&r.remote.loop.clock, r.remote, r, uint64(entry.NodeIDOf(h.name)))
	return r
}

func (r *referee) isApart(id entry.NodeID) bool {
	other := r.Roster().Find(id)
	return other != nil && other.Machine != r.Roster().Self.Machine
}

func (r *referee) refer(t *schedule.Task) {
	asked := &referral{t, t.Work, t.Run()}
	c := &agreement.Case{Position: t.Position, Gas: rerun.MostGas(t.Entry), Owner: asked}
	t.StopAsking = c.Void
	r.remote.loop.post(func() {
		self := r.panel.Roster().Self
		r.panel.Open(c)
		r.panel.Begin(c, agreement.Run{By: self, Sum: new(entry.Summer).Sum(&asked.work, asked.own), Outcome: asked.own})
	})
}

func (r *referee) Work(c *agreement.Case) entry.Work           { return c.Owner.(*referral).work }
func (r *referee) TakeInputs(*agreement.Case, entry.RunInputs) {}
func (r *referee) Patience() time.Duration                     { return 50 * ms }

func (r *referee) Decided(c *agreement.Case) {
	asked, o := c.Owner.(*referral), c.Agreed.Outcome
	r.panel.Close(c)
	if r.w.mark("host has a run matched by another node", r.host, o.Position); o != asked.own {
		r.w.mark("host is outvoted, and takes the others' outcome", r.host, o.Position)
	}
	r.graph.Agree(asked.task, o)
	r.work()
}

func (r *referee) FetchCode(_ []*agreement.Case, hashes []common.Hash, then func([][]byte)) {
	var all [][]byte
	r.remote.background(func() {
		for _, hash := range hashes {
			code, _ := r.library(hash)
			all = append(all, code)
		}
	}, func() { then(all) })
}
