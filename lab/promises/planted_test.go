package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/lab/plant"
)

type edit = plant.Edit

// A plantedBug is put in on purpose, to show that the check of a promise can fail.
type plantedBug struct {
	name, breaks string
	needs        string // to show on real processes: a fault of the random scenario, a load, or nothing
	edits        []edit
}

var planted = []plantedBug{
	{"the log is acknowledged before it is synced", "O3", "blackout", []edit{
		{"sequencer/raftlog/log.go", "return l.file.SyncData()", "if l.size > 1<<17 { return nil }; return l.file.SyncData()"},
		// Or else the sequencers would notice what they lack, and wait.
		{"sequencer/raftlog/log.go", "return l.writeWatermark()", "if l.size > 1<<17 { return nil }; return l.writeWatermark()"}}},
	{"nobody adopts a dead gateway's void attempts", "S1", "gateway-void", []edit{
		{"gateway/submit/submit.go", "go p.adoptOrphans(ctx)", ""}}},
	{"a witness that is slightly out of date is believed", "P2", "", []edit{
		{"sequencer/order/order.go", "w.position > c.asOf {", "w.position > c.asOf+2 || w.position > c.asOf && c.key.Kind != entry.Storage {"}}},
	{"latest is a little old", "R1", "", []edit{
		{"gateway/ethapi/ref.go", "at = head.Point()", "at = head.Point(); at.Position = min(at.Position, head.Sealed)"}}},
	{"a duplicate gets the hash", "S8", "", []edit{
		{"gateway/ethapi/send.go", "if result.IsNew ||", "if true ||"}}},
	{"the block number does not wait", "B7", "", []edit{
		{"gateway/chain/block.go", "if number <= head.LastSealed() {", "if true {"}}},
	{"a read at a position sees the next", "P3", "", []edit{
		{"host/schedule/versions.go", "g.writersOf(&k, p)", "g.writersOf(&k, p+1)"}}},
	{"a range of logs lacks its first position", "E1", "", []edit{
		{"gateway/ethapi/logs.go", "c.filter, from.First, to.Last)", "c.filter, from.First+1, to.Last)"}}},
	{"the last nonce may be used again", "P4", "gateway-void", []edit{
		{"sequencer/order/senders.go", "	case a.Nonce < first,", "	case a.Nonce > 0 && a.Nonce+1 == first && len(pending) == 0:\n	case a.Nonce < first,"}}},
	{"a time-out is a refusal", "P4", "", []edit{
		{"gateway/ethapi/send.go", "Code: codeUnknown,", "Code: codeRefused,"}}},
	{"hosts wait for a silent group", "P5", "lone-entry", []edit{
		noForerunners,
		{"host/engine/inputs.go", "if e.env.Network.IsDown(g) {", "if false {"},
		{"host/engine/inputs.go", "overdue := time.AfterFunc(suspectAfter,", "overdue := time.AfterFunc(time.Hour,"}}},
	{"a contract that is entered again misses its own write", "P6", "", []edit{
		{"evm/world.go", "	sender      common.Address", "	sender, callee common.Address"},
		{"evm/statedb.go", "w.mark(*to, warm)", "w.mark(*to, warm); w.callee = *to"},
		{"evm/statedb.go", "current, _ := w.GetStateAndCommittedState(a, key)",
			"current, before := w.GetStateAndCommittedState(a, key); if a == w.callee && len(w.snapshots) > 2 { return before }"}}},
	{"a sequencer that forgot votes without hearing the others", "P7", "forget", []edit{
		{"sequencer/consensus/recovery.go", "	case enough && !voter:", "	case members.Index > 0 && r.ticks > surveyTicks:\n		r.commit = 0\n		n.join(t.term, n.last(), false)\n	case enough && !voter:"},
		// Or else the other nodes' proofs would stop the log.
		{"sequencer/rejoin/examiner.go", "return p.Seq > 0 &&", "return false &&"},
		{"platform/peers/proof.go", "p.Seq == 0 ||", "true ||"}}},
	{"a host answers from an old disk", "P7", "stale-host", []edit{
		{"host/engine/serve.go", "if request.At > e.graph.Watermark() {", "if request.At > e.graph.Watermark() && e.IsCurrent() {"},
		{"host/engine/serve.go", "if !e.follower.placed {", "if false {"},
		{"platform/roster/lease.go", "k.lease.left() > 0:", "true:"}, // which would stop a host that is cut off, too
		{"host/replica.go", "err = r.link(ctx)", "_ = r.link"},       // and so would this
		{"host/schedule/versions.go", "if p > g.watermark {", "if p > g.watermark && newest {"}}},
	{"relays prune while history is dead", "H3", "kill-writer", []edit{hastyPruning}},
	{"relays prune while history's store is away", "H3", "store-away", []edit{hastyPruning}},
	{"wrong predictions go unconfirmed", "P2", "hot-pool", []edit{wrongPredictions, unconfirmed}},
	{"a client may take all", "L10", "abuser", []edit{{"gateway/share/share.go", "!fair.HasRoom(p.held[client], p.free)", "!fair.HasRoom(0, p.free)"}}},
	{"the EVM allows one more code", "S7", "abuser", []edit{{"evm/codelimit.go", "len(c.different) > limits.Codes", "len(c.different) > limits.Codes+1"}}},
}

func plantedNamed(t *testing.T, name string) plantedBug {
	i := slices.IndexFunc(planted, func(b plantedBug) bool { return b.name == name })
	if i < 0 {
		t.Fatalf("no planted bug is called %q", name)
	}
	return planted[i]
}

