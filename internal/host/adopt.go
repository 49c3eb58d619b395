package host

import (
	"slices"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/execute"
	"weft.dev/weft/internal/protocol"
	"weft.dev/weft/internal/schedule"
)

// crossCheckEvery is how often all participants run an entry, so that the audit
// has outcomes to compare which different groups computed.
const crossCheckEvery = 32

func crossChecked(en *entry.Entry) bool { return en.Position%crossCheckEvery == 0 }

// adopts reports whether to take an entry's outcome from its lead instead of running
// it. Then only one group has to keep up with a busy chain, and the rest need no inputs.
func (e *engine) adopts(en *entry.Entry) bool {
	return en.Groups[0] != e.env.Self.Group && !en.IsStep() && !crossChecked(en)
}

// adopt finishes a held task with its lead's outcome. If that is not to be had,
// or is damaged, the task runs here after all: nothing depends on the lead but speed.
func (e *engine) adopt(t *schedule.Task) {
	lead := t.Entry.Groups[0]
	hosts := e.env.Network.Hosts(lead)
	if own := e.env.Network.Hosts(e.env.Self.Group); e.standingBy() && len(own) > 0 {
		hosts = slices.Concat(own[:1], hosts) // spare the lead: this group is getting it anyway
	}
	e.awaitGroup(lead, hosts, &protocol.AwaitRequest{Position: t.Entry.Position, Whole: true}, func(outcome *entry.Outcome) {
		if outcome == nil || !e.intact(outcome) {
			e.change(func() { e.graph.Start(t) })
			return
		}
		for _, code := range outcome.Code {
			e.code.Add(crypto.Keccak256Hash(code), code)
		}
		e.metrics.fromLead.Inc()
		var watchers []watcher
		e.change(func() { watchers = e.finish(t, outcome) })
		for _, w := range watchers {
			w.tell(outcome)
		}
		e.unstored.raise()
	})
}

func (e *engine) intact(outcome *entry.Outcome) bool {
	x := e.executors.Get().(*execute.Executor)
	defer e.executors.Put(x)
	return x.Intact(outcome)
}
