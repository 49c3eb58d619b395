package txpool_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// TestTranscripts plays testdata on two gateways and a lane; -rewrite regenerates the answers. The commands:
//
//	send          each line below it is a transaction: NAME to=T [from=S] [nonce=N] [value=N] [client=C] [gateway=N] [after=MS]
//	prepare       the same, but only the answers are shown
//	flood to=T calls=N
//	              so many calls of the client "flood", which are not shown
//	heat contract=T
//	              makes its slot 0 hot
//	deafen gateway=N
//	              it gets no more updates
//	pause group=N, resume group=N
//	wait ms=N
//	status        where transactions wait, and what has become of the flood
//	lane          what the lane has done
//
// Each but the last two lets 50 ms pass, unless it has ms=N.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newStory(t)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.out.Reset()
			s.play(t, d)
			return s.out.String()
		})
	})
}

// A story is a transcript in the making. A nil one notes nothing.
type story struct {
	n        *network
	out      strings.Builder
	isQuiet  bool
	accounts map[string]account
	names    map[common.Address]string
	txs      map[common.Hash]string
	tickets  map[uint64]string
	placed   map[entry.Position]string
	flood    []*submission
}

// storyAddress puts bob and far in group 1, and the rest in group 0.
func storyAddress(name string) common.Address {
	if name == "bob" || name == "far" {
		return addressIn(1, name)
	}
	return addressIn(0, name)
}

func newStory(t *testing.T) *story {
	s := &story{accounts: map[string]account{}, names: map[common.Address]string{}, txs: map[common.Hash]string{}, tickets: map[uint64]string{}, placed: map[entry.Position]string{}}
	count := func() *program.Program {
		return program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE)
	}
	contracts := map[common.Address]cluster.Account{
		storyAddress("pool"): {Code: count().Bytes()},
		storyAddress("far"):  {Code: count().Bytes()},
		storyAddress("nft"):  {Code: mint().Bytes()},
		// It counts, and reads the slot that the slot of that number names.
		storyAddress("raffle"): {Code: count().Op(vm.SLOAD, vm.SLOAD).Bytes(), Storage: map[common.Hash]common.Hash{word(1): word(70), word(2): word(70), word(3): word(90), word(4): word(70)}},
	}
	alice := (&network{}).newAccount()
	contracts[alice.address()], s.names[alice.address()] = cluster.Account{Balance: (*hexutil.Big)(big.NewInt(1000))}, "alice"
	s.n = start(t, setup{gateways: 2, waiting: 100, contracts: contracts})
	s.n.story, s.n.noPages, s.accounts["alice"] = s, true, s.n.newAccount()
	return s
}

type arguments []datadriven.CmdArg

func (a arguments) word(name string) string {
	arg, _ := (&datadriven.TestData{CmdArgs: a}).Arg(name)
	return strings.Join(arg.Vals, "")
}

func (a arguments) number(name string) int {
	n, _ := strconv.Atoi(a.word(name))
	return n
}

func (s *story) play(t *testing.T, d *datadriven.TestData) {
	n, args := s.n, arguments(d.CmdArgs)
	s.isQuiet = d.Cmd == "prepare" || s.flood != nil
	switch d.Cmd {
	case "send", "prepare":
		for line := range strings.Lines(d.Input) {
			name, args, err := datadriven.ParseLine(line)
			if err != nil {
				t.Fatal(err)
			}
			n.pass(time.Duration(arguments(args).number("after")) * ms)
			s.send(name, args)
		}
	case "flood":
		s.isQuiet, s.flood = true, n.burst("flood", args.number("calls"), storyAddress(args.word("to")), nil)
	case "heat":
		n.heat(entry.Key{Address: storyAddress(args.word("contract"))})
	case "deafen":
		n.gateways[args.number("gateway")].holdAnswers[updates] = true
	case "pause", "resume":
		n.down[args.number("group")] = d.Cmd == "pause"
	case "wait":
	case "status":
		s.status()
		return
	case "lane":
		c := n.lane.Counts
		fmt.Fprintf(&s.out, "offers: %d, runs: %d, steps aside: %d, attempts on a guess: %d, run again: %d, void: %d\n", c.Offers, c.Runs, c.StepsAside, c.Guesses, c.Reruns, c.Voids)
		return
	default:
		t.Fatalf("there is no command %q", d.Cmd)
	}
	n.pass(time.Duration(cmp.Or(args.number("ms"), 50)) * ms)
}

