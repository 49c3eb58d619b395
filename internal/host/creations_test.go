package host_test

import (
	"context"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
)

// For four times the retention, each transaction creates a contract whose code is one more than that of the previous.
// No settlement can state such an input. The last is in group 1, whose host starts when all that has been pruned.
// There is no history, and no other host.
func TestAGroupReturnsAtTheEndOfALongChainOfCreations(t *testing.T) {
	if clocktest.Run(t, TestAGroupReturnsAtTheEndOfALongChainOfCreations) {
		return
	}
	returnAfterCreations(t, newSparingLog(t))
}

// The same with a history node, which has sealed all that the relay prunes. Then the operator has dropped it.
func TestAGroupReturnsAtTheEndOfAChainThatHistoryHasDropped(t *testing.T) {
	if clocktest.Run(t, TestAGroupReturnsAtTheEndOfAChainThatHistoryHasDropped) {
		return
	}
	l := newSparingLogWith(t, 1)
	l.Start("history-0", func(ctx context.Context, env *node.Env) error {
		protocol.Sealed.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.SealedReply, error) {
			return &protocol.SealedReply{Block: 1 << 20, EndBlock: 1 << 20, Position: 1 << 20, Confirmed: true}, nil
		})
		protocol.ReadThrough.Handle(env.Server, func(_ context.Context, r *protocol.ReadThroughRequest) (*protocol.ReadThroughReply, error) {
			return &protocol.ReadThroughReply{Through: r.Last}, nil
		})
		protocol.Await.Handle(env.Server, func(_ context.Context, r *protocol.AwaitRequest) (*entry.Outcome, error) {
			return nil, rpc.Errorf(rpc.Pruned, "position %d is no longer in history's store", r.Position)
		})
		<-ctx.Done()
		return nil
	})
	returnAfterCreations(t, l)
}

func returnAfterCreations(t *testing.T, l *sparingLog) {
	const links, late = 200, "host-1-0"
	c := &creations{sparingLog: l, values: map[entry.Key]common.Hash{}, code: map[common.Hash][]byte{}}
	c.startRelay()
	c.idle(15) // the first era is empty, so group 1 can follow from the genesis
	for range links - 1 {
		c.create(0)
	}
	c.outlast(links) // the chain's start is pruned before group 1 has any part in it
	c.create(1)
	end := c.machine.Head().Block
	c.idle(150)
	c.outlast(end + 30)
	c.restartRelay() // which empties its memory

	env := c.Start(late, host.Run)
	var read *protocol.ReadReply
	awaitThat(t, "the host has run its entry", func() bool {
		if why := env.NotReady(); strings.HasPrefix(why, "down") {
			t.Fatal(why)
		}
		read, _ = protocol.Read.Call(t.Context(), c.client.Member(late).Peer, &protocol.ReadRequest{At: links, Keys: []entry.Key{{Address: c.last, Kind: entry.Code}}})
		return read != nil
	})
	if want := crypto.Keccak256Hash(common.BigToHash(big.NewInt(links)).Bytes()); read.Values[0] != want {
		t.Errorf("the last contract's code has the hash %v, want %v", read.Values[0], want)
	}
	kept := 0
	for p := range entry.Position(links) {
		if _, err := askNode(c.sparingLog, c.relayName, protocol.Entries, &protocol.EntriesRequest{Positions: []entry.Position{p + 1}}); err == nil {
			kept++
		}
	}
	if kept > links/10 {
		t.Errorf("the relay keeps %d of the chain's %d entries", kept, links)
	}
}

// creations is a log of such a chain, and the state at its end.
type creations struct {
	*sparingLog
	values  map[entry.Key]common.Hash
	code    map[common.Hash][]byte
	last    common.Address
	senders int64
}

func (c *creations) Get(k entry.Key) (common.Hash, bool) { return c.values[k], true }

func (c *creations) Code(_ common.Address, hash common.Hash) ([]byte, bool) {
	return c.code[hash], true
}

// outlast waits until the relay has pruned a block.
func (c *creations) outlast(block uint64) {
	awaitThat(c.t, "the relay has pruned", func() bool {
		_, err := askNode(c.sparingLog, c.relayName, protocol.Block, &protocol.BlockRequest{Number: block})
		return rpc.CodeOf(err) == rpc.Pruned
	})
}

// create adds a link that involves only one group. Its witnesses are from before the previous link.
func (c *creations) create(g entry.Group) {
	init := program.New().Push(32).Op(vm.PUSH0, vm.PUSH0).Push(c.last).Op(vm.EXTCODECOPY).
		Op(vm.PUSH0, vm.MLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.MSTORE).Return(0, 32).Bytes()
	var signed *types.Transaction
	var sender common.Address
	for signed == nil || placement.ByHash(sender, 2) != g || placement.ByHash(c.last, 2) != g {
		c.senders++
		key, err := crypto.ToECDSA(common.BigToHash(big.NewInt(c.senders)).Bytes())
		mustSucceed(c.t, err)
		signed = types.MustSignNewTx(key, types.LatestSignerForChainID(new(big.Int).SetUint64(c.File.ChainID)), &types.LegacyTx{Gas: 200_000, Data: init})
		sender = crypto.PubkeyToAddress(key.PublicKey)
		c.last = crypto.CreateAddress(sender, 0)
	}
	raw, _ := signed.MarshalBinary()
	tx, err := evm.Decode(raw, sender)
	mustSucceed(c.t, err)

	head := c.machine.Head()
	attempt, asOf := entry.Attempt{Hash: signed.Hash(), Sender: sender, Raw: raw}, max(head.Position, 1)-1
	for _, access := range evm.NewMachine(c.File.ChainID).Run(evm.EnvOf(&entry.Place{Block: head.Block, Time: head.Time, Ancestry: head.Ancestry, Rules: head.Rules}), &tx.Message, c).Accesses {
		attempt.Claims = append(attempt.Claims, entry.Claim{Key: access.Key, Write: access.After != access.Before, Witness: entry.Witness{AsOf: asOf}})
	}
	batch := c.apply(&protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: attempt}}})
	if len(batch.Entries) != 1 || !slices.Equal(batch.Entries[0].Groups, []entry.Group{g}) {
		c.t.Fatalf("the test is wrong: the log has %+v", batch.Entries)
	}
	work := &entry.Work{Entry: batch.Entries[0]}
	for _, claim := range work.Entry.Claims {
		work.Inputs = append(work.Inputs, c.values[claim.Key])
	}
	outcome := execute.New(c.File.ChainID).Run(work, &tx.Message, func(hash common.Hash) ([]byte, bool) { return c.Code(sender, hash) })
	if outcome.Verdict != entry.Committed || len(outcome.Inputs) > 0 {
		c.t.Fatalf("the test is wrong: the outcome is %+v", outcome)
	}
	for _, change := range outcome.Changes {
		c.values[change.Key] = change.After
	}
	c.code[crypto.Keccak256Hash(outcome.Code[0])] = outcome.Code[0]
	c.apply(&protocol.SubmitRequest{Settled: []entry.Settlement{outcome.Settlement(sender, 0)}})

	// Group 0 says that it has stored everything.
	_, err = askNode(c.sparingLog, c.relayName, protocol.Follow, &protocol.FollowRequest{After: outcome.Position, Need: outcome.Position, Durable: entry.Forever})
	mustSucceed(c.t, err)
}
