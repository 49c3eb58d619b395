package review

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

// spoil changes the last digit of a field's first value, or of a bare value.
func spoil(text json.RawMessage, field string) json.RawMessage {
	if field != "" {
		field = `"` + field + `":`
	}
	text = bytes.Clone(text)
	digit := &text[regexp.MustCompile(field + `"0x[0-9a-f]+`).FindIndex(text)[1]-1]
	if *digit == '0' {
		*digit = '1'
	} else {
		*digit = '0'
	}
	return text
}

func last[T any](all []T, wanted func(T) bool) T {
	for _, one := range slices.Backward(all) {
		if wanted(one) {
			return one
		}
	}
	panic("the record has nothing to mutate")
}

func lastCall(h *history, method, holding string) *call {
	return last(h.calls, func(c *call) bool {
		return c.Method == method && c.found() && bytes.Contains(c.Result, []byte(holding))
	})
}

func lastRan(h *history) *story {
	return last(h.ran, func(s *story) bool { return s.submissions[0].found() && s.submissions[0].Method == sendSync })
}

// lastBlock returns a copy of a block that has receipts. It is after the first such, so its parent was served too.
func lastBlock(h *history) *call {
	return last(h.calls, func(c *call) bool {
		number := decode[servedBlock](c.Result).Number
		return c.Method == "eth_getBlockByNumber" && number > h.ran[0].receipt.BlockNumber && len(h.inBlocks(number, number)) > 0
	})
}

func spoilParent(c *call) { c.Result = spoil(c.Result, "parentHash") }

// rewrite changes all of a transaction's receipts alike.
func rewrite(s *story, change func(json.RawMessage) json.RawMessage) {
	for _, c := range s.receipts() {
		c.Result = change(c.Result)
	}
}

func moveTo(s *story, position uint64) {
	rewrite(s, func(text json.RawMessage) json.RawMessage {
		return bytes.ReplaceAll(text, fmt.Appendf(nil, `"position":"%#x"`, s.position()), fmt.Appendf(nil, `"position":"%#x"`, position))
	})
}

func spoilGas(text json.RawMessage) json.RawMessage { return spoil(text, "gasUsed") }

// prune has a read at a position, or at a tag, told after the record's end that its state is gone.
func prune(h *history, method string, at any) {
	c := again(h, lastCall(h, method, ""))
	c.Params = []json.RawMessage{c.Params[0], must(json.Marshal(at))}
	c.Result, c.Code, c.Error = nil, -32000, "pruned"
}

func refuse(c *call) { c.Result, c.Code, c.Error = nil, 5, "no" }

// turnAway has the first submission of a new account's transfer that ran told to try again.
func turnAway(h *history, why string) {
	s := last(h.ran, isTransfer)
	c := new(*s.submissions[0])
	c.Result, c.Code, c.Error = nil, 5, why+": try again later"
	h.calls = append(h.calls, c)
}

func overQuota(h *history, team string) {
	c := again(h, lastRan(h).submissions[0])
	c.Team, c.Result, c.Code, c.Error = team, nil, 5, "quota exceeded: no"
}

// again repeats a call after the record's end.
func again(h *history, c *call) *call {
	later := *c
	later.Began = h.calls[len(h.calls)-1].Ended + 1
	later.Ended = later.Began + 1
	h.calls = append(h.calls, &later)
	return &later
}

