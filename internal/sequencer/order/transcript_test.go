package order

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// TestTranscripts plays testdata; -rewrite regenerates the answers. The commands:
//
//	submit tx=T from=S nonce=N [read=(K,…)] [write=(K,…)] [asof=P] [calls=CODE] [code=CODE] [creates=A] [replaces=P]
//	       [tag=N] [after=N] [time=S] [ahead=BLOCKS] [independent] [logs=N] [speculative] [keyless] [ip=A]
//	              each line below it is one more submission in the same request
//	heat keys=(K,…) times=N [apart=MS]
//	              that many writes, whose answers are not shown
//	settle at=P from=S nonce=N [void]
//	hot keys=(K,…)
//	              says which of them are
//	rules version=N
//	              those of the proposals that follow, if they are not to be the newest
//	hear          a heartbeat, which is answered with the lane
//	wait ms=N
//	jump ms=N     the leader's clock jumps
//	orphans age=N [gateway=G]
//	restart       waits for a snapshot, and goes on from that
//
// A request comes from gateway=G, by default g1, or from lane=L, a node without clients.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		file := &cluster.File{Groups: 7, Anonymous: new(cluster.Quota)}
		p := &player{file: file, machine: New(file), wallMs: 1_000_000}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			p.out.Reset()
			p.play(t, command{d})
			return p.out.String()
		})
	})
}

type command struct{ *datadriven.TestData }

func (c command) words(name string) []string {
	arg, _ := c.Arg(name)
	return arg.Vals
}

func (c command) word(name string) string { return strings.Join(c.words(name), "") }

func (c command) number(name string) uint64 {
	n, _ := strconv.ParseInt(c.word(name), 10, 64)
	return uint64(n)
}

func address(name string) common.Address { return common.BytesToAddress([]byte(name)) }

func nameOf(a common.Address) string { return string(common.TrimLeftZeroes(a[:])) }

type player struct {
	rules   compat.Version
	file    *cluster.File
	machine *Machine
	wallMs  int64
	out     strings.Builder
}

func (p *player) say(format string, args ...any) { fmt.Fprintf(&p.out, format+"\n", args...) }

func (p *player) pass(ms int64) {
	p.wallMs += ms
	p.machine.Apply(&protocol.Proposal{Rules: p.rules, WallMs: p.wallMs})
}

func (p *player) play(t *testing.T, c command) {
	request := &protocol.SubmitRequest{Gateway: cmp.Or(c.word("lane"), c.word("gateway"), "g1"), LaneOnly: c.HasArg("lane")}
	switch c.Cmd {
	case "submit":
		request.Submissions = []protocol.Submission{p.submission(c)}
		for line := range strings.Lines(c.Input) {
			_, args, err := datadriven.ParseLine(line)
			if err != nil {
				t.Fatal(err)
			}
			request.Submissions = append(request.Submissions, p.submission(command{&datadriven.TestData{CmdArgs: args}}))
		}
		if c.HasArg("code") {
			request.Code = [][]byte{[]byte(c.word("code"))}
		}
	case "heat":
		p.heat(c, request)
		return
	case "settle":
		s := entry.Settlement{Position: entry.Position(c.number("at")), Sender: address(c.word("from")), Nonce: c.number("nonce"), Verdict: entry.Committed}
		if c.HasArg("void") {
			s.Verdict = entry.Void
		}
		request.Settled = []entry.Settlement{s}
	case "rules":
		p.rules = compat.Version(c.number("version"))
		return
	case "hot":
		for _, name := range c.words("keys") {
			key := &entry.Key{Address: address(name)}
			p.machine.findWriters(new(outlineOf(entry.Claims{{Key: *key}}, p.machine.View())))
			heat := p.machine.lastWriters[0].heat
			p.say("%s is %s", name, map[bool]string{true: "hot", false: "not hot"}[heat > busyHeat])
		}
		return
	case "hear":
		_, replies := p.machine.Apply(&protocol.Proposal{Rules: p.rules, WallMs: p.wallMs, Requests: []*protocol.SubmitRequest{request}})
		p.say("the lane is %s, in term %d", replies[0].Lane.Node, replies[0].Lane.Term)
		return
	case "beat": // each node sends a request every 100 ms, and says how long its work waits
		for range c.number("ms") / 100 {
			p.pass(100)
			for line := range strings.Lines(c.Input) {
				request := new(protocol.SubmitRequest)
				if _, err := fmt.Sscan(line, &request.Gateway, &request.WaitedMs); err != nil {
					t.Fatal(err)
				}
				request.LaneOnly = request.Gateway[0] == 'l'
				p.machine.Apply(&protocol.Proposal{Rules: p.rules, WallMs: p.wallMs, Requests: []*protocol.SubmitRequest{request}})
			}
		}
		p.say("the lane is %s, in term %d", p.machine.lane.Node, p.machine.lane.Term)
		return
	case "wait":
		for range c.number("ms") / 10 {
			p.pass(10)
		}
		return
	case "jump":
		p.pass(int64(c.number("ms")))
		p.say("block %d, time %d", p.machine.Head().Block, p.machine.Head().Time)
		return
	case "orphans":
		for _, e := range p.machine.Orphans(&protocol.OrphansRequest{Gateway: c.word("gateway"), AgeMs: uint32(c.number("age"))}).Entries {
			p.say("%d: nonce %d of %s", e.Position, e.Nonce, nameOf(e.Sender))
		}
		return
	case "restart":
		for p.machine.Snapshot() == nil {
			p.pass(10)
		}
		var err error
		if p.machine, err = Restore(p.file, p.machine.Snapshot()()); err != nil {
			t.Fatal(err)
		}
		return
	default:
		t.Fatalf("unknown command %q", c.Cmd)
	}
	batch, replies := p.machine.Apply(&protocol.Proposal{Rules: p.rules, WallMs: p.wallMs, Requests: []*protocol.SubmitRequest{request}})
	p.report(batch, replies[0])
}

