package engine

import (
	"context"
	"encoding/binary"
	"math/big"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// inspector takes the EXTCODESIZE of each address in its calldata, one to a word.
var inspector = common.FromHex("365b6020900380353b5080600157")

// inspect has a host run an entry that claims so many contracts, and takes the size of the last few. Only the relay has
// their code. It calls hold with a contract's number before it answers.
func inspect(t *testing.T, claimed, sized int, hold func(ctx context.Context, contract int)) {
	numbers := map[common.Hash]int{}
	codeOf := func(contract int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(contract)) }
	var claims entry.Claims
	var calldata []byte
	claim := func(address common.Address, code []byte) common.Hash {
		hash := crypto.Keccak256Hash(code)
		claims = append(claims, entry.Claim{Key: entry.Key{Address: address, Kind: entry.Code}, Witness: entry.Witness{Value: hash, AsOf: entry.Forever}})
		return hash
	}
	for i := range claimed {
		address := common.BigToAddress(big.NewInt(int64(1000 + i)))
		numbers[claim(address, codeOf(i))] = i
		if i >= claimed-sized {
			calldata = append(calldata, common.LeftPadBytes(address[:], 32)...)
		}
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 1})
	c.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
		protocol.Code.Handle(env.Server, func(_ context.Context, request *protocol.CodeRequest) (*protocol.CodeReply, error) {
			hold(t.Context(), numbers[request.Hash])
			return &protocol.CodeReply{Code: codeOf(numbers[request.Hash])}, nil
		})
		<-ctx.Done()
		return nil
	})
	e, to := idleEngine(t.Context(), t, c), common.Address{0xc0}
	e.code.Add(claim(to, inspector), inspector)

	en := &entry.Entry{Place: entry.Place{Position: 1, Groups: []entry.Group{0}}, Attempt: entry.Attempt{Claims: claims}}
	e.change(func() {
		e.graph.Hold(en, &evm.Message{From: common.Address{0xa0}, To: &to, Nonce: 1, Gas: evm.MaxTxGas, Data: calldata})
	})
	outcomes := make(chan *entry.Outcome, 1)
	e.await(&protocol.AwaitRequest{Position: 1}, func(o *entry.Outcome, _ error) { outcomes <- o })
	select {
	case o := <-outcomes:
		if o == nil || o.Verdict != entry.Committed {
			t.Errorf("the outcome is %+v", o)
		}
	case <-time.After(30 * time.Second):
		t.Error("the entry still waits for code")
	}
}

// After the first few, the relay answers only once several requests are open together, or all have come.
func TestARunDoesNotTakeARoundTripForEachPieceOfCode(t *testing.T) {
	if clocktest.Run(t, TestARunDoesNotTakeARoundTripForEachPieceOfCode) {
		return
	}
	const contracts, atFirst, together = limits.Codes - 1, 16, 16
	var mu sync.Mutex
	asked, round := map[int]bool{}, make(chan struct{})
	inspect(t, contracts, contracts, func(ctx context.Context, contract int) {
		mu.Lock()
		answered := round
		if asked[contract] = true; len(asked) <= atFirst || len(asked)%together == 0 || len(asked) == contracts {
			close(round)
			round = make(chan struct{})
		}
		mu.Unlock()
		select {
		case <-answered:
		case <-ctx.Done():
		}
	})
}

// The code that the run does not need never comes, and takes all the room for reading ahead.
func TestARunWaitsOnlyForTheCodeThatItNeeds(t *testing.T) {
	if clocktest.Run(t, TestARunWaitsOnlyForTheCodeThatItNeeds) {
		return
	}
	const needless, needed = 100, 100
	inspect(t, needless+needed, needed, func(ctx context.Context, contract int) {
		if contract < needless {
			<-ctx.Done()
		}
	})
}

// largeCode has a relay with 48 MiB of code for each of some entries. It returns a host's engine, and how often that has asked.
func largeCode(t *testing.T, count int) (*Engine, []*entry.Entry, *atomic.Int64) {
	const contracts, codeBytes = 2000, 24 << 10
	codeOf := func(i int) []byte {
		return binary.BigEndian.AppendUint32(make([]byte, codeBytes-4, codeBytes), uint32(i))
	}
	numbers, entries, requests := map[common.Hash]int{}, make([]*entry.Entry, count), new(atomic.Int64)
	for i := range count * contracts {
		if i%contracts == 0 {
			entries[i/contracts] = new(entry.Entry)
		}
		en, hash := entries[i/contracts], crypto.Keccak256Hash(codeOf(i))
		numbers[hash], en.Claims = i, append(en.Claims, entry.Claim{Key: entry.Key{Kind: entry.Code}, Witness: entry.Witness{Value: hash}})
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 1})
	c.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
		protocol.Code.Handle(env.Server, func(_ context.Context, request *protocol.CodeRequest) (*protocol.CodeReply, error) {
			requests.Add(1)
			return &protocol.CodeReply{Code: codeOf(numbers[request.Hash])}, nil
		})
		<-ctx.Done()
		return nil
	})
	return idleEngine(t.Context(), t, c), entries, requests
}

