package sim

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/sequencer/order"
)

// replayOnGroups applies the run's Raft log to a network with another number of
// groups. Placement must decide no fate: even the same attempts have to be void.
func (w *world) replayOnGroups(groups int) {
	file := *w.file
	file.Groups = groups
	machine, graphs := order.New(&file), make([]*schedule.Graph, groups)
	for g := range graphs {
		graphs[g] = schedule.New(entry.Group(g), 0)
	}
	library := func(hash common.Hash) ([]byte, bool) { return w.log.code[hash], true }
	sameChange := func(a, b entry.Change) bool { return a.Key == b.Key && a.Before == b.Before && a.After == b.After }

	var decoded order.Record
	for _, proposal := range w.log.proposals {
		must(decoded.Prepare(proposal, machine.View()))
		machine.ApplyRecord(&decoded)
		packed := decoded.Batch()
		batch, err := packed.Unpack()
		must(err)
		for _, e := range batch.Entries {
			for _, g := range e.Groups {
				graph := graphs[g]
				graph.Add(e, nil)
				for _, need := range graph.Needs() {
					graph.Learn(graphs[need.Group].Task(need.Position).Outcome.Keep(need.Group))
				}
				task := graph.Ready(nil)[0]
				got, want := runTask(w.withExecutor, task, library), w.history.outcomes[e.Position]
				if !sameReceipt(got, want) || !slices.EqualFunc(got.Changes, want.Changes, sameChange) {
					failf("position %d has verdict %d on %d groups and %d on %d, or other effects", e.Position, got.Verdict, groups, want.Verdict, w.file.Groups)
				}
				graph.Agree(task, got)
			}
		}
	}
}
