package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/tidwall/gjson"
)

// A lie changes a record as a faulty network would have, and reports whether the record had a place for it.
type lie struct {
	promise, what string
	tell          func(*Record) bool
}

// once changes one call from the middle of the run.
func once(fits func(*Call) bool, change func(*Call)) func(*Record) bool {
	return func(r *Record) bool {
		var candidates []*Call
		for _, c := range r.Calls {
			if c.Client != historian && fits(c) {
				candidates = append(candidates, c)
			}
		}
		if len(candidates) > 0 {
			change(candidates[len(candidates)/2])
		}
		return len(candidates) > 0
	}
}

func answered(method string, with ...string) func(*Call) bool {
	return func(c *Call) bool {
		text := string(must(json.Marshal(c.Params))) + string(c.Result)
		return c.Method == method && c.found() && !slices.ContainsFunc(with, func(part string) bool { return !strings.Contains(text, part) })
	}
}

func gives(text string) func(*Call) {
	return func(c *Call) { c.Result, c.Error = json.RawMessage(text), nil }
}

func fails(code int, message string) func(*Call) {
	return func(c *Call) { c.Result, c.Error = nil, &Failure{Code: code, Message: message} }
}

// altered changes the last digit of a field's first value.
func altered(field string) func(*Call) {
	return func(c *Call) {
		c.Result = slices.Clone(c.Result)
		at := regexp.MustCompile(field + `"0x[0-9a-f]+`).FindIndex(c.Result)[1] - 1
		c.Result[at] = map[bool]byte{true: '1', false: '0'}[c.Result[at] == '0']
	}
}

func withItems(change func([]string) []string) func(*Call) {
	return func(c *Call) {
		var items []string
		for _, item := range c.answer().Array() {
			items = append(items, item.Raw)
		}
		c.Result = json.RawMessage("[" + strings.Join(change(items), ",") + "]")
	}
}

func several(method string) func(*Call) bool {
	return func(c *Call) bool { return answered(method, "logIndex")(c) && len(c.answer().Array()) > 2 }
}

// everywhere replaces some text of one receipt in every answer, so that only the replay can tell.
func everywhere(fits func(*Call) bool, field string) func(*Record) bool {
	return func(r *Record) bool {
		var before, after []byte
		ok := once(fits, func(c *Call) { before = c.Result; altered(field)(c); after = c.Result })(r)
		for _, c := range r.Calls {
			if ok && bytes.Contains(c.Result, before) {
				c.Result = bytes.ReplaceAll(c.Result, before, after)
			}
		}
		return ok
	}
}

func inStream(change func(*Stream)) func(*Record) bool {
	return func(r *Record) bool {
		i := slices.IndexFunc(r.Streams, func(s *Stream) bool { return s.OpenAtClose && len(s.Items) > 100 && len(s.Grant.Params) > 1 })
		if i >= 0 {
			change(r.Streams[i])
		}
		return i >= 0
	}
}

// heldUp makes up a fault in the first second of the load, and has a call that does not touch group 1 wait for its end.
func heldUp(f Fault, client string) func(*Record) bool {
	return func(r *Record) bool {
		i := slices.IndexFunc(r.Calls, func(c *Call) bool {
			return c.Client == client && c.found() && !c.Needs.Any && len(c.Needs.Accounts) == 1 && groupOf(c.Needs.Accounts[0]) != 1
		})
		if i >= 0 {
			c := r.Calls[i]
			f.What, f.Group, f.Began, f.Ended = "a made-up fault", 1, c.Began, c.Began+10*time.Second
			r.Faults, c.Ended = []*Fault{&f}, f.Ended
		}
		return i >= 0
	}
}

// turnedAway has a transaction that needs no group 1 refused at first, while a made-up fault is in force.
func turnedAway(f Fault, why string) func(*Record) bool {
	return func(r *Record) bool {
		return once(func(c *Call) bool {
			return sentOnce(c) && !c.Needs.Any && len(c.Needs.Accounts) == 1 && groupOf(c.Needs.Accounts[0]) != 1 && isFirstNonce(c)
		}, func(c *Call) {
			refused := *c
			fails(codeRefused, why+": try again later")(&refused)
			f.Began, f.Ended = c.Began-time.Millisecond, c.Ended+time.Millisecond
			r.Calls, r.Faults = append(r.Calls, &refused), []*Fault{&f}
		})(r)
	}
}

