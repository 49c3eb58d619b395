package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/lab/hostile"
	"weft.dev/weft/lab/workload"
)

// abuserName is the client that takes each limit to its edge, and beyond. The judge replays its transactions, and it judges all other answers itself.
const abuserName = "abuser"

// An abuser draws from the table of abuses all through a script. Then it goes through the whole table on the mended network.
// The network must have the default limits.
type abuser struct {
	*stage
	targets
	sender   *client
	doors    []gateway         // the gateways, with its key
	posters  []*hostile.Client // one for each gateway
	isMended atomic.Bool
}

// An ending is what came of a transaction or call: one of these two, or else the text of its error.
type ending = string

const (
	succeeds     ending = "success"
	runsAndFails ending = "a receipt with status 0"

	retryAfter = 150 * time.Millisecond
	attackWait = 15 * time.Second // for one answer, before it asks again
)

// abuse runs a script beside the abuser. The other clients must be served, and one more of them keeps making filters.
func (s *stage) abuse(script func()) {
	a, r := s.newAbuser(""), s.random()
	carryOut := func(b abuse) {
		ctx, cancel := context.WithTimeout(s.ctx, 2*patience)
		defer cancel()
		if err := b.do(ctx, a, fork(r)); s.ctx.Err() == nil {
			s.record.note("S7", err == nil, "with %s: %v", b.name, err)
		}
	}
	bystander := s.client("bystander", true)
	s.every(&s.reading, s.stopped, 20, func(r *rand.Rand) {
		g := pick(r, s.gateways)
		if made := bystander.call(g, Needs{}, "eth_newBlockFilter"); made.found() {
			bystander.call(g, Needs{}, "eth_uninstallFilter", made.Result)
		}
	})
	attack := &Fault{What: "one client goes to every limit", Class: tolerated, Hostile: true, Began: s.record.now()}
	carryOut(abuse{"its deployments", func(ctx context.Context, a *abuser, _ *rand.Rand) error { return a.deployTargets(ctx) }})
	together(func() { script(); s.calm(); a.isMended.Store(true) }, func() {
		for !a.isMended.Load() && sleep(s.ctx, time.Duration(r.IntN(200))*time.Millisecond) {
			carryOut(pick(r, abuses))
		}
	})
	for _, i := range r.Perm(len(abuses)) {
		carryOut(abuses[i])
	}
	attack.Ended = s.record.now()
	s.record.add(func() { s.record.Faults = append(s.record.Faults, attack) })
}

func (a *abuser) poster() *hostile.Client { return a.posters[rand.IntN(len(a.posters))] }

func (a *abuser) account() *workload.Account {
	fresh := a.fresh()
	return &workload.Account{Address: fresh.address, Key: [32]byte(crypto.FromECDSA(fresh.key))}
}

func expect(got ending, err error, want ...ending) error {
	if err == nil && !slices.ContainsFunc(want, func(w ending) bool { return strings.Contains(got, w) }) {
		err = fmt.Errorf("got %.200q, want %q", got, want)
	}
	return err
}

// run sends a transaction until it has a receipt or is refused for good, by default from a new account and with all the gas that it may have.
func (a *abuser) run(ctx context.Context, tx *workload.Tx, want ...ending) error {
	if tx.Gas = cmp.Or(tx.Gas, limits.TxGas); tx.From == nil {
		tx.From = a.account()
	}
	for signed := signDrawn(tx); ; {
		answer := a.sender.call(a.doors[rand.IntN(len(a.doors))], signed.needs, "eth_sendRawTransactionSync", signed.raw, attackWait.Milliseconds())
		switch {
		case answer.found():
			return expect(map[string]ending{"0x1": succeeds, "0x0": runsAndFails}[answer.answer().Get("status").Str], nil, want...)
		case isRefusal(answer) && answer.Error.Code != codeNonceGap && !invitesRepeat(answer):
			return expect(answer.Error.Message, nil, want...)
		case !sleep(ctx, retryAfter):
			return fmt.Errorf("it never ended: %v", answer)
		}
	}
}

// post sends a request until it has one of the endings. While nodes fail, any other may be right too.
func (a *abuser) post(ctx context.Context, request []byte, want ...ending) error {
	for {
		isMended := a.isMended.Load()
		once, cancel := context.WithTimeout(ctx, attackWait)
		reply, err := a.poster().Post(once, request)
		if cancel(); reply.IsArray() {
			reply = reply.Get("#(error)")
		}
		got := cmp.Or(reply.Get("error.message").Str, succeeds)
		// It may have used up its own share, and a gateway that turns a request away may hang up before it is all sent.
		again := !isMended || err != nil || strings.Contains(got, "try again")
		if err = expect(got, err, want...); err == nil || !again || !sleep(ctx, retryAfter) {
			return err
		}
	}
}

// simulate makes a call, and has it traced by one of the tracers.
func (a *abuser) simulate(ctx context.Context, r *rand.Rand, to *common.Address, data hexutil.Bytes, want ending) error {
	call := object{"to": to, "data": data, "gas": hexutil.Uint64(limits.TxGas)}
	tracer := object{"tracer": pick(r, []string{"", "callTracer", "flatCallTracer", "4byteTracer"})}
	traced := []ending{succeeds, "trace too large"}
	if want == tooMuchCode || want == tooMuchInitCode { // these have no calls to show
		traced = []ending{want}
	}
	return errors.Join(
		a.post(ctx, hostile.Request("eth_call", call, "latest"), want),
		a.post(ctx, hostile.Request("debug_traceCall", call, "latest", tracer), traced...),
	)
}

// pester has a team begin eight abuses a second, without waiting for any: four runs and four requests. Only the others' answers and the replay are judged.
func (s *stage) pester(key string, lasts float64) {
	a := s.newAbuser(key)
	for _, names := range pestering {
		b := slices.DeleteFunc(slices.Clone(abuses), func(b abuse) bool { return !slices.Contains(names, b.name) })
		s.sending.Go(func() {
			s.repeat(4, lasts, func(r *rand.Rand) {
				ctx, cancel := context.WithTimeout(s.ctx, attackWait)
				defer cancel()
				_ = pick(r, b).do(ctx, a, r)
			})
		})
	}
}

// pestering names the runs and the requests of which a network can take four a second.
var pestering = [][]string{
	{
		"the largest transaction", "a byte more", "the most slots read", "more slots read", "the most slots written", "more slots written", "the most accounts",
		"a slow way to a hot key", "the largest logs", "the largest revert", "many calls with large inputs", "the longest BLAKE2F",
	},
	{"a batch of large replies", "a batch of what is no transaction", "a batch of unknown receipts", "a search of all blocks", "endless nesting", "requests that are never finished"},
}

// newAbuser takes an API key, or nothing.
func (s *stage) newAbuser(key string) *abuser {
	a := &abuser{stage: s, sender: s.client(abuserName, true)}
	for _, g := range s.gateways {
		if key != "" {
			g = g.with(key)
		}
		a.doors, a.posters = append(a.doors, g), append(a.posters, hostile.Dial("http://"+g.addr))
	}
	return a
}
