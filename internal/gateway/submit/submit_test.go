package submit_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"maps"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/submit"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer"
)

// What the pool decides is tested in package txpool. These tests are of what takes real sockets and nodes.

// start runs one gateway on a network of two groups, of which group 1 is left to the test.
func start(t *testing.T, contracts map[common.Address]cluster.Account) (context.Context, *nodetest.Cluster, *submit.Pipeline) {
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 1})
	maps.Copy(c.File.Genesis, contracts)
	c.StartAll(cluster.Sequencer, remote.WithReruns(sequencer.Run))
	c.Start("host-0-0", host.Run)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, c, startGateway(c)
}

func startGateway(c *nodetest.Cluster) *submit.Pipeline { return startGatewayNamed(c, "gateway-0") }

func startGatewayNamed(c *nodetest.Cluster, name string) *submit.Pipeline {
	started := make(chan *submit.Pipeline, 1)
	c.Start(name, func(ctx context.Context, env *node.Env) error {
		started <- submit.NewWithShards(ctx, env, dryrun.New(env.Network, env.Cluster.ChainID), nil, 3)
		<-ctx.Done()
		return nil
	})
	return <-started
}

func addressIn(g entry.Group) (address common.Address) {
	for rand.Read(address[:]); placement.ByHash(address, 2) != g; {
		rand.Read(address[:])
	}
	return address
}

// call returns a new account's transaction.
func call(to common.Address, data []byte) []byte {
	key, _ := crypto.GenerateKey()
	signer := types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
	raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{To: &to, Gas: 10_000_000, Data: data}).MarshalBinary()
	return raw
}

// answerOnlyPings is a host whose disk hangs.
func answerOnlyPings(ctx context.Context, env *node.Env) error {
	protocol.Witness.Handle(env.Server, func(_ context.Context, request *protocol.WitnessRequest) (*protocol.WitnessReply, error) {
		if len(request.Wants) > 0 {
			<-ctx.Done()
		}
		return &protocol.WitnessReply{}, ctx.Err()
	})
	// An error in place of this reply would tell the gateway that the group is down.
	protocol.Progress.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.ProgressReply, error) {
		return &protocol.ProgressReply{}, nil
	})
	protocol.Await.Handle(env.Server, func(context.Context, *protocol.AwaitRequest) (*entry.Outcome, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	<-ctx.Done()
	return nil
}

func TestAGroupThatAnswersOnlyPingsHoldsUpNoOther(t *testing.T) {
	if clocktest.Run(t, TestAGroupThatAnswersOnlyPingsHoldsUpNoOther) {
		return
	}
	const crowd = 5000 // more than the pool has under way at once
	ctx, c, p := start(t, nil)
	c.Start("host-1-0", answerOnlyPings)
	ended := make(chan error, crowd)
	for range crowd {
		p.Receive(ctx, call(addressIn(1), nil), 0, entry.Deadline{}, func(_ txpool.Result, err error) { ended <- err })
	}
	if _, err := p.Send(ctx, call(addressIn(0), nil)); err != nil {
		t.Fatalf("a transaction that needs only group 0: %v", err)
	}
	for status, _ := p.Status(); len(status.Waiting) != 1 || status.Waiting[0] != (protocol.GroupCount{Group: 1, Count: crowd}); status, _ = p.Status() {
		if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("the status does not say what the rest wait for: %+v", status)
		}
	}

	c.Stop("host-1-0")
	c.Start("host-1-0", host.Run)
	for range crowd {
		if err := <-ended; err != nil {
			t.Fatalf("the group is well again, but: %v", err)
		}
	}
}

// An attempt is made from cached witnesses before anybody knows of the trouble, and the group is to lead it.
// It is heavy, so the gateway leaves it to its hosts, and does not settle it from a run of its own.
func TestAKeyIsNotHeldUpByAWriterWhoseGroupAnswersOnlyPings(t *testing.T) {
	if clocktest.Run(t, TestAKeyIsNotHeldUpByAWriterWhoseGroupAnswersOnlyPings) {
		return
	}
	writePastAHungGroup(t, 1_000_000, false)
	for range 20 {
		if writePastAHungGroup(t, 1_000_000, true) {
			return
		}
	}
	t.Fatal("the group never came to lead an attempt")
}

// The gateway settles a light attempt itself, so it need not come to wait for the group at all.
func TestAKeyIsNotHeldUpByALightWriterWhoseGroupAnswersOnlyPings(t *testing.T) {
	if clocktest.Run(t, TestAKeyIsNotHeldUpByALightWriterWhoseGroupAnswersOnlyPings) {
		return
	}
	writePastAHungGroup(t, 0, false)
	writePastAHungGroup(t, 0, true)
}

// writePastAHungGroup reports whether an attempt that uses so much memory had to wait for that group, which leads it or only takes part.
// It uses a new network, since a key's chain keeps its lead.
func writePastAHungGroup(t *testing.T, memory int, leads bool) bool {
	increment := func(p *program.Program) []byte {
		return p.Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Bytes()
	}
	counter, app := addressIn(0), addressIn(1)
	rank := func(address common.Address) uint64 { return binary.LittleEndian.Uint64(address[12:]) } // as in predict.Run.Order
	for (rank(app) < rank(counter)) != leads {                                                      // the group of the first claim leads
		counter, app = addressIn(0), addressIn(1)
	}
	ctx, c, p := start(t, map[common.Address]cluster.Account{
		counter: {Code: increment(program.New())},
		app:     {Code: increment(program.New().Push(memory).Op(vm.MLOAD).Call(nil, counter, 0, 0, 0, 0, 0))},
	})
	c.Start("host-1-0", host.Run)
	if _, err := p.Send(ctx, call(app, nil)); err != nil {
		t.Fatal(err)
	}
	c.Stop("host-1-0")
	c.Start("host-1-0", answerOnlyPings)
	time.Sleep(500 * time.Millisecond) // for the gateway to connect again
	ended := make(chan txpool.Result, 1)
	p.Receive(ctx, call(app, nil), 0, entry.Deadline{}, func(result txpool.Result, _ error) { ended <- result })
	time.Sleep(100 * time.Millisecond)
	status, _ := p.Status()
	if _, err := p.Send(ctx, call(counter, nil)); err != nil {
		t.Fatalf("a transaction that needs only group 0: %v", err)
	}
	if !leads {
		return false
	}
	if status.InState["outcome"] == 1 && (<-ended).Place.Groups[0] == 1 {
		return true
	}
	t.Logf("that missed the moment: %+v", status)
	return false
}

func TestNothingOversizedIsKept(t *testing.T) {
	if clocktest.Run(t, TestNothingOversizedIsKept) {
		return
	}
	ctx, _, p := start(t, nil)
	var err error
	p.Receive(ctx, call(addressIn(1), make([]byte, evm.MaxTxBytes)), 0, entry.Deadline{}, func(_ txpool.Result, e error) { err = e })
	if !errors.As(err, new(txpool.Invalid)) {
		t.Errorf("bytes that can never run were not turned away at once: %v", err)
	}
}