func isFirstNonce(c *Call) bool {
	var tx types.Transaction
	return tx.UnmarshalBinary(common.FromHex(c.param(0).Str)) == nil && tx.Nonce() == 0
}

// inLog changes one of the blocks that the judge takes for the log.
func inLog(change func(*Call)) func(*Record) bool {
	return func(r *Record) bool {
		change(r.Calls[slices.IndexFunc(r.Calls, func(c *Call) bool { return c.Client == historian && answered("eth_getBlockByNumber", `["0x9"`)(c) })])
		return true
	}
}

func isLastDigests(c *Call) bool { return c.Client == "auditor" && c.Method == "weft_digests" }

func sentOnce(c *Call) bool { return c.Client == "once" && c.found() }

var lies = []lie{
	{"P1", "a receipt changes", once(answered("eth_getTransactionReceipt"), altered(`"gasUsed":`))},
	{"P1", "a replica has another digest", once(func(c *Call) bool {
		return answered("weft_digests", "digest")(c) && !bytes.Contains(c.Result, []byte("error"))
	}, altered(`"digest":`))},
	{"O3", "a transaction with a receipt is in no block", func(r *Record) bool {
		isRefused := func(c *Call) bool { return c.Client == "rival" && c.says("nonce too low") }
		return once(isRefused, gives(string(r.Calls[slices.IndexFunc(r.Calls, sentOnce)].Result)))(r)
	}},
	{"P2", "every answer has the same wrong gas", everywhere(sentOnce, `"gasUsed":`)},
	{"P6", "a cycle has the same wrong event in every answer", everywhere(func(c *Call) bool {
		return sentOnce(c) && len(c.Needs.Accounts) == 2 && len(c.answer().Get("logs").Array()) == 3
	}, `"data":`)},
	{"P3", "a slot at a position is wrong", once(answered("eth_getStorageAt", "position"), altered(""))},
	{"P3", "a call at a block is wrong", once(answered("eth_call", "blockHash"), altered(""))},
	{"P3", "a nonce at a position is wrong", once(answered("eth_getTransactionCount", "position"), altered(""))},
	{"P4", "a refused submission runs", once(sentOnce, fails(codeRefused, "the gateway is overloaded: try again later"))},
	{"S1", "one that is called saved never runs", once(func(c *Call) bool { return c.says("insufficient funds") }, fails(codeUnknown, "timed out: it will execute"))},
	{"S2", "an earlier attempt is not void", once(answered("weft_attempts"), withItems(func(items []string) []string { return append(items, items...) }))},
	{"S3", "a duplicate is refused", once(func(c *Call) bool { return c.Client == "auditor" && isSend(c) }, fails(codeRefused, "nonce too low"))},
	{"S4", "a send is never answered", func(r *Record) bool {
		c := r.Calls[slices.IndexFunc(r.Calls, sentOnce)]
		c.Result, c.Lost = nil, "the run ended"
		return true
	}},
	{"S5", "a nonce is refused for a gap that there is not", once(sentOnce, fails(codeNonceGap, "nonce too high"))},
	{"S8", "a second payment gets the hash", func(r *Record) bool {
		received := map[common.Hash]time.Duration{}
		for _, c := range r.Calls {
			if hash, ok := receiptIn(c); ok && received[hash] == 0 {
				received[hash] = c.Ended
			}
		}
		return once(func(c *Call) bool {
			return hasCode(c, codeAlreadyKnown) && received[sentHash(c)] != 0 && received[sentHash(c)] < c.Began
		}, func(c *Call) { gives(string(c.Error.Data))(c) })(r)
	}},
	{"S8", "a first send is already known", func(r *Record) bool {
		r.Faults = nil
		return once(sentOnce, func(c *Call) {
			c.Method, c.Result = "eth_sendRawTransaction", nil
			c.Error = &Failure{Code: codeAlreadyKnown, Message: "already known", Data: must(json.Marshal(sentHash(c)))}
		})(r)
	}},
	{"P1", "a hash comes long before its transaction's position", once(answered("eth_sendRawTransaction"), func(c *Call) {
		c.Began, c.Ended = c.Began-time.Second, c.Ended-time.Second
	})},
	{"B7", "a block is named before it has ended", once(answered("eth_blockNumber"), func(c *Call) {
		c.Began, c.Ended = c.Began-time.Second, c.Ended-time.Second
	})},
	{"R1", "latest is stale", once(func(c *Call) bool { return answered("eth_call", "latest")(c) && c.Needs.Any }, func(c *Call) { c.Began, c.Ended = c.Began+time.Hour, c.Ended+time.Hour })},
	{"R1", "the end of the log goes back", once(answered("weft_position"), func(c *Call) { gives(`"` + hexutil.EncodeUint64(number(c.answer())/2) + `"`)(c) })},
	{"R2", "a pending nonce is too low", once(func(c *Call) bool {
		return c.Client == "reader" && answered("eth_getTransactionCount", "pending")(c) && number(c.answer()) < 9
	}, gives(`"0x0"`))},
	{"R3", "a transaction that has run is unknown", once(func(c *Call) bool { return c.Client == "reader" && answered("eth_getTransactionByHash")(c) }, gives("null"))},
	{"R4", "a trace has a wrong output", once(answered("debug_traceTransaction", `"output"`), altered(`"output":`))},
	{"R4", "a prestate has a wrong slot", once(answered("debug_traceTransaction", `"storage"`), altered(`"storage":\{"0x[0-9a-f]+":`))},
	{"B1", "a block changes", once(answered("eth_getBlockByHash"), altered(`"timestamp":`))},
	{"B2", "a block's receipts lack one", once(answered("eth_getBlockReceipts"), withItems(func(items []string) []string { return items[1:] }))},
	{"B3", "blocks are an hour ahead", func(r *Record) bool { r.Start = r.Start.Add(-time.Hour); return true }},
	{"E1", "a range of logs lacks its last", once(func(c *Call) bool { return several("eth_getLogs")(c) && c.param(0).Get("toBlock").Type != gjson.String }, withItems(func(items []string) []string { return items[:len(items)-1] }))},
	{"E2", "a filter skips an event", func(r *Record) bool {
		c := r.Calls[slices.IndexFunc(r.Calls, func(c *Call) bool {
			return several("eth_getFilterChanges")(c) && c.Began > r.Streams[0].Grant.Ended+time.Second/2
		})]
		withItems(func(items []string) []string { return items[:len(items)-1] })(c)
		return true
	}},
	{"E3", "a filter repeats a poll", func(r *Record) bool {
		again := *r.Calls[slices.IndexFunc(r.Calls, several("eth_getFilterChanges"))]
		r.Calls = append(r.Calls, &again)
		return true
	}},
	{"E4", "a filter vanishes", func(r *Record) bool {
		fails(-32000, "filter not found")(r.Calls[slices.IndexFunc(r.Calls, answered("eth_getFilterChanges"))])
		return true
	}},
	{"E5", "a subscription skips an event", inStream(func(s *Stream) { s.Items = slices.Delete(s.Items, 50, 51) })},
	{"E5", "a subscription repeats one", inStream(func(s *Stream) { s.Items = slices.Insert(s.Items, 50, s.Items[50]) })},
	{"E5", "a subscription falls silent", inStream(func(s *Stream) { s.Items = s.Items[:50] })},
	{"H1", "a receipt becomes null", once(func(c *Call) bool { return c.Client == "auditor" && answered("eth_getTransactionReceipt")(c) }, gives("null"))},
	{"H2", "fresh state is pruned", once(func(c *Call) bool {
		return c.Client == "follower" && answered("eth_getStorageAt", "position")(c) && c.Ended-c.Began < time.Second
	}, fails(-32000, "position is pruned"))},
	{"H3", "an old block is pruned", once(answered("eth_getBlockByHash"), fails(-32000, "pruned history unavailable"))},
	{"P5", "a bystander waits for a group", heldUp(Fault{Class: outage}, "once")},
	{"L2", "the same", heldUp(Fault{Class: outage}, "once")},
	{"R6", "a read of another group waits", heldUp(Fault{Class: outage}, "reader")},
	{"L1", "a send waits for a relay", heldUp(Fault{Class: tolerated, Nodes: []string{"relay-0"}}, "once")},
	{"L3", "a send waits for the lane", heldUp(Fault{Class: tolerated, Nodes: []string{"lane-0"}, Lane: true}, "once")},
	{"L4", "a send waits for another client's flood", heldUp(Fault{Class: flood}, "once")},
	{"P1", "a transaction runs before what was known when it was sent", once(sentOnce, func(c *Call) { c.Began, c.Ended = c.Began+time.Second, c.Ended+time.Second })},
	{"P1", "all replicas change their digest", func(r *Record) bool {
		return once(isLastDigests, func(c *Call) {
			r.Calls = append(r.Calls, new(*c))
			c.Result = bytes.ReplaceAll(c.Result, []byte(`"digest":"0x`), []byte(`"digest":"0x0`))
		})(r)
	}},
	{"L6", "a host is behind at the end", once(isLastDigests, func(c *Call) { c.Result = bytes.Replace(c.Result, []byte(`"digest"`), []byte(`"error"`), 1) })},
	{"L6", "no digests come at the end", once(isLastDigests, fails(-32000, "no"))},
	{"R1", "the block number goes back", once(answered("eth_blockNumber"), gives(`"0x1"`))},
	{"R1", "a receipt's position is not known", once(answered("eth_getBalance", "position"), fails(-32000, "beyond the end of the log"))},
	{"B1", "a block's hash is not its header's", inLog(altered(`"gasLimit":`))},
	{"B1", "a block names another parent", inLog(altered(`"parentHash":`))},
	{"B2", "a block lacks its transactions", inLog(func(c *Call) { c.Result = bytes.Replace(c.Result, []byte(`"transactions"`), []byte(`"lost"`), 1) })},
	{"H3", "a receipt is pruned", once(answered("eth_getTransactionReceipt"), fails(-32000, "pruned"))},
	{"H3", "the latest state is pruned", once(answered("eth_getBalance", "latest"), fails(-32000, "pruned"))},
	{"T1", "a quota refuses another team", turnedAway(Fault{Class: severe}, "quota exceeded")},
	{"P5", "a refusal blames a group that is not needed", turnedAway(Fault{Class: severe}, "group 1 is not answering in time")},
	{"P5", "a bystander is refused while a group is down", turnedAway(Fault{Class: outage, Group: 1}, "the gateway is full")},
	{"P5", "a refusal does not name the group that is down", turnedAway(Fault{Class: outage, Group: 1, Notice: time.Hour, Grace: time.Hour}, "the gateway is full")},
	{"L4", "a flood fills nothing", func(r *Record) bool {
		r.Faults = []*Fault{{Class: tolerated, Fills: true, Ended: time.Hour}}
		return true
	}},
	{"L1", "a read fails while a disk hangs", func(r *Record) bool {
		r.Faults = []*Fault{{Class: tolerated, Ended: time.Hour}}
		return once(answered("eth_getBalance"), fails(-32000, "timed out"))(r)
	}},
	{"L7", "a send is confirmed without a quorum", func(r *Record) bool {
		r.Faults = append(r.Faults, &Fault{Class: severe, NoQuorum: true, Ended: time.Hour})
		return true
	}},
}