// mutations has, for each check, a change to a good record that it must notice.
// Each must work on any call that it could pick. The set-up, oneOfEach or the client's last demands supply at least one.
var mutations = []struct {
	check  string
	mutate func(h *history)
}{
	{"receipts equal to the first", func(h *history) { c := again(h, lastRan(h).submissions[0]); c.Result = spoilGas(c.Result) }},
	{"receipts still there", func(h *history) { again(h, last(lastRan(h).lookups, (*call).found)).Result = []byte("null") }},
	{"positions after all heard of before the send", func(h *history) { moveTo(lastRan(h), 1) }},
	{"positions distinct, with blocks and time in order", func(h *history) { moveTo(h.ran[9], h.ran[8].position()) }},
	{"blocks unchanged", func(h *history) {
		c := again(h, lastCall(h, "eth_getBlockByNumber", ""))
		c.Result = spoilGas(c.Result)
	}},
	{"saved without a receipt, and ran", func(h *history) {
		c := last(h.stories, func(s *story) bool { return s.receipt == nil }).submissions[0]
		c.Code, c.Error = 4, "is saved but has no receipt yet"
	}},
	{"receipts equal to the replay", func(h *history) { rewrite(h.ran[0], spoilGas) }},
	{"receipts equal to the replay", func(h *history) {
		s := last(h.ran, func(s *story) bool { return len(s.receipt.Logs) > 0 && len(s.receipt.Logs[0].Data) > 0 })
		rewrite(s, func(text json.RawMessage) json.RawMessage { return spoil(text, "data") })
	}},
	{"reads of state", func(h *history) { c := lastCall(h, "eth_call", ""); c.Result = spoil(c.Result, "") }},
	{"reads of state", func(h *history) { // once true, but stale
		c := again(h, lastCall(h, "eth_getTransactionCount", ""))
		c.Params, c.Result = []json.RawMessage{must(json.Marshal(lastRan(h).from)), []byte(`"latest"`)}, []byte(`"0x0"`)
	}},
	{"reads of state", func(h *history) { // one position early
		c, s := again(h, lastCall(h, "eth_getTransactionCount", "")), lastRan(h)
		c.Params = []json.RawMessage{must(json.Marshal(s.from)), must(json.Marshal(atPosition{s.receipt.Position - 1}))}
		c.Result = must(json.Marshal(hexutil.Uint64(s.Nonce() + 1)))
	}},
	{"reads of state", func(h *history) { // in another block than the receipt's
		c := last(h.calls, func(c *call) bool {
			return c.Method == "eth_call" && c.found() && bytes.Equal(decode[callArgs](c.Params[0]).Data, almanac)
		})
		c.Result = spoil(c.Result, "")
	}},
	{"positions known everywhere once told", func(h *history) {
		c := again(h, lastCall(h, "eth_getBalance", ""))
		c.Params = []json.RawMessage{c.Params[0], must(json.Marshal(atPosition{lastRan(h).receipt.Position}))}
		c.Result, c.Code, c.Error = nil, -32000, "beyond the end of the log"
	}},
	{"subscriptions without a gap", func(h *history) {
		c := last(h.calls, func(c *call) bool { return c.Method == subscribe && len(decode[[]event](c.Result)) > 2 })
		c.Result = must(json.Marshal(slices.Delete(decode[[]json.RawMessage](c.Result), 1, 2)))
	}},
	{"reads answered while another group was down", func(h *history) {
		last(h.calls, func(c *call) bool { return c.Method == "eth_getLogs" && subject(c) != common.Address{} }).Ended += instant(time.Hour)
	}},
	{"ends of the log", func(h *history) { lastCall(h, "weft_position", "").Result = []byte(`"0x1"`) }},
	{"hashes of headers", func(h *history) {
		c := lastCall(h, "eth_getBlockByNumber", "")
		c.Result = bytes.Replace(c.Result, []byte(`"gasUsed":"0x0"`), []byte(`"gasUsed":"0x1"`), 1)
	}},
	{"blocks linked", func(h *history) { spoilParent(again(h, lastBlock(h))) }},
	{"blocks linked", func(h *history) { // and a right copy came later
		c := lastBlock(h)
		again(h, c)
		spoilParent(c)
	}},
	{"blocks equal to the receipts", func(h *history) {
		c := lastBlock(h)
		c.Result = bytes.Replace(c.Result, []byte(`"transactions"`), []byte(`"lost"`), 1)
	}},
	{"ranges of logs equal to the receipts", func(h *history) {
		c := lastCall(h, "eth_getLogs", "topics")
		c.Result = must(json.Marshal(decode[[]json.RawMessage](c.Result)[1:]))
	}},
	{"only refused, and never ran", func(h *history) {
		for _, c := range lastRan(h).submissions {
			refuse(c)
		}
	}},
	{"duplicates not refused", func(h *history) { refuse(again(h, lastRan(h).submissions[0])) }},
	{"duplicates not refused", func(h *history) { // it was called saved, and no receipt had come
		first := lastRan(h).submissions[0]
		saved, refused := again(h, first), again(h, first)
		saved.Ended, saved.Result, saved.Code, saved.Error = first.Began+1, nil, 4, "is saved but has no receipt yet"
		saved.Began, refused.Began = first.Began, first.Began+2
		refuse(refused)
	}},
	{"duplicates not refused", func(h *history) { // only later positions had been heard of
		s := last(h.ran[:len(h.ran)/2], func(s *story) bool { return len(s.submissions) == 1 && s.submissions[0].found() })
		refuse(again(h, s.submissions[0]))
		for _, c := range s.receipts() {
			c.Ended += instant(time.Hour)
		}
	}},
	{"subscriptions that did not fall silent", func(h *history) {
		last(h.calls, func(c *call) bool { return c.Owed != 0 }).Result = []byte("[]")
	}},
	{"subscriptions that did not fall silent", func(h *history) { // after its first log
		c := last(h.calls, owesALaterLog)
		c.Result = must(json.Marshal(decode[[]json.RawMessage](c.Result)[:1]))
	}},
	{"others not refused", func(h *history) { turnAway(h, "a contract that this transaction uses is overloaded") }},
	{"others not refused", func(h *history) { // and it never ran
		s := last(h.ran, isTransfer)
		h.calls = slices.DeleteFunc(h.calls, func(c *call) bool { return slices.Contains(s.receipts(), c) })
		turnAway(h, "group 99 is down")
	}},
	{"refusals that name the group that is down", func(h *history) { turnAway(h, "the gateway is full") }},
	{"refusals that name the group that is down", func(h *history) { turnAway(h, "group 99 is working off a backlog") }},
	{"refusals that blame a group which is needed", func(h *history) { turnAway(h, "group 98 is down") }},
	{"nonces used once and in order", func(h *history) { moveTo(h.ran[5], 1<<40) }},
	{"runs in which everything finished", func(h *history) { again(h, h.calls[0]).Method = gaveUp }},
	{"finished while another group was down", func(h *history) {
		for _, c := range last(h.ran, isTransfer).receipts() {
			c.Ended += instant(time.Hour)
		}
	}},
	{"cycles across groups equal to the replay", func(h *history) {
		rewrite(last(h.ran, func(s *story) bool { return h.isCycle(s.calls) }), spoilGas)
	}},
	{"digests equal to a replica's", func(h *history) { c := lastCall(h, "weft_digests", ""); c.Result = spoil(c.Result, "digest") }},
	{"hosts caught up at the end", func(h *history) {
		c := lastCall(h, "weft_digests", "")
		c.Result = bytes.Replace(c.Result, []byte(`"digest"`), []byte(`"error"`), 1)
	}},
	{"blocks found by their hash", func(h *history) {
		c := again(h, lastCall(h, "eth_getBlockByHash", ""))
		c.Params = []json.RawMessage{spoil(c.Params[0], ""), c.Params[1]}
	}},
	{"receipts equal to the replay", func(h *history) { // BLOCKHASH gave what no block is called
		s := last(h.ran, func(s *story) bool { return string(s.Data()) == "mark" })
		hash := []byte(s.receipt.Logs[1].Topics[0].Hex())
		rewrite(s, func(text json.RawMessage) json.RawMessage {
			return bytes.ReplaceAll(text, hash, []byte(common.Hash{1}.Hex()))
		})
	}},
	{"pruned reads older than the retention", func(h *history) { prune(h, "eth_getBalance", "latest") }},
	{"pruned reads older than the retention", func(h *history) { prune(h, "eth_getTransactionCount", atPosition{1}) }},
	{"outages with traffic around them", func(h *history) { // no transaction is known to avoid the group
		h.calls = slices.DeleteFunc(h.calls, func(c *call) bool { return c.Method == "weft_groupOf" })
	}},
	{"duplicates not refused by a quota", func(h *history) { overQuota(h, noisyTeam) }},
	{"quotas' refusals that went to their team", func(h *history) { overQuota(h, "") }},
	{"runs that ended with digests", func(h *history) { // the client asks more than once if a host is behind
		for _, c := range h.calls {
			if c.Method == "weft_digests" && c.Final {
				refuse(c)
			}
		}
	}},
}