func (s *story) send(name string, args arguments) {
	from, to := cmp.Or(args.word("from"), "sender of "+name), storyAddress(args.word("to"))
	if _, known := s.accounts[from]; !known {
		s.accounts[from] = s.n.newAccount()
	}
	tx := s.accounts[from].pay(uint64(args.number("nonce")), to, int64(args.number("value")), nil)
	s.txs[tx.Hash], s.names[tx.From], s.names[to] = name, from, args.word("to")
	s.n.gateways[args.number("gateway")].takeFrom(cmp.Or(args.word("client"), "client"), tx)
}

func (s *story) status() {
	for _, g := range s.n.gateways {
		inState := g.Status().InState
		for _, state := range slices.Sorted(maps.Keys(inState)) {
			if count := inState[state]; count > 0 && s.flood == nil {
				fmt.Fprintf(&s.out, "%s: %d wait for: %s\n", g.name, count, state)
			} else if count > len(s.flood)/2 { // the exact figures follow the lane's tuning
				fmt.Fprintf(&s.out, "%s: most of the flood waits for: %s\n", g.name, state)
			}
		}
	}
	answers := map[string]bool{}
	for _, f := range s.flood {
		if f.answered {
			answers[describeAnswer(f)] = true
		}
	}
	for _, answer := range slices.Sorted(maps.Keys(answers)) {
		fmt.Fprintf(&s.out, "some of the flood: %s\n", answer)
	}
}

// say writes a line about a transaction that has a name.
func (s *story) say(name, format string, args ...any) {
	if name != "" && !s.isQuiet {
		fmt.Fprintf(&s.out, format+"\n", args...)
	}
}

func (s *story) describeKey(k entry.Key) string {
	what := map[entry.Kind]string{entry.Balance: ".balance", entry.Nonce: ".nonce", entry.Code: ".code", entry.Storage: fmt.Sprintf("[%d]", k.Slot.Big())}
	return s.names[k.Address] + what[k.Kind]
}

func (s *story) fetched(node string, group entry.Group, wants []protocol.Want) {
	if s == nil {
		return
	}
	var keys []string
	for _, want := range wants {
		keys = append(keys, s.describeKey(want.Key))
	}
	s.say(node, "%s asks group %d for %s", node, group, strings.Join(keys, ", "))
}

func (s *story) submitted(request *protocol.SubmitRequest, reply *protocol.SubmitReply) {
	if s == nil {
		return
	}
	for _, settlement := range request.Settled {
		if name := s.placed[settlement.Position]; settlement.Verdict == entry.Void {
			s.say(name, "%s settles position %d as void", request.Gateway, settlement.Position)
		}
	}
	for i, admission := range reply.Admissions {
		name := s.txs[request.Submissions[i].Attempt.Hash]
		s.placed[admission.Place.Position] = name
		s.say(name, "%s submits %s: %s", request.Gateway, name, s.describeAdmission(&admission))
	}
}

func (s *story) describeAdmission(admission *protocol.Admission) string {
	switch admission.Status {
	case protocol.Placed:
	case protocol.Dependent:
		return "it would depend on an entry that is not settled"
	case protocol.UnknownCode:
		return "the log lacks its code"
	default:
		return fmt.Sprint("turned down with status ", admission.Status)
	}
	text := fmt.Sprint("placed at ", admission.Place.Position)
	for _, c := range s.n.log[admission.Place.Position-1].Claims {
		if c.Writer != 0 {
			text += fmt.Sprintf(", with %s from %d", s.describeKey(c.Key), c.Writer)
		}
	}
	return text
}

func (s *story) offered(gateway, lane string, request *protocol.OfferRequest) {
	if s == nil {
		return
	}
	for _, offer := range request.Offers {
		name := s.txs[offer.Hash]
		s.tickets[offer.Ticket] = name
		s.say(name, "%s offers %s to %s", gateway, name, lane)
	}
}

var reasons = map[protocol.Reason]string{protocol.NonceEarly: "the nonce before it has not come", protocol.GroupAbsent: "a group is down"}

func (s *story) reported(lane string, report *protocol.ReportRequest) {
	if s == nil {
		return
	}
	for _, returned := range report.Returned {
		name := s.tickets[returned.Ticket]
		s.say(name, "%s returns %s: %s", lane, name, cmp.Or(reasons[returned.Reason], fmt.Sprint("reason ", returned.Reason)))
	}
}

func (s *story) answered(answer *submission) {
	if s != nil && s.txs[answer.request.Tx.Hash] != "" {
		fmt.Fprintf(&s.out, "=> %s: %s\n", s.txs[answer.request.Tx.Hash], describeAnswer(answer))
	}
}

func describeAnswer(s *submission) string {
	switch {
	case s.refusal() != nil:
		return "refused: " + s.err.Error()
	case s.err != nil:
		return "unknown: " + s.err.Error()
	case s.result.Outcome.Verdict == entry.Committed:
		return "committed"
	}
	return "reverted"
}
