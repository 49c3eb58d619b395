//go:build slow

package core_test

import (
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
)

// One client, without funds, has many calls open for the same transaction, which waits for an earlier nonce. That is
// within its share of "sends". Their time-outs pass. Other clients' transactions must go on meanwhile.
//
// The pool looks at all of a job's requests to end one of them, so its loop stands still for a time that goes with the square of their number.
func TestAuditManyCallsForOneTransactionDoNotFreezeTheGateway(t *testing.T) {
	const calls = 120_000 // a client's share of the default is 200,000
	n := coreStart(t, cluster.Shape{Replicas: 1}, nil, false)
	victim, attacker := n.dial(0, 1), n.dial(0, 2)
	others := victim.stream(t, 50*time.Millisecond, func() string { return coreCall(coreAddressIn(0, coreKeys.Load()), nil) })
	time.Sleep(2 * time.Second)
	t.Logf("before: the longest wait is %v", others.worst())

	// The sender moves now and then, so that its far nonce is not refused for the gap.
	key := coreNewKey()
	waiting := coreSign(key, 1_000_000, coreAddressIn(0, "anywhere"), 100_000, nil)
	var nonce atomic.Uint64
	attacker.stream(t, time.Second, func() string { return coreSign(key, nonce.Add(1)-1, coreAddressIn(0, "anywhere"), 100_000, nil) })

	var answered atomic.Int64
	due := time.Now().Add(12 * time.Second)
	for range calls {
		attacker.start(func(json.RawMessage, error) { answered.Add(1) }, "eth_sendRawTransactionSync", waiting, max(time.Until(due).Milliseconds(), 1))
	}
	t.Logf("all calls were sent %v before their time-out", time.Until(due).Round(time.Millisecond))
	time.Sleep(time.Until(due) - 500*time.Millisecond)
	t.Logf("while they were sent and waited: the longest wait is %v; %d are answered", others.worst(), answered.Load())

	for answered.Load() < calls && time.Since(due) < 2*time.Minute {
		time.Sleep(100 * time.Millisecond)
	}
	if worst := others.worst(); worst > 3*time.Second {
		t.Errorf("when those calls timed out, another client's transaction waited for %v (%v)", worst, others)
	}
}
