package txpool_test

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
)

// promptly is how long a transaction that nothing holds up may take. It allows for a few round trips.
const promptly = 50 * ms

// addressIn returns an address of a group. The same name always gives the same one.
func addressIn(g entry.Group, name any) common.Address {
	for i := 0; ; i++ {
		if address := common.BytesToAddress(crypto.Keccak256(fmt.Append(nil, name, "/", i))); placement.ByHash(address, groups) == g {
			return address
		}
	}
}

type account struct {
	n   *network
	key *ecdsa.PrivateKey
}

func (n *network) newName() string {
	n.names++
	return fmt.Sprint("name ", n.names)
}

func (n *network) newAccount() account {
	key, _ := crypto.ToECDSA(crypto.Keccak256([]byte(n.newName())))
	return account{n, key}
}

func (a account) address() common.Address { return crypto.PubkeyToAddress(a.key.PublicKey) }

func (a account) call(nonce uint64, to common.Address, data []byte) *evm.Tx {
	return a.pay(nonce, to, 0, data)
}

func (a account) pay(nonce uint64, to common.Address, wei int64, data []byte) *evm.Tx {
	fields := &types.LegacyTx{Nonce: nonce, To: &to, Value: big.NewInt(wei), Gas: 16_000_000, Data: data}
	raw, _ := types.MustSignNewTx(a.key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
	return &evm.Tx{Message: evm.Message{From: a.address(), To: &to, Nonce: nonce}, Hash: crypto.Keccak256Hash(raw), Raw: raw}
}

// into returns a transaction that touches only one group, at a new address.
func (a account) into(g entry.Group, nonce uint64) *evm.Tx {
	return a.call(nonce, addressIn(g, a.n.newName()), nil)
}

// A submission is a client's wait for its answer.
type submission struct {
	n            *network
	gateway      *gateway
	tx           *evm.Tx
	request      txpool.Request
	answered     bool
	sentAt, took time.Duration
	result       txpool.Result
	err          error
}

func (g *gateway) take(tx *evm.Tx) *submission { return g.takeFrom("client", tx) }

func (g *gateway) takeFrom(client string, tx *evm.Tx) *submission {
	return g.takeWithKey(client, 0, tx)
}

func (g *gateway) takeWithKey(client string, key protocol.APIKeyID, tx *evm.Tx) *submission {
	n := g.n
	s, logEnd := &submission{n: n, gateway: g, tx: tx, sentAt: n.now}, entry.Position(len(n.log))
	s.request = txpool.Request{Tx: tx, Client: client, Key: key, Unread: g.unread, RunBy: g.runBy, Done: func(result txpool.Result, err error) {
		if s.answered {
			n.Errorf("a second answer: %v", err)
		}
		s.answered, s.took, s.result, s.err = true, n.now-s.sentAt, result, err
		n.story.answered(s)
		if s.refusal() != nil {
			n.unrefused[tx.Hash]--
			n.lastRefusals[tx.Hash] = n.now
		}
		if err != nil {
			return
		}
		if result.IsNew && result.Place.Position <= logEnd {
			n.Errorf("it is called new, but had its position, %d, when it was sent", result.Place.Position)
		}
		if want := n.log[result.Place.Position-1]; want.Hash != tx.Hash || result.Outcome.Verdict != want.outcome.Verdict ||
			result.Outcome.GasUsed != want.outcome.GasUsed || fmt.Sprint(dataOf(result.Outcome)) != fmt.Sprint(dataOf(want.outcome)) {
			n.Errorf("the receipt is %+v, but the log yields %+v", result.Outcome, want.outcome)
		}
	}}
	n.unrefused[tx.Hash]++
	g.Receive(&s.request)
	return s
}

func dataOf(o *entry.Outcome) (data [][]byte) {
	for _, log := range o.Logs {
		data = append(data, log.Data)
	}
	return data
}

func (s *submission) await(within time.Duration) {
	s.n.Helper()
	s.n.until("a transaction is answered", within, func() bool { return s.answered })
}

// runs demands a receipt, and returns its position.
func (s *submission) runs(within time.Duration) entry.Position {
	s.n.Helper()
	if s.await(within); s.err != nil || s.result.Outcome.Verdict != entry.Committed {
		s.n.Fatalf("the transaction was not committed: %+v, %v", s.result.Outcome, s.err)
	}
	return s.result.Place.Position
}

func (s *submission) refusal() *protocol.Refusal {
	refusal, _ := errors.AsType[*protocol.Refusal](s.err)
	return refusal
}

// isRefused demands a refusal with these words, of a transaction that is not in the log.
func (s *submission) isRefused(within time.Duration, words ...string) {
	s.n.Helper()
	s.await(within)
	for _, w := range words {
		if s.refusal() == nil || !strings.Contains(s.err.Error(), w) {
			s.n.Fatalf("the answer is %v, not a refusal with %q", s.err, w)
		}
	}
	if len(s.attempts()) > 0 {
		s.n.Fatalf("it is in the log, though it was refused: %v", s.err)
	}
}

func (s *submission) attempts() []logged { return s.n.attempts(s.request.Tx.Hash, math.MaxUint64) }

func (g *gateway) waitingFor(group entry.Group) int {
	for _, waiting := range g.Status().Waiting {
		if waiting.Group == group {
			return waiting.Count
		}
	}
	return 0
}

func (g *gateway) awaitWaiting(group entry.Group, count int) {
	g.n.Helper()
	g.n.until(fmt.Sprintf("%d wait for group %d", count, group), 5*time.Second, func() bool { return g.waitingFor(group) == count })
}

// stream sends a new account's call through each gateway in turn, as time passes, until the function that it returns is called.
// That demands receipts for all, and says how long they took.
func (n *network) stream(every time.Duration, to common.Address, data []byte) (stop func() (median, longest time.Duration)) {
	var all []*submission
	stopped := false
	var next func()
	next = func() {
		if !stopped {
			all = append(all, n.gateways[len(all)%len(n.gateways)].takeFrom("others", n.newAccount().call(0, to, data)))
			n.send(every, nil, next)
		}
	}
	next()
	return func() (median, longest time.Duration) {
		var waits []time.Duration
		n.Helper()
		stopped = true
		for _, s := range all {
			s.runs(30 * time.Second)
			waits = append(waits, s.took)
		}
		slices.Sort(waits)
		return waits[len(waits)/2], waits[len(waits)-1]
	}
}

// isLeftEmpty demands that the gateways forget all transactions, and the lanes all transactions and keys.
func (n *network) isLeftEmpty() {
	n.Helper()
	for _, g := range n.gateways {
		n.until(g.name+" is empty", 20*time.Second, func() bool {
			s := g.Status()
			return g.isStopped() || s.Jobs+s.Backlog+s.Bytes+len(s.Waiting) == 0
		})
	}
	for _, l := range n.lanes {
		n.until("the lane of "+l.name+" is empty", 20*time.Second, func() bool { return l.isStopped() || l.IsEmpty() })
	}
}

// hot is a contract that mints. startHot makes its counter hot.
var hot = addressIn(0, "hot")

// startHot returns a network in which each call of hot goes to the lane. The log has its code already.
func startHot(t *testing.T, s setup) *network {
	if s.contracts == nil {
		s.contracts = map[common.Address]cluster.Account{}
	}
	s.contracts[hot] = cluster.Account{Code: mint().Bytes()}
	n := start(t, s)
	for _, g := range n.gateways {
		g.take(n.newAccount().call(0, hot, nil)).runs(promptly)
	}
	n.heat(entry.Key{Address: hot})
	return n
}