func (p *player) heat(c command, request *protocol.SubmitRequest) {
	for i := range c.number("times") {
		name := []string{fmt.Sprint(c.word("keys"), i)}
		head := []string{fmt.Sprint(p.machine.Head().Position)}
		args := []datadriven.CmdArg{{Key: "tx", Vals: name}, {Key: "from", Vals: name}, {Key: "write", Vals: c.words("keys")}, {Key: "asof", Vals: head}}
		request.Submissions = []protocol.Submission{p.submission(command{&datadriven.TestData{CmdArgs: args}})}
		p.wallMs += int64(c.number("apart"))
		p.machine.Apply(&protocol.Proposal{Rules: p.rules, WallMs: p.wallMs, Requests: []*protocol.SubmitRequest{request}})
	}
}

func (p *player) submission(c command) protocol.Submission {
	a := entry.Attempt{Hash: crypto.Keccak256Hash([]byte(c.word("tx"))), Sender: address(c.word("from")), Nonce: c.number("nonce")}
	witness := entry.Witness{AsOf: entry.Position(c.number("asof"))}
	for _, use := range []string{"read", "write"} {
		for _, k := range c.words(use) {
			a.Claims = append(a.Claims, entry.Claim{Key: entry.Key{Address: address(k)}, Write: use == "write", Witness: witness})
		}
	}
	if c.HasArg("creates") {
		a.Claims = append(a.Claims, entry.Claim{Key: entry.Key{Address: address(c.word("creates")), Kind: entry.Code}, Write: true, Witness: witness})
	}
	if c.HasArg("calls") {
		witness = entry.Witness{Value: crypto.Keccak256Hash([]byte(c.word("calls"))), AsOf: entry.Forever}
		a.Claims = append(a.Claims, entry.Claim{Key: entry.Key{Address: address(c.word("calls")), Kind: entry.Code}, Witness: witness})
	}
	s := protocol.Submission{Attempt: a, Replaces: entry.Position(c.number("replaces")), Tag: c.number("tag"), Time: c.number("time")}
	s.Independent, s.Speculative, s.Attempt.LogClaim = c.HasArg("independent"), c.HasArg("speculative"), uint32(c.number("logs"))
	if c.HasArg("keyless") {
		s.Payer.Team = cluster.Anonymous
	}
	s.Payer.IP = c.word("ip")
	if c.HasArg("after") {
		s.After = []uint64{c.number("after")}
	}
	if head := p.machine.Head(); c.HasArg("ahead") {
		s.Ancestry = head.Ancestry
		for n := range c.number("ahead") {
			s.Ancestry = s.Ancestry.Next(head.Time, entry.MixSeed{}.Mix(head.Block+1+n))
		}
	}
	return s
}

func (p *player) report(batch *entry.Batch, reply *protocol.SubmitReply) {
	for _, s := range batch.Settled {
		p.say("%d is noted as %s", s.Position, map[entry.Verdict]string{entry.Committed: "committed", entry.Void: "void"}[s.Verdict])
	}
	for _, e := range batch.Entries {
		p.say("placed at %d, for groups %v", e.Position, e.Groups)
		for _, c := range e.Claims {
			if c.Writer != 0 {
				p.say("  %s comes from %d", nameOf(c.Address), c.Writer)
			}
		}
		if e.LogClaim > 0 {
			p.say("  its logs begin at index %d", e.FirstLog)
		}
		if e.NoDeploy {
			p.say("  it may not deploy")
		}
		if e.Previous != 0 {
			p.say("  void if %d is", e.Previous)
		}
	}
	for _, a := range reply.Admissions {
		switch a.Status {
		case protocol.Placed:
			if len(batch.Entries) == 0 {
				p.say("an earlier copy was placed at %d, writers %v", a.Place.Position, a.Writers)
			}
		case protocol.Duplicate:
			p.say("already at %d", a.Place.Position)
		case protocol.NonceUsed:
			if a.Next == protocol.ContractNonce {
				p.say("the sender is a contract")
			} else {
				p.say("nonce used; next is %d", a.Next)
			}
		case protocol.NonceGap:
			p.say("nonce gap; next is %d", a.Next)
		case protocol.Stale:
			p.say("stale witness")
		case protocol.UnknownCode:
			p.say("unknown code")
		case protocol.OtherBlock:
			p.say("other block")
		case protocol.Inexact:
			p.say("must be exact; writers %v", a.Writers)
		case protocol.Dependent:
			p.say("dependent")
		case protocol.Spoiled:
			p.say("spoiled")
		}
	}
}
