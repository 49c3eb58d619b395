package review

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/entry"
)

// An outage is a time in which one group was down and nothing else was wrong, but perhaps the flood.
type outage struct {
	group    int
	from, to instant
	full     bool // it must have filled a gateway
}

// noGroup stands for the group in a time when only the flood was wrong.
const noGroup = -1

func (o outage) String() string {
	if o.group == noGroup {
		return "flooded"
	}
	return fmt.Sprintf("group %d down", o.group)
}

// outageSlack is how long before an outage's end something must be sent, to be owed its answer within the outage.
const outageSlack = instant(2 * time.Second)

// A setting is what the checker is told of a run, because the record does not show it.
type setting struct {
	outages   []outage
	retention time.Duration // zero if nothing may have been pruned
	noisyGas  float64       // the noisy team's quota, in gas a second
}

func check(calls []*call, told setting) *verdicts {
	h, v := newHistory(calls), newVerdicts()
	h.summarize(v)
	for _, s := range h.stories {
		h.checkStory(v, s)
	}
	for i := 1; i < len(h.ran); i++ {
		a, b := h.ran[i-1].receipt, h.ran[i].receipt
		v.expect(1, "positions distinct, with blocks and time in order", a.Position < b.Position && a.BlockNumber <= b.BlockNumber && a.BlockTimestamp <= b.BlockTimestamp,
			"%s and %s at %d and %d", a.TransactionHash, b.TransactionHash, a.Position, b.Position)
	}
	h.replay(v)
	h.checkChain(v)
	h.checkPositions(v)
	h.checkSubscriptions(v)
	h.checkHosts(v)
	h.checkBlame(v)
	h.checkPruning(v, told.retention)
	h.checkQuota(v, told.noisyGas)
	for _, o := range told.outages {
		h.checkRefusals(v, o)
		h.checkOutage(v, o)
		h.checkReadsInOutage(v, o)
	}
	stuck := slices.DeleteFunc(slices.Clone(h.calls), func(c *call) bool { return c.Method != gaveUp })
	v.expect(5, "runs in which everything finished", len(stuck) == 0, "the client gave up %d times, first on %+v", len(stuck), append(stuck, nil)[0])
	return v
}

func (h *history) checkStory(v *verdicts, s *story) {
	hash := s.Hash()
	if slices.ContainsFunc(s.submissions, func(c *call) bool { return c.saved() && (c.Method == sendPlain || !c.found()) }) {
		v.expect(1, "saved without a receipt, and ran", s.receipt != nil, "%s was called saved, and has no receipt", hash)
	}
	if s.offered == never {
		v.expect(4, "only refused, and never ran", s.receipt == nil, "%s ran though it was refused: %s", hash, s.submissions[0].Error)
	}
	if s.receipt == nil {
		return
	}
	if s.offered != never {
		v.expect(1, "positions after all heard of before the send", s.position() > h.floor(s.offered), "%s has position %d, and was offered after %d", hash, s.position(), h.floor(s.offered))
	}
	for _, c := range s.receipts() {
		v.expect(1, "receipts equal to the first", bytes.Equal(c.Result, s.text) && s.receipt.TransactionHash == hash, "%s had %s, then %s", hash, s.text, c.Result)
	}
	for _, c := range s.lookups {
		if c.Error == "" && c.Began > s.heard {
			v.expect(1, "receipts still there", c.found(), "%s at %d had no receipt at %d", hash, s.position(), c.Began)
		}
	}
	for _, c := range s.submissions {
		if (c.Began > s.saved || s.position() <= h.floor(c.Began)) && (c.found() || c.Code != 0) {
			v.expect(4, "duplicates not refused", !c.refused(), "%s had a position, and at %d got %q", hash, c.Ended, c.Error)
		}
	}
}

