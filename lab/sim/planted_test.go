package sim

import (
	"slices"
	"testing"

	"weft.dev/weft/lab/plant"
)

type edits = []plant.Edit

const (
	pool     = "gateway/txpool/"
	laneLoop = "lane/serial/"
	finisher = "attempt/finish/"
)

var (
	unnamedBlock = edits{
		{"attempt/predict/run.go", "if r.Result.ReadTime {", "if false {"},
		{"attempt/predict/run.go", "if r.Result.ReadNumber {", "if false {"},
		{"attempt/predict/log.go", "if !r.Result.ReadNumber && !r.Result.ReadTime && r.NotBefore == 0 {", "if true {"},
	}
	endlessVoids = edits{{"sequencer/order/order.go", "voids >= maxVoids", "false"}}
)

// planted has bugs, with words of the failure that some seed must report.
var planted = []struct {
	name, failure string
	edits         edits
}{
	{"attempts do not name their block, and voids have no bound", "a livelock", slices.Concat(unnamedBlock, endlessVoids)},
	{"attempts do not name their block", "a livelock", unnamedBlock},
	{"a run on predicted inputs is final", ": P", edits{{finisher + "resolve.go", " || !slices.Equal(r.work.Inputs, a.work.Inputs) {", " {"}}},
	{"a predicted input passes for its witness", ": P", edits{{finisher + "resolve.go", "a.work.Inputs[i] = c.Value", "_ = c.Value"}}},
	{"a predicted input passes for another node's output", ": P", edits{{finisher + "resolve.go", "q.take(output)", "q.take(protocol.Output{Verdict: output.Verdict, Value: a.Inputs[max(q.claim, 0)]})"}}},
	{"the sender's previous verdict is not compared", ": P", edits{{finisher + "resolve.go", "r.work.Doomed != a.work.Doomed || ", ""}}},
	{"a prediction passes for a witness", "P2: a witness", edits{{laneLoop + "events.go", "u.cell.base, u.cell.baseAt = u.out, position", "u.cell.base, u.cell.baseAt, u.cell.witness.Value = u.out, position, u.out"}}},
	{"a refusal does not look at the nonce", "P4: a duplicate", edits{{pool + "refusal.go", " || j.sender.free > j.tx.Nonce)", ")"}}},
	{"an unanswered submission is forgotten", "P4: a refused", edits{{pool + "refusal.go", "err == nil && j.exposure == unsent:", "err == nil:"}}},
	{"whatever joins a job is new", "new, which had its position", edits{{pool + "job.go", "r.novelty == proven", "true"}}},
	{"an entry may emit more logs than it claimed", "log indices", edits{{"evm/execute/execute.go", "len(r.Logs) > int(s.entry.LogRoom())", "false"}}},
	{"any attempt may claim very many logs", "log indices", edits{{"sequencer/order/order.go", "logs > limits.OrdinaryLogs", "false"}}},
	{"a retry may deploy", "may deploy", edits{{"sequencer/order/senders.go", "a.Entry.NoDeploy = pending[i].Entry.NoDeploy", ""}}},
	{"nothing is shed", "there is room for only", edits{{pool + "room.go", "case r.staying.admits(", "case true || r.staying.admits("}}},
	{"credit that returns wakes nobody", "holds credit", edits{{pool + "credit.go", "p.grant(next, f)\n\t\tp.wake(next)", "p.grant(next, f)"}}},
	{"a lane's cell is never dropped", "the lane of", edits{{laneLoop + "chain.go", "c.users--", ""}}},
	{"the leader keeps counting what a restarted follower once acknowledged", "which it knows only", edits{
		{"sequencer/consensus/recovery.go", "if f, ok := n.follower(peer); ok {", "if f, ok := n.follower(peer); ok && false {"}}},
}

func TestEveryPlantedBugStillApplies(t *testing.T) {
	for _, bug := range planted {
		plant.Apply(t, t.TempDir(), bug.edits)
	}
}
