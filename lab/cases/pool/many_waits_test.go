//go:build slow

package pool_test

import (
	"encoding/json"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// One client, without funds, has many calls open for the same transaction, which waits for an earlier nonce. That is
// within its share of "sends". Their time-outs pass. Other clients' transactions must go on meanwhile.
//
// The pool looks at all of a job's requests to end one of them, so its loop stands still for a time that goes with the square of their number.
func TestManyCallsForOneTransactionDoNotFreezeTheGateway(t *testing.T) {
	const calls = 120_000 // a client's share of the default is 200,000
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Replicas: 1}})
	victim, attacker := n.Socket(0, 1), n.Socket(0, 2)
	others := victim.Stream(50*time.Millisecond, func() hexutil.Bytes { return testnet.Call(testnet.AddressIn(0, groups, rand.Int()), nil) })
	time.Sleep(2 * time.Second)
	t.Logf("before: the longest wait is %v", others.Worst())

	// The sender moves now and then, so that its far nonce is not refused for the gap.
	key := testnet.NewKey()
	waiting := testnet.Dev.Sign(key, 1_000_000, new(testnet.AddressIn(0, groups, "anywhere")), 100_000, nil)
	var nonce atomic.Uint64
	attacker.Stream(time.Second, func() hexutil.Bytes {
		return testnet.Dev.Sign(key, nonce.Add(1)-1, new(testnet.AddressIn(0, groups, "anywhere")), 100_000, nil)
	})

	var answered atomic.Int64
	due := time.Now().Add(12 * time.Second)
	for range calls {
		attacker.Start(func(json.RawMessage, error) { answered.Add(1) }, "eth_sendRawTransactionSync", waiting, max(time.Until(due).Milliseconds(), 1))
	}
	t.Logf("all calls were sent %v before their time-out", time.Until(due).Round(time.Millisecond))
	time.Sleep(time.Until(due) - 500*time.Millisecond)
	t.Logf("while they were sent and waited: the longest wait is %v; %d are answered", others.Worst(), answered.Load())

	for answered.Load() < calls && time.Since(due) < 2*time.Minute {
		time.Sleep(100 * time.Millisecond)
	}
	if worst := others.Worst(); worst > 3*time.Second {
		t.Errorf("when those calls timed out, another client's transaction waited for %v (%v)", worst, others)
	}
}