// checkChain holds blocks, logs and the end of the log to the receipts.
func (h *history) checkChain(v *verdicts) {
	blocks := map[hexutil.Uint64]json.RawMessage{}
	var served []servedBlock // every copy
	for _, c := range h.calls {
		if !c.found() {
			continue
		}
		switch c.Method {
		case "weft_position":
			end := uint64(decode[hexutil.Uint64](c.Result))
			v.expect(3, "ends of the log", h.floor(c.Began) <= end && end <= h.ceiling(c.Ended), "the log ended at %d, not from %d to %d", end, h.floor(c.Began), h.ceiling(c.Ended))
		case "eth_getBlockByNumber", "eth_getBlockByHash":
			block := decode[servedBlock](c.Result)
			if c.Method == "eth_getBlockByHash" {
				v.expect(1, "blocks found by their hash", block.Hash == decode[common.Hash](c.Params[0]), "%s gave block %s", c.Params[0], block.Hash)
			}
			if first, seen := blocks[block.Number]; seen {
				v.expect(1, "blocks unchanged", bytes.Equal(first, c.Result), "block %d was %s, then %s", block.Number, first, c.Result)
			}
			blocks[block.Number], served = c.Result, append(served, block)
			v.expect(1, "hashes of headers", decode[*types.Header](c.Result).Hash() == block.Hash, "block %d is called %s", block.Number, block.Hash)
			if len(h.ran) > 0 && block.Number > h.ran[0].receipt.BlockNumber { // earlier ones may hold another run's
				want := h.inBlocks(block.Number, block.Number)
				v.expect(3, "blocks equal to the receipts", block.holds(want), "block %d has %d transactions, and there are %d receipts", block.Number, len(block.Transactions), len(want))
			}
		case "eth_getLogs":
			asked, want := decode[logRange](c.Params[0]), []event{}
			for _, s := range h.inBlocks(asked.From, asked.To) {
				for _, e := range s.receipt.Logs {
					if slices.Contains(asked.Address, e.Address) {
						want = append(want, e)
					}
				}
			}
			got := decode[[]event](c.Result)
			v.expect(3, "ranges of logs equal to the receipts", reflect.DeepEqual(got, want), "blocks %d to %d gave %d logs, and the receipts have %d", asked.From, asked.To, len(got), len(want))
		}
	}
	for _, block := range served {
		if parent, ok := blocks[block.Number-1]; ok {
			v.expect(1, "blocks linked", block.ParentHash == decode[servedBlock](parent).Hash, "block %d does not name its parent", block.Number)
		}
	}
}

type servedBlock struct {
	Hash, ParentHash     common.Hash
	Number, LastPosition hexutil.Uint64
	Transactions         []common.Hash
}

// holds reports whether the block has these transactions at their indices, and else only system transactions.
func (b *servedBlock) holds(ran []*story) bool {
	want := []common.Hash{entry.OpeningWithLog(uint64(b.Number)).Hash}
	for left := len(b.Transactions) - 2; left >= 0; left-- {
		position := uint64(b.LastPosition) - uint64(left)
		hash := entry.Voided(2, entry.Position(position)).Hash
		if len(ran) > 0 && ran[0].position() == position && int(ran[0].receipt.TransactionIndex) == len(want) && ran[0].receipt.BlockHash == b.Hash {
			hash, ran = ran[0].Hash(), ran[1:]
		}
		want = append(want, hash)
	}
	return len(ran) == 0 && slices.Equal(b.Transactions, want)
}

// beyondTheEnd says whether a call was told that its position or block does not exist yet.
func beyondTheEnd(c *call) bool {
	return strings.Contains(c.Error, "beyond the end") || c.Error == "header not found"
}

// pruned says whether a read of state was told that its position is no longer kept.
func pruned(c *call) bool {
	return strings.Contains(c.Error, "pruned") && slices.Contains([]string{"eth_getStorageAt", "eth_getBalance", "eth_getTransactionCount", "eth_call"}, c.Method)
}

// checkPruning demands that state is kept for the retention. It says how many receipts came when only history had to have them.
func (h *history) checkPruning(v *verdicts, retention time.Duration) {
	for _, c := range h.calls {
		if !pruned(c) {
			continue
		}
		at := uint64(decode[atPosition](c.Params[len(c.Params)-1]).Position)
		old := retention > 0 && c.Params[len(c.Params)-1][0] == '{' && at <= h.ceiling(c.Ended-instant(retention))
		v.expect(3, "pruned reads older than the retention", old, "%s %s at %d: %s", c.Method, c.Params, c.Ended, c.Error)
	}
	if retention == 0 {
		return
	}
	old := 0
	for _, s := range h.ran {
		for _, c := range s.receipts() {
			if c.Began > s.heard+instant(2*retention) {
				old++
			}
		}
	}
	v.remark("%d receipts were given again after more than twice the retention", old)
}

// checkPositions demands that every gateway knows a position that any has told.
func (h *history) checkPositions(v *verdicts) {
	for _, c := range h.calls {
		if n := len(c.Params); n > 1 && (c.found() || beyondTheEnd(c)) {
			if at := uint64(decode[atPosition](c.Params[n-1]).Position); at != 0 && at <= h.floor(c.Began) {
				v.expect(3, "positions known everywhere once told", c.found(), "%s at %d, after %d was told: %s", c.Method, at, h.floor(c.Began), c.Error)
			}
		}
	}
}

// checkSubscriptions demands a stretch of the contract's logs with no gap, which misses nothing sent after it was granted,
// and goes on for as long as its socket lasts.
func (h *history) checkSubscriptions(v *verdicts) {
	logs := map[common.Address][]event{}
	for _, s := range h.ran {
		for _, e := range s.receipt.Logs {
			logs[e.Address] = append(logs[e.Address], e)
		}
	}
	for _, c := range h.calls {
		if c.Method != subscribe {
			continue
		}
		got, all := decode[[]event](c.Result), logs[decode[struct{ Address common.Address }](c.Params[1]).Address]
		if c.Owed != 0 {
			v.expect(3, "subscriptions that did not fall silent", len(got) > 0 && uint64(got[len(got)-1].Position) >= c.Owed,
				"granted at %d by gateway %d, it told %d logs, and never the one at %d", c.Began, c.Gateway, len(got), c.Owed)
		}
		if len(got) == 0 {
			continue
		}
		i := slices.IndexFunc(all, func(e event) bool { return e.Position == got[0].Position })
		right := i >= 0 && reflect.DeepEqual(got, all[i:min(i+len(got), len(all))]) && (i == 0 || uint64(all[i-1].Position) <= h.ceiling(c.Began))
		v.expect(3, "subscriptions without a gap", right, "%d logs from position %d are not the receipts', or begin too late", len(got), got[0].Position)
	}
}

