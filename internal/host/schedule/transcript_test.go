package schedule

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// TestTranscripts plays testdata on a host of group a; -rewrite regenerates the answers. The commands:
//
//	add|hold|recompute at=P [read=(CLAIM,…)] [write=(CLAIM,…)] [previous=b4] [lead=b] [tx]     only with tx does its run need a match
//	settle at=P [inputs=(CLAIM,…)] [void] [digest=D] [agreed|by=near|by=far]     recompute takes these too, or just "settled", for an entry that is settled
//	urge|start at=P
//	urge-through at=P
//	unsettled
//	finish at=P [void] [digest=D]     adds 1 to each key written, unless void
//	agree at=P values=(CLAIM,…)     what two runs have given
//	learn at=P values=(CLAIM,…) [void]
//	defer at=P ahead=SET …     like hold
//	tell at=P     another replica's outcome
//	round
//	run-through at=P
//	newest key=K
//	store
//	forget
//
// The claim b1<4=102@2 is on key 1 of group b, last written by 4, and witnessed to be 102 as of 2.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		g := New(0, 0)
		g.IsApart = func(id entry.NodeID) bool { return id == entry.NodeIDOf("far") }
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			play(t, g, d, &out)
			for _, task := range g.Urged() {
				fmt.Fprintf(&out, "asks group %c for the inputs of %d\n", 'a'+task.Entry.Groups[0], task.Entry.Position)
			}
			for _, need := range g.Needs() {
				fmt.Fprintf(&out, "needs %d from group %c\n", need.Position, 'a'+need.Group)
			}
			for _, task := range g.Unmatched() {
				fmt.Fprintf(&out, "has others run %d\n", task.Position)
			}
			for _, task := range g.Ready(nil) {
				fmt.Fprintln(&out, describe(task))
			}
			return out.String()
		})
	})
}

var claimSyntax = regexp.MustCompile(`^([a-z])(\d+)(?:<(\d+))?(?:=(\d+))?(?:@(\d+))?$`)

func claims(d *datadriven.TestData, name string) (all entry.Claims) {
	arg, _ := d.Arg(name)
	for _, text := range arg.Vals {
		parts := claimSyntax.FindStringSubmatch(text)
		number := func(i int) byte { n, _ := strconv.Atoi(parts[i]); return byte(n) }
		all = append(all, entry.Claim{
			Key: entry.Key{Address: common.Address{text[0], number(2)}}, Write: name == "write", Group: entry.Group(text[0] - 'a'),
			Writer: entry.Position(number(3)), Witness: entry.Witness{Value: common.Hash{number(4)}, AsOf: entry.Position(number(5))},
		})
	}
	return all
}

func describe(t *Task) string {
	s := fmt.Sprintf("%d is ready:", t.Entry.Position)
	for i, c := range t.Entry.Claims {
		s += fmt.Sprintf(" %c%d=%d", c.Address[0], c.Address[1], t.Inputs[i][0])
	}
	if t.Doomed {
		s += ", doomed"
	}
	if t.Begin(); t.Shortcut.Outcome != nil {
		s += fmt.Sprintf(", with a shortcut to digest %d", t.Shortcut.Digest)
	}
	if t.Depth > 0 {
		s += fmt.Sprintf(", at depth %d", t.Depth)
	}
	return s
}

func digest(d *datadriven.TestData) (n uint64) {
	if arg, ok := d.Arg("digest"); ok {
		n, _ = strconv.ParseUint(arg.Vals[0], 10, 64)
	}
	return n
}

// settlement has no inputs unless the command gives some.
func settlement(d *datadriven.TestData, e *entry.Entry, verdict entry.Verdict) *entry.Settlement {
	note, inputs := &entry.Settlement{Position: e.Position, Verdict: verdict}, make([]common.Hash, len(e.Claims))
	for _, given := range claims(d, "inputs") {
		inputs[slices.IndexFunc(e.Claims, func(c entry.Claim) bool { return c.Key == given.Key })] = given.Value
		note.Inputs = e.PackInputs(inputs)
	}
	if by, ok := d.Arg("by"); ok {
		note.Source = entry.NodeIDOf(by.Vals[0])
	}
	if note.Digest = digest(d); note.Digest != 0 {
		note.Receipt = 1
	}
	if d.HasArg("agreed") {
		note.Second = 1
	}
	return note
}

func play(t *testing.T, g *Graph, d *datadriven.TestData, out *strings.Builder) {
	var at uint64
	d.MaybeScanArgs(t, "at", &at)
	e := &entry.Entry{Place: entry.Place{Position: entry.Position(at)}}
	e.Claims = append(claims(d, "write"), claims(d, "read")...)
	for _, c := range claims(d, "previous") {
		e.Previous, e.PreviousGroup = entry.Position(c.Address[1]), c.Group
	}
	lead := "a"
	d.MaybeScanArgs(t, "lead", &lead)
	e.Groups = []entry.Group{entry.Group(lead[0] - 'a')}
	o := &entry.Outcome{Position: e.Position, Verdict: entry.Committed, Digest: digest(d)}
	if d.HasArg("tx") {
		e.Raw = []byte{1}
	}
	if d.HasArg("void") {
		o.Verdict = entry.Void
	}
	switch d.Cmd {
	case "add":
		g.Add(e, nil)
	case "hold":
		g.Hold(e, nil)
	case "settle":
		if !g.Settle(settlement(d, g.Task(e.Position).Entry, o.Verdict)) {
			fmt.Fprintln(out, "it is of no use")
		}
	case "urge":
		g.Urge(g.Task(e.Position))
	case "urge-through":
		g.UrgeThrough(e.Position)
	case "start":
		g.Start(g.Task(e.Position))
	case "unsettled":
		fmt.Fprintln(out, g.Unsettled(3))
	case "recompute":
		var note *entry.Settlement
		if d.HasArg("inputs") || d.HasArg("settled") {
			note = settlement(d, e, o.Verdict)
		}
		g.Recompute(e, note, nil)
	case "learn", "agree":
		for _, c := range claims(d, "values") {
			o.Changes = append(o.Changes, entry.Change{Key: c.Key, After: c.Value})
		}
		if d.Cmd == "learn" {
			g.Learn(o)
		} else {
			g.Agree(g.Task(e.Position), o)
		}
	case "defer":
		var ahead uint64
		d.ScanArgs(t, "ahead", &ahead)
		g.Defer(NewTask(e, 0, nil), ahead)
	case "tell":
		g.Tell(Told{e.Position, entry.RunOutcome{1}})
	case "round":
		if late := g.NextRound(); late != 0 {
			fmt.Fprintf(out, "the replicas %b are late\n", late)
		}
	case "run-through":
		g.RunThrough(e.Position)
	case "finish":
		task := g.Task(e.Position)
		for i, c := range task.Entry.Claims {
			after := task.Inputs[i]
			if o.Verdict != entry.Void {
				after[0]++
			}
			if c.Write {
				o.Changes = append(o.Changes, entry.Change{Key: c.Key, After: after})
			}
		}
		g.Finish(task, o)
	case "newest":
		if v := g.Newest(claims(d, "key")[0].Key); v.Stored {
			fmt.Fprintf(out, "as stored, as of %d\n", v.AsOf)
		} else {
			fmt.Fprintf(out, "%d as of %d\n", v.Value[0], v.AsOf)
		}
	case "store":
		tasks, through := g.Prefix()
		fmt.Fprintf(out, "stores %d outcomes, through %d\n", len(tasks), through)
		g.Stored(len(tasks))
	case "forget":
		g.Forget()
	default:
		t.Fatalf("unknown command %q", d.Cmd)
	}
}