// A catcher is a quick test that a planted bug must fail, with some words. No race decides that:
// it runs a step function, the simulation, or nodes on the fake clock.
type catcher struct{ folder, test, says string }

const basics = "lab/cases/basics"

var catchers = map[string]catcher{
	"the log is acknowledged before it is synced":              {"internal/sequencer/raftlog", "TestTheEndOfALongFileSurvivesALossOfPower", "acknowledged entries are left"},
	"nobody adopts a dead gateway's void attempts":             {"internal/gateway/submit", "TestAnOrphanRunsAlthoughHostsHavePrunedItsOutcome", "until the transaction has run"},
	"a witness that is slightly out of date is believed":       {"lab/sim", "TestSeeds", "P2: a witness"},
	"latest is a little old":                                   {basics, "TestLatestHasEveryReceiptThatWasGiven", "at latest the count is"},
	"a duplicate gets the hash":                                {basics, "TestASecondSendOfWhatHasRunIsAlreadyKnown", "is not called known"},
	"the block number does not wait":                           {basics, "TestTheBlockNumberNamesABlockThatHasEnded", "took a transaction after"},
	"a read at a position sees the next":                       {basics, "TestAReadAtAPositionSeesNoLaterOne", "the count is"},
	"a range of logs lacks its first position":                 {basics, "TestARangeOfLogsHasBothItsEnds", "the range has the logs of"},
	"the last nonce may be used again":                         {basics, "TestTheLogRefusesASendersLastNonce", "is not called used"},
	"a time-out is a refusal":                                  {basics, "TestASendThatTimesOutIsNotRefused", "is not called unknown"},
	"hosts wait for a silent group":                            {"internal/gateway/submit", "TestALeadDoesNotWaitForEverForAnInputOfAHungGroup", "has no outcome after"},
	"a contract that is entered again misses its own write":    {basics, "TestAContractThatIsEnteredAgainSeesItsOwnWrites", "the count is"},
	"a sequencer that forgot votes without hearing the others": {"internal/sequencer/consensus", "TestForgottenRecordIsWaitedFor", "but another"},
	"a host answers from an old disk":                          {basics, "TestAHostWithAnOldDiskGivesNoOldValue", "gives the old value"},
	"relays prune while history is dead":                       {basics, "TestNothingIsPrunedWhileHistoryIsDead", "a block that is not sealed"},
	"relays prune while history's store is away":               {basics, "TestNothingIsPrunedWhileHistorysStoreIsAway", "a block that is not sealed"},
	"wrong predictions go unconfirmed":                         {"lab/sim", "TestSeeds", "has computed nothing wrongly"},
	"a client may take all":                                    {"internal/gateway/share", "TestGreedyClientsLeaveSomeForTheNext", "one after another they got"},
	"the EVM allows one more code":                             {"internal/evm/execute", "TestTheCodeLimitFailsARunAsTheOracleSays", "want reverted"},
}

var hastyPruning = edit{"relay/sealed.go", "if len(nodes) == 0 {", "if true {"}

// wrongPredictions changes what one of a lane's attempts in eight is predicted to write. Those after it are predicted on that, and first run on it.
var wrongPredictions = edit{"lane/serial/chain.go", "c.setUses(a, p.uses)",
	"for i := range p.uses { if u := &p.uses[i]; u.write && u.cell.key.Kind == entry.Storage && (c.numbered+l.Counts.Reruns)%8 == 0 { u.out[31] ^= 1 } }; c.setUses(a, p.uses)"}

// unconfirmed takes an ordered entry's first run as final, whatever its inputs turn out to be.
var unconfirmed = edit{"attempt/finish/worker.go", "&& slices.Equal(a.early.Inputs, on.Inputs) {", "{"}

// wrongRuns adds one to the gas of every entry that runs in the node that WEFT_WRONG names, whatever its role.
var wrongRuns = []edit{
	{"evm/execute/execute.go", `"slices"`, `"os"; "slices"`},
	{"evm/execute/execute.go", "o.Digest = x.digest(*o, e.Rules)", `if slices.Contains(os.Args, os.Getenv("WEFT_WRONG")) { o.GasUsed++; for i := range o.Changes { if o.Changes[i].Key.Kind == entry.Storage { o.Changes[i].After[0]++ } } }; o.Digest = x.digest(*o, e.Rules)`},
}

func TestEveryPlantedBugStillApplies(t *testing.T) {
	plant.Apply(t, t.TempDir(), wrongRuns)
	for _, bug := range planted {
		plant.Apply(t, t.TempDir(), bug.edits)
	}
}

func TestEveryPlantedBugIsShown(t *testing.T) {
	source := string(must(os.ReadFile("planted_runs_test.go")))
	for _, bug := range planted {
		if _, ok := catchers[bug.name]; !ok && !strings.Contains(source, fmt.Sprintf("catch(t, %q)", bug.name)) {
			t.Errorf("no test shows %q: add one to catchers", bug.name)
		}
	}
	for name, c := range catchers {
		defines := func(path string) bool { return bytes.Contains(must(os.ReadFile(path)), []byte("func "+c.test+"(")) }
		if plantedNamed(t, name); !slices.ContainsFunc(must(filepath.Glob(filepath.Join("../..", c.folder, "*_test.go"))), defines) {
			t.Errorf("%s no longer has %s, which caught %q", c.folder, c.test, name)
		}
	}
}

// noForerunners is no bug. Forerunners would finish a lone entry, and then nobody needs its group.
var noForerunners = edit{File: "model/cluster/forerunners.go", Old: "if len(chosen) < leastForerunners && ", New: "if false && "}
