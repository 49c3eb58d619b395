package host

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
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/lab/known"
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
	const needless, needed = 100, 100
	inspect(t, needless+needed, needed, func(ctx context.Context, contract int) {
		if contract < needless {
			<-ctx.Done()
		}
	})
}

// Two entries have their code loaded ahead, as they do while they wait for a core. Then the first runs.
func TestCodeThatWasLoadedAheadIsStillThereForItsRun(t *testing.T) {
	known.Bug(t, 304)
	const contracts, codeBytes = 2000, 24 << 10
	codes := map[common.Hash][]byte{}
	var entries [2]entry.Claims
	for i := range len(entries) * contracts {
		code := binary.BigEndian.AppendUint32(make([]byte, codeBytes-4), uint32(i))
		hash := crypto.Keccak256Hash(code)
		codes[hash] = code
		entries[i/contracts] = append(entries[i/contracts], entry.Claim{Key: entry.Key{Kind: entry.Code}, Witness: entry.Witness{Value: hash}})
	}
	var requests atomic.Int64
	c := nodetest.New(t, cluster.Shape{Sequencers: 1})
	c.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
		protocol.Code.Handle(env.Server, func(_ context.Context, request *protocol.CodeRequest) (*protocol.CodeReply, error) {
			requests.Add(1)
			return &protocol.CodeReply{Code: codes[request.Hash]}, nil
		})
		<-ctx.Done()
		return nil
	})
	e := idleEngine(t.Context(), t, c)
	for _, claims := range entries {
		e.readAhead(t.Context(), claims)
	}
	for len(e.readingAhead) > 0 {
		time.Sleep(time.Millisecond)
	}

	requests.Store(0)
	for _, claim := range entries[0] {
		e.library(claim.Value)
	}
	if n := requests.Load(); n > readAheadAfter {
		t.Errorf("the run fetched %d pieces of code again, one round trip after another", n)
	}
}
