package submit_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/gateway/submit"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/wait"
)

// These are of P5, with a group whose disks hang: it answers pings, and nothing else.

// callFromGroup returns the first transaction of a new account of a group.
func callFromGroup(g entry.Group, to common.Address) []byte {
	for {
		key, _ := crypto.GenerateKey()
		if placement.ByHash(crypto.PubkeyToAddress(key.PublicKey), 2) == g {
			signer := types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
			raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{To: &to, Gas: 10_000_000}).MarshalBinary()
			return raw
		}
	}
}

// The hung group takes part in a heavy entry, but does not lead it. The lead needs one of that group's inputs, from an entry that it has
// dropped from memory. It asks the group, and nobody tells it that the group is hung.
//
// The gateway is stopped, since it could run the entry itself and settle it, which would end the lead's wait.
func TestALeadDoesNotWaitForEverForAnInputOfAHungGroup(t *testing.T) {
	if clocktest.Run(t, TestALeadDoesNotWaitForEverForAnInputOfAHungGroup) {
		return
	}
	behindAHungGroup(t, func(ctx context.Context, t *testing.T, c *nodetest.Cluster, _ *submit.Pipeline, _ common.Address) {
		c.Stop("gateway-0")
		lead := c.Dial(certs.Operator).Member("host-0-0").Peer
		for {
			outcome, err := protocol.Await.Call(ctx, lead, &protocol.AwaitRequest{Position: heavyEntry})
			if err == nil && outcome.Verdict == entry.Committed {
				return
			} else if !wait.For(ctx, 100*time.Millisecond) {
				t.Fatalf("the lead has no outcome after 20 s: %v", err)
			}
		}
	})
}

func TestAKeyIsNotHeldUpByAWriterWithAnInputOfAHungGroup(t *testing.T) {
	if clocktest.Run(t, TestAKeyIsNotHeldUpByAWriterWithAnInputOfAHungGroup) {
		return
	}
	behindAHungGroup(t, func(ctx context.Context, t *testing.T, _ *nodetest.Cluster, p *submit.Pipeline, counter common.Address) {
		time.Sleep(300*time.Millisecond - placing)
		if _, err := p.Send(ctx, callFromGroup(0, counter)); err != nil {
			t.Errorf("a transaction that needs only group 0 has no receipt after 20 s: %v", err)
		}
	})
}

const (
	heavyEntry = 3                     // the position of the entry that behindAHungGroup leaves unfinished
	placing    = 10 * time.Millisecond // it is in the log by then
)

// behindAHungGroup runs a test once the log has a heavy entry that group 0 leads. It writes that group's counter, and has an input of group 1, which hangs.
//
// The heavy call must come while the gateway still has its witnesses, which last for 1.6 s, but after the lead has dropped the input's writer.
func behindAHungGroup(t *testing.T, test func(context.Context, *testing.T, *nodetest.Cluster, *submit.Pipeline, common.Address)) {
	for _, after := range []time.Duration{1100 * time.Millisecond, 1250 * time.Millisecond, 1400 * time.Millisecond} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			t.Parallel()
			increment := func(p *program.Program) []byte {
				return p.Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Bytes()
			}
			rank := func(address common.Address) uint64 { return binary.LittleEndian.Uint64(address[12:]) }
			counter, app := addressIn(0), addressIn(1)
			for rank(counter) > rank(app) { // the group of the first claim leads
				counter, app = addressIn(0), addressIn(1)
			}
			ctx, c, p := start(t, map[common.Address]cluster.Account{
				counter: {Code: increment(program.New())},
				app:     {Code: increment(program.New().Push(1_000_000).Op(vm.MLOAD).Call(nil, counter, 0, 0, 0, 0, 0))},
			})
			c.Start("host-1-0", host.Run)
			if _, err := p.Send(ctx, callFromGroup(0, addressIn(1))); err != nil { // so that all nodes are connected
				t.Fatal(err)
			}
			began := time.Now()
			if _, err := p.Send(ctx, callFromGroup(0, app)); err != nil {
				t.Fatal(err)
			}
			c.Stop("host-1-0")
			c.Start("host-1-0", answerOnlyPings)
			time.Sleep(after - time.Since(began))
			p.Receive(ctx, callFromGroup(0, app), 0, entry.Deadline{}, func(txpool.Result, error) {})
			time.Sleep(placing)

			ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
			defer cancel()
			test(ctx, t, c, p, counter)
		})
	}
}

// docs/promises.md: "Sharing a pool or a balance with a transaction that does is not touching, and nor is being sent by one of the group's accounts."
//
// A heavy first transaction that writes nothing has one participant: its sender's group. The gateway checks only on groups whose keys the run wrote.
func TestASenderOfAHungGroupGetsItsReceipt(t *testing.T) {
	if clocktest.Run(t, TestASenderOfAHungGroupGetsItsReceipt) {
		return
	}
	for name, sendersGroup := range map[string]entry.Group{"control": 0, "of the hung group": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			app := addressIn(0)
			ctx, c, p := start(t, map[common.Address]cluster.Account{app: {Code: program.New().Push(1_000_000).Op(vm.MLOAD).Bytes()}})
			c.Start("host-1-0", answerOnlyPings)
			ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
			defer cancel()
			if result, err := p.Send(ctx, callFromGroup(sendersGroup, app)); err != nil {
				t.Errorf("a transaction that needs only group 0 has no receipt after 20 s: %v (saved: %v)", err, result.Saved)
			}
		})
	}
}