func isTransfer(s *story) bool {
	return s.Nonce() == 0 && len(s.submissions) == 1 && s.submissions[0].Method == sendSync && string(s.submissions[0].Params[1]) == "8000" &&
		bytes.HasPrefix(s.Data(), token.ABI.Methods["transfer"].ID)
}

// oneOfEach puts in the record what the mutations need, and the load has only by chance.
func oneOfEach(t *testing.T, c *client) {
	stranger := func() *sender { return newSender(must(crypto.GenerateKey())) }
	// ran sends from new accounts until one gets its receipt in answer to its only submission.
	ran := func(to common.Address, data []byte) receipt {
		for time.Now().Before(c.deadline) {
			if answer := c.send(0, c.sign(stranger(), deed{&to, 0, data}), sendWait); answer.found() {
				return decode[receipt](answer.Result)
			}
		}
		t.Fatal("no transaction ran")
		return receipt{}
	}
	hot := c.knots[0]
	groupOf := func(a common.Address) int { return decode[int](c.insist("weft_groupOf", a).Result) }
	elsewhere := last(c.knots, func(a common.Address) bool { return groupOf(a) != groupOf(hot) })

	c.invalid(stranger())
	ran(c.tokens[0], token.Call("transfer", holder(), big.NewInt(1)))
	ran(c.stamps[0], []byte("mark"))
	ran(hot, knot.Call("hop", []common.Address{elsewhere, hot}, new(big.Int)))
	stirred := ran(hot, knot.Call("stir", big.NewInt(1)))
	c.insist("eth_call", callArgs{Data: almanac}, atPosition{stirred.Position})
	c.insist("eth_getBlockByNumber", stirred.BlockNumber, false)
	c.insist("eth_getLogs", logRange{stirred.BlockNumber, stirred.BlockNumber, []common.Address{hot}})

	for watched := false; !watched; {
		ended := make(chan *call, 1)
		go func() { ended <- c.watch(hot) }()
		for ; len(ended) == 0; time.Sleep(listenFor / 20) {
			ran(hot, knot.Call("stir", big.NewInt(1)))
		}
		sub := <-ended
		watched = sub != nil && owesALaterLog(sub) && len(decode[[]event](sub.Result)) > 2
	}
}