// checkHosts compares what single hosts say of their state: the only answers whose source a client knows.
func (h *history) checkHosts(v *verdicts) {
	type groupAt struct {
		group    int
		position string
	}
	first := map[groupAt]digest{}
	var last []digest
	for _, c := range h.calls {
		if c.Method != "weft_digests" || !c.found() {
			continue
		}
		digests := decode[[]digest](c.Result)
		if c.Final {
			last = digests
		}
		for _, d := range digests {
			at := groupAt{d.Group, string(c.Params[0])}
			if other, seen := first[at]; d.Error == "" && seen {
				v.expect(7, "digests equal to a replica's", d.Digest == other.Digest, "%s and %s differ at %s", d.Name, other.Name, at.position)
			} else if d.Error == "" {
				first[at] = d
			}
		}
	}
	v.expect(7, "runs that ended with digests", len(last) > 0, "no gateway gave the last digests")
	for _, d := range last {
		v.expect(7, "hosts caught up at the end", d.Error == "", "%s: %s", d.Name, d.Error)
	}
}

func (h *history) checkOutage(v *verdicts, o outage) {
	var waits []time.Duration
	previous := map[common.Address]instant{} // when all of a sender's earlier transactions had finished
	touching, early := 0, 0
	for _, s := range h.ran {
		sent, free := s.sent(), previous[s.from]
		previous[s.from] = max(free, s.heard)
		patient := slices.ContainsFunc(s.submissions, (*call).patient)
		switch {
		case s.submissions[0].Team != "": // held by its quota, or hostile
		case sent < o.from || sent > o.to-outageSlack:
		case s.To() != nil && h.groups[*s.To()] == o.group && len(s.Data()) > 0, o.group == noGroup && s.burns():
			if touching++; s.heard < o.to {
				early++
			}
		case patient && free < sent && !s.burns() && h.avoids(s, o.group):
			waits = append(waits, time.Duration(s.heard-sent))
			v.expect(5, "finished while another group was down", s.heard < o.to, "%s to %s (%.4x), sent at %d, waited %v", s.Hash(), s.To(), s.Data(), sent, waits[len(waits)-1])
		}
	}
	v.expect(5, "outages with traffic around them", len(waits) > 0, "nothing avoided group %d", o.group)
	v.remark("%v: %d of %d calls to it finished meanwhile; the others waited %s", o, early, touching, spread(waits))
}

func (h *history) checkReadsInOutage(v *verdicts, o outage) {
	var waits []time.Duration
	for _, c := range h.calls {
		if c.Began < o.from || c.Began > o.to-outageSlack {
			continue
		}
		if g, known := h.groups[subject(c)]; known && g != o.group {
			waits = append(waits, time.Duration(c.Ended-c.Began))
			v.expect(5, "reads answered while another group was down", (c.found() || beyondTheEnd(c) || pruned(c)) && c.Ended < o.to,
				"%s %s, asked at %d, took %v: %s", c.Method, c.Params, c.Began, waits[len(waits)-1], c.Error)
		}
	}
	v.remark("%v: reads of other groups waited %s", o, spread(waits))
}

// subject returns the only account that a read needs, or else zero.
func subject(c *call) (only common.Address) {
	switch c.Method {
	case "eth_getStorageAt", "eth_getBalance":
		return decode[common.Address](c.Params[0])
	case "eth_call":
		return decode[struct{ To common.Address }](c.Params[0]).To
	case "eth_getLogs":
		if addresses := decode[logRange](c.Params[0]).Address; len(addresses) == 1 {
			return addresses[0]
		}
	}
	return only
}

// avoids says whether a transaction is known to reach none of a group's accounts, on any state that it could have met.
func (h *history) avoids(s *story, group int) bool {
	reached := slices.Clone(s.calls)
	if s.Value().Sign() > 0 {
		reached = append(reached, s.from)
	}
	if method, err := knot.ABI.MethodById(s.Data()); err == nil {
		if method.Name == "water" { // its callee is whichever was made last
			return false
		}
		for word := range slices.Chunk(s.Data()[4:], 32) {
			if !bytes.Equal(word[12:20], make([]byte, 8)) { // an address, not a number
				reached = append(reached, common.BytesToAddress(word))
			}
		}
	}
	return len(s.calls) > 0 && !slices.ContainsFunc(reached, func(a common.Address) bool {
		g, known := h.groups[a]
		return !known || g == group
	})
}