// falsify tells each lie in a copy of a record, and demands that its promise then fails more often than before.
func falsify(r *Record, out io.Writer) error {
	before := judgeRecord(r, 0)
	missed := make([]error, len(lies))
	inParallel(min(runtime.GOMAXPROCS(0), 4), len(lies), func(i int) {
		l, forged, result := lies[i], r.clone(), "noticed"
		if !l.tell(forged) {
			result = "UNTOLD"
		} else if judgeRecord(forged, 0).of[l.promise].broken <= before.of[l.promise].broken {
			result = "MISSED"
		}
		if fmt.Fprintf(out, "%-4s%-8s %s\n", l.promise, result, l.what); result != "noticed" {
			missed[i] = fmt.Errorf("%s %s: %s", l.promise, result, l.what)
		}
	})
	return errors.Join(missed...)
}

// clone copies all that a lie may change in place.
func (r *Record) clone() *Record {
	c := &Record{Start: r.Start, ChainID: r.ChainID, Retention: r.Retention, Genesis: r.Genesis, Shared: r.Shared, Beside: r.Beside, Faults: slices.Clone(r.Faults), Notes: r.Notes}
	for _, call := range r.Calls {
		c.Calls = append(c.Calls, new(*call))
	}
	for _, s := range r.Streams {
		c.Streams = append(c.Streams, &Stream{s.Grant, slices.Clone(s.Items), s.Closed, s.OpenAtClose})
	}
	return c
}
