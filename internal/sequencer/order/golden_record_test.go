package order

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	goldenRecords   = 1200
	goldenSenders   = 40
	goldenContracts = 12
)

func goldenSender(n int) common.Address   { return common.Address{1, byte(n)} }
func goldenContract(n int) common.Address { return common.Address{2, byte(n)} }

var goldenCluster = &cluster.File{Groups: 5, Genesis: map[common.Address]cluster.Account{
	goldenSender(0): {Nonce: 7},
	goldenSender(1): {Code: []byte{0}},
}}

// A recorder plays gateways, lanes and an operator, at random and carelessly, so as to reach every rule.
// A rule that is added needs a line here: "go test -run GoldenLogs -cover" shows what is missed.
type recorder struct {
	*rand.Rand
	m *Machine
}

func recordLog(rules compat.Version) *goldenLog {
	r, log := recorder{rand.New(rand.NewPCG(1, 1)), New(goldenCluster)}, new(goldenLog)
	for wallMs := int64(1.8e12); len(log.Records) < goldenRecords; wallMs += r.step(len(log.Records)) {
		p := &protocol.Proposal{Rules: rules, WallMs: wallMs, Seed: entry.MixSeed{1, byte(len(log.Records))}, Requests: []*protocol.SubmitRequest{r.request()}}
		if r.rarely(8) {
			p.Requests = append(p.Requests, &protocol.SubmitRequest{Move: r.move()})
		}
		record := new(protocol.ProposalEncoder).Encode(p)
		log.Records = append(log.Records, record)
		r.m.Apply(p)
		if encode := r.m.Snapshot(); encode != nil && len(log.Records) < goldenRecords/2 {
			log.Snapshot, log.SnapshotAfter = encode(), len(log.Records)
		}
	}
	return log
}

func (r recorder) rarely(oneIn int) bool { return r.IntN(oneIn) == 0 }

// step alternates between busy times, in which keys get hot, and slow ones, in which things expire.
func (r recorder) step(record int) int64 {
	switch {
	case record/100%2 == 0:
		return r.Int64N(2)
	case r.rarely(30):
		return r.Int64N(4000) - 1000 // the clock jumps
	}
	return r.Int64N(120)
}

func (r recorder) key() entry.Key {
	return entry.Key{Address: goldenContract(min(r.IntN(goldenContracts), r.IntN(goldenContracts), r.IntN(goldenContracts))), Slot: common.Hash{31: byte(r.IntN(4) / 3)}}
}

func (r recorder) request() *protocol.SubmitRequest {
	request := &protocol.SubmitRequest{Gateway: fmt.Sprint("gateway-", min(r.IntN(3), r.IntN(3), r.IntN(3)))}
	if r.rarely(5) {
		request.Gateway, request.LaneOnly = fmt.Sprint("lane-", r.IntN(2)), true
	}
	for _, sender := range slices.SortedFunc(maps.Keys(maps.Collect(r.m.senders.pending.all())), common.Address.Cmp) {
		if pending := r.m.senders.pending.of(sender); r.rarely(6) {
			e := pending[min(r.IntN(len(pending)), r.IntN(len(pending)))]
			verdict := []entry.Verdict{entry.Void, entry.Reverted, entry.Committed}[min(r.IntN(8), 2)]
			request.Settled = append(request.Settled, entry.Settlement{Position: e.Position, Sender: sender, Nonce: e.Nonce, Verdict: verdict, GasUsed: 21_000})
		}
	}
	for range r.IntN(6) {
		request.Submissions = append(request.Submissions, r.submission(request))
	}
	r.addConditions(request)
	return request
}

func (r recorder) addConditions(request *protocol.SubmitRequest) {
	for i := range request.Submissions {
		s := &request.Submissions[i]
		s.Tag, s.Independent = r.Uint64(), r.rarely(8)
		if i > 0 && r.rarely(3) {
			s.After = []uint64{request.Submissions[i-1].Tag}
		}
		if r.rarely(4) {
			s.Time = r.m.head.Time
		}
		if r.rarely(8) {
			s.Ancestry = r.m.head.Ancestry
		}
	}
}

func (r recorder) submission(request *protocol.SubmitRequest) (s protocol.Submission) {
	a := &s.Attempt
	a.Sender = goldenSender(r.IntN(goldenSenders))
	pending := r.m.senders.pending.of(a.Sender)
	a.Nonce = r.m.senders.nonces.get(a.Sender) + uint64(len(pending))
	if i := slices.IndexFunc(pending, func(p *attempt) bool { return p.Verdict == entry.Void || p.Verdict == 0 && r.rarely(10) }); i >= 0 {
		a.Nonce, s.Replaces = pending[i].Nonce, pending[i].Position
	} else if r.rarely(8) {
		a.Nonce += uint64(r.IntN(4) - 2)
	}
	a.Hash = common.Hash{a.Sender[1], byte(a.Nonce), byte(r.IntN(30) / 29)}
	a.Raw = a.Hash[:3]

	position := r.m.Head().Position
	witness := entry.Witness{AsOf: position - min(position, entry.Position(r.IntN([]int{1, 20, 20, 20, 400}[r.IntN(5)])))}
	claim := func(k entry.Key, write bool, w entry.Witness) {
		if a.Claims.Find(k) == nil {
			a.Claims = append(a.Claims, entry.Claim{Key: k, Write: write, Witness: w})
		}
	}
	for range r.IntN(5) {
		claim(r.key(), !r.rarely(3), witness)
	}
	switch code := []byte{byte(r.IntN(30))}; r.IntN(40) {
	case 0:
		request.Code = append(request.Code, code)
		fallthrough
	case 1, 2:
		claim(entry.Key{Address: goldenContract(int(code[0])), Kind: entry.Code}, false, entry.Witness{Value: crypto.Keccak256Hash(code), AsOf: entry.Forever})
	case 3:
		claim(entry.Key{Address: goldenSender(r.IntN(2 * goldenSenders)), Kind: entry.Code}, true, witness)
	case 4, 5, 6:
		claim(entry.Key{Address: a.Sender, Kind: entry.Logs}, false, entry.Witness{AsOf: entry.Forever})
	}
	return s
}

func (r recorder) move() *protocol.MoveRequest {
	if len(r.m.moves) == 0 || r.rarely(6) {
		first := r.IntN(goldenContracts)
		return &protocol.MoveRequest{Range: entry.Range{First: goldenContract(first), Last: goldenContract(first + r.IntN(3) - r.IntN(2))}, To: entry.Group(r.IntN(6)), Cancel: r.rarely(8)}
	}
	s := r.m.moves[r.IntN(len(r.m.moves))]
	request := &protocol.MoveRequest{Range: s.Range, To: s.To, Cancel: r.rarely(8)}
	if request.Cancel || r.rarely(10) {
		return request
	}
	request.Page = &protocol.MovePage{After: s.Last - entry.Position(r.IntN(10)/9), Scanned: s.Scanned, Start: s.Next}
	if r.rarely(2) {
		request.Page.Claims = entry.Claims{{Key: entry.Key{Address: s.Range.First}, Witness: entry.Witness{AsOf: r.m.Head().Position}}}
	}
	if r.rarely(4) {
		request.Page.Next = &entry.Key{Address: s.Range.Last}
	}
	return request
}
