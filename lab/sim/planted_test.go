package sim

import (
	"slices"
	"testing"

	"weft.dev/weft/lab/plant"
)

type edits = []plant.Edit

const (
	panel     = "attempt/agreement/"
	pool      = "gateway/txpool/"
	laneLoop  = "lane/serial/"
	finisher  = "attempt/finish/"
	aheadCore = "forerunner/ahead/"
)

var (
	unnamedBlock = edits{
		{"attempt/predict/run.go", "if r.Result.ReadTime {", "if false {"},
		{"attempt/predict/run.go", "if r.Result.ReadNumber {", "if false {"},
		{"attempt/predict/log.go", "if !r.Result.ReadNumber && !r.Result.ReadTime && r.NotBefore == 0 {", "if true {"},
	}
	unnamedSecond = plant.Edit{File: "../lab/sim/check.go", Old: "w.checkAgreed(&s)"} // so that only a wrong answer fails
	endlessVoids  = edits{{"sequencer/order/order.go", "voids >= maxVoids", "false"}}
)

// planted has bugs, with words of the failure that some seed must report.
var planted = []struct {
	name, failure string
	edits         edits
}{
	{"attempts do not name their block, and voids have no bound", "a livelock", slices.Concat(unnamedBlock, endlessVoids)},
	{"attempts do not name their block", "a livelock", unnamedBlock},
	{"a run on predicted inputs is final", "has computed nothing wrongly", edits{{finisher + "worker.go", " && slices.Equal(a.early.Inputs, on.Inputs) {", " {"}}},
	{"a predicted input passes for its witness", ": P", edits{{finisher + "worker.go", "w.inputs[i] = a.Claims[i].Value", "if w.inputs[i] = a.Claims[i].Value; a.Inputs != nil { w.inputs[i] = a.Inputs[i] }"}}},
	{"a predicted input passes for another node's output", ": P", edits{{finisher + "questions.go", "case output.Verdict != 0:",
		"case output.Verdict != 0: a := q.attempt; for i := range a.Inputs { if a.Claims[i].Key == q.source.Key { output.Value = a.Inputs[i] } }"}}},
	{"a void entry passes on its witness", ": P", edits{{"sequencer/feed/outputs.go", "case e.Claims[i].Writer == 0:", "case true:"}}},
	{"a borrowed entry is run on its witnesses", ": P", edits{{finisher + "borrow.go", "writer != 0 {", "false {"}}},
	{"an admission's inputs are passed over", ": P", edits{{finisher + "worker.go", "w.inputs[i] = value", "_, _ = i, value"}}},
	{"an input that is not to be had is taken from its witness", ": P", edits{{finisher + "worker.go", "case isFinal:", "case true || isFinal:"}}},
	{"the sender's previous verdict is not compared", "has computed nothing wrongly", edits{{finisher + "worker.go", "a.early.Doomed == on.Doomed && ", ""}}},
	{"a forerunner takes a witness for an input that it lacks", "forerunner", edits{{aheadCore + "graph.go", "in.writer >= n.position {\n\t\t\treturn false", "in.writer >= n.position {\n\t\t\tn.job.inputs = nil\n\t\t\treturn true"}}},
	{"a forerunner passes over the sender's previous verdict", "forerunner", edits{{aheadCore + "worker.go", "j.work.Doomed = told.verdict == entry.Void; ", ""}}},
	{"a forerunner keeps its runs after a settlement has differed", "forerunner", edits{{aheadCore + "ahead.go", "f.Differed = n.position\n\t\tf.startAfter(f.last.Position)", ""}}},
	{"one run is enough", ": P", edits{{panel + "agreement.go", "for k := range i {", "for k := range i + 1 {"}, {panel + "agreement.go", "areApart := ", "areApart := i == k || "}, unnamedSecond}},
	{"two runs on one machine are enough", ": P", edits{{panel + "agreement.go", "areApart := ", "areApart := true || "},
		{panel + "reruns.go", "if l := p.first(c, isNew); l != nil {", "if l := p.first(c, func(l *link) bool { return l.Machine == p.roster.Self.Machine || isNew(l) && c.asked != nil }); l != nil {"}, unnamedSecond}},
	{"what has built on a wrong run is not run again", ": P", edits{{finisher + "hold.go", "if a.hasSupersededInput() {", "if false {"}, {finisher + "hold.go", "return !in.from.isAgreed", "return false"}}},
	{"a host's answer to a resend is not checked", ": P", edits{{finisher + "hosts.go", "case rpc.CodeOf(err) == rpc.Pruned:", "case true || rpc.CodeOf(err) == rpc.Pruned:"}}},
	{"no second machine checks a sender", ": P", edits{{"gateway/signers/signers.go", "return tx.Nonce == 0 || ", "return "}}},
	{"a prediction passes for a witness", "P2: a witness", edits{{laneLoop + "events.go", "u.cell.base, u.cell.baseAt = u.out, position", "u.cell.base, u.cell.baseAt, u.cell.witness.Value = u.out, position, u.out"}}},
	{"a refusal does not look at the nonce", "P4: a duplicate", edits{{pool + "refusal.go", " || j.sender.free > j.tx.Nonce)", ")"}}},
	{"an unanswered submission is forgotten", "P4: a refused", edits{{pool + "refusal.go", "(j.exposure == unsent || refusal.Expired):", "true:"}}},
	{"whatever joins a job is new", "new, which had its position", edits{{pool + "job.go", "r.novelty == proven", "true"}}},
	{"an entry may emit more logs than it claimed", "log indices", edits{{"evm/execute/execute.go", "len(r.Logs) > int(s.entry.LogRoom())", "false"}}},
	{"any attempt may claim very many logs", "log indices", edits{{"sequencer/order/order.go", "logs > limits.OrdinaryLogs", "false"}}},
	{"a retry may deploy", "may deploy", edits{{"sequencer/order/senders.go", "e.NoDeploy = last.NoDeploy", ""}}},
	{"a retry loses its deadline", "has the deadline", edits{{"sequencer/order/senders.go", "e.Deadline = last.Deadline", ""}}},
	{"the lane drops a deadline", "has the deadline", edits{{laneLoop + "chain.go", ", Deadline: j.Deadline", ""}}},
	{"a host's run counts without a match", ": P", edits{{"host/schedule/agree.go", "case !t.needsEVM():", "case true:"}}},
	{"any settlement matches a host's run", ": P", edits{{"host/schedule/agree.go", "note.Covers(o) && ", ""}}},
	{"nothing is shed", "there is room for only", edits{{pool + "room.go", "case r.AdmitsStaying(", "case true || r.AdmitsStaying("}}},
	{"a lane's cell is never dropped", "the lane of", edits{{laneLoop + "chain.go", "l.chain.release(a.uses)", ""}}},
	{"a lane's repair passes no output on", "the lane of", edits{{laneLoop + "repair.go", "l.chain.passOnWrites(a)", ""}}},
	{"a worker's run always stands", "the lane of", edits{{laneLoop + "strand.go", "stands := p.stands()", "stands := true"}}},
	{"credit that returns wakes nobody", "holds credit", edits{{pool + "window.go", "p.grantCredit(next, w)\n\t\tp.wake(next)", "p.grantCredit(next, w)"}}},
	{"the leader keeps counting what a restarted follower once acknowledged", "which it knows only", edits{
		{"sequencer/consensus/recovery.go", "if f, ok := n.follower(peer); ok {", "if f, ok := n.follower(peer); ok && false {"}}},
}

func TestEveryPlantedBugStillApplies(t *testing.T) {
	for _, bug := range planted {
		plant.Apply(t, t.TempDir(), bug.edits)
	}
}