// missOften begins a heavy run, which asks for just enough code to read ahead.
func missOften(e *Engine, en *entry.Entry) *codeReader {
	r := &codeReader{engine: e}
	r.begin(en, true)
	for _, claim := range en.Claims[:readAheadAfter] {
		r.code(claim.Value)
	}
	return r
}

func kept(r *codeReader) (pieces int) {
	for range r.kept.Range {
		pieces++
	}
	return pieces
}

// Two runs have their code loaded ahead, which is more than the cache holds. Then the first goes on.
func TestCodeThatWasLoadedAheadIsStillThereForItsRun(t *testing.T) {
	if clocktest.Run(t, TestCodeThatWasLoadedAheadIsStillThereForItsRun) {
		return
	}
	e, entries, requests := largeCode(t, 2)
	var readers []*codeReader
	for _, en := range entries {
		r, before := missOften(e, en), requests.Load()
		defer r.end()
		for began := time.Now(); kept(r) < len(en.Claims); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the run has %d pieces, after %d requests", kept(r), requests.Load()-before)
			}
		}
		r.leaveTurns() // it is a long run now
		readers = append(readers, r)
	}
	requests.Store(0)
	for _, claim := range entries[0].Claims {
		readers[0].code(claim.Value)
	}
	if n := requests.Load(); n > 0 {
		t.Errorf("the run fetched %d pieces of code again, one round trip after another", n)
	}
}

func TestRunsTakeTurnsToReadAheadAndWaitForNone(t *testing.T) {
	if clocktest.Run(t, TestRunsTakeTurnsToReadAheadAndWaitForNone) {
		return
	}
	e, entries, _ := largeCode(t, 3)
	first, second, third := missOften(e, entries[0]), missOften(e, entries[1]), missOften(e, entries[2])
	if first.stop == nil || second.stop != nil || third.stop != nil || kept(second) > 1 {
		t.Fatal("it is not just the first that reads ahead")
	}
	third.leaveTurns() // it is a long run now
	if third.code(entries[2].Claims[readAheadAfter].Value); third.stop == nil {
		t.Error("a long run does not read ahead")
	}
	third.end()
	if second.code(entries[1].Claims[readAheadAfter].Value); second.stop != nil {
		t.Error("the long run has given away the first's turn")
	}
	first.end()
	if second.code(entries[1].Claims[readAheadAfter+1].Value); second.stop == nil {
		t.Error("the second does not get the turn")
	}
	if second.end(); len(e.heavyAhead) > 0 {
		t.Error("a turn is still taken")
	}
}

// The entry can emit no event of the contract that is asked about. Its code stands for 48 MiB, and never comes.
func TestEventsDoNotWaitForTheCodeOfAnotherContractsEntry(t *testing.T) {
	if clocktest.Run(t, TestEventsDoNotWaitForTheCodeOfAnotherContractsEntry) {
		return
	}
	ctx, cancel := context.WithCancel(t.Context())
	e, to := idleEngine(ctx, t, nodetest.New(t, cluster.Shape{Sequencers: 1})), common.Address{0xc0}
	if err := e.store.Apply(nil, 1); err != nil {
		t.Fatal("setting up:", err)
	}
	e.loops.Go(e.storeResults)
	defer e.loops.Wait()
	defer cancel()
	claims := entry.Claims{{Key: entry.Key{Address: to, Kind: entry.Code}, Witness: entry.Witness{Value: common.Hash{1}, AsOf: entry.Forever}}}
	en := &entry.Entry{Place: entry.Place{Position: 2, Groups: []entry.Group{0}}, Attempt: entry.Attempt{Claims: claims}}
	e.change(func() { e.graph.Hold(en, &evm.Message{To: &to, Nonce: 1, Gas: evm.MaxTxGas}) })
	if _, err := e.logs(ctx, &protocol.LogsRequest{First: 1, Last: 2, Filter: protocol.Filter{Addresses: []common.Address{{0xc1}}}}); err != nil {
		t.Error(err)
	}
}