func owesALaterLog(c *call) bool {
	return c.Owed != 0 && slices.ContainsFunc(decode[[]event](c.Result), func(e event) bool { return uint64(e.Position) < c.Owed })
}

// recordARun returns the calls of a short run on a healthy network.
func recordARun(t *testing.T) []*call {
	dir := t.TempDir()
	binary := must(devnet.Build(t.Context(), dir))
	network, err := devnet.Start(t.Context(), devnet.Config{Dir: filepath.Join(dir, "net"), Binary: binary, Shape: cluster.Shape{Gateways: 2, Groups: 3, Replicas: 2}})
	if err != nil {
		t.Fatal(err)
	}
	defer network.Stop()
	path, short := filepath.Join(dir, "record.gz"), run{urls: network.URLs(), rate: 200, flood: flood{40, 6000}, duration: 3 * time.Second}
	c, err := prepare(path, short)
	if err != nil {
		t.Fatal(err)
	}
	oneOfEach(t, c)
	if err := c.play(short); err != nil {
		t.Fatal(err)
	}
	return must(readRecord(path))
}

// mutated returns a changed copy of a record.
func mutated(good []*call, mutate func(h *history)) []*call {
	var calls []*call
	for _, c := range good {
		calls = append(calls, new(*c))
	}
	h := newHistory(calls)
	h.replay(newVerdicts()) // it finds each transaction's calls
	mutate(h)
	return h.calls
}

func TestEveryCheckCanFail(t *testing.T) {
	good := recordARun(t)
	// No group has this number, so everything avoids it.
	outages := []outage{{group: 99, from: good[0].Began, to: good[len(good)-1].Ended + outageSlack}}
	if v := check(good, setting{outages: outages}); len(v.broken()) > 0 {
		var report strings.Builder
		v.print(&report)
		t.Fatal(&report)
	}
	for _, group := range []int{99, noGroup} {
		mild := []outage{{group: group, from: outages[0].from, to: outages[0].to, full: true}}
		if broken := check(good, setting{outages: mild}).broken(); !slices.Equal(broken, []string{"outages that filled a gateway"}) {
			t.Errorf("%v and nothing turned away broke %q", mild[0], broken)
		}
	}
	if broken := check(good, setting{noisyGas: 1}).broken(); !slices.Equal(broken, []string{"runs in which the quota held"}) {
		t.Errorf("a quota that refused nothing broke %q", broken)
	}
	early := mutated(good, func(h *history) { prune(h, "eth_getBalance", atPosition{h.ran[0].receipt.Position}) })
	for retention, want := range map[time.Duration][]string{time.Second: nil, time.Hour: {"pruned reads older than the retention"}} {
		if broken := check(early, setting{retention: retention}).broken(); !slices.Equal(broken, want) {
			t.Errorf("with a retention of %v, pruning the run's first position broke %q", retention, broken)
		}
	}
	for _, m := range mutations {
		t.Run(m.check, func(t *testing.T) {
			if broken := check(mutated(good, m.mutate), setting{outages: outages}).broken(); !slices.Contains(broken, m.check) {
				t.Errorf("the mutation broke only %q", broken)
			}
		})
	}
}
