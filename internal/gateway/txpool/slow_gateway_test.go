package txpool_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/lab/known"
)

// drainBacklog has each sender's nonces wait for its first, at four gateways in turn, and then sends those.
// From then on, the last gateway gets its cores' work back only once in each slowEvery. It returns how long the backlog lasted.
func drainBacklog(t *testing.T, slowEvery time.Duration) time.Duration {
	const senders, each = 40, 40
	n := startHot(t, setup{gateways: 4})
	slow := n.gateways[3]
	var accounts []account
	var all []*submission
	for range senders {
		accounts = append(accounts, n.newAccount())
	}
	for nonce := 1; nonce < each; nonce++ {
		for i, a := range accounts {
			all = append(all, n.gateways[(i+nonce)%4].take(a.call(uint64(nonce), nearPool, nil)))
		}
		n.pass(10 * ms)
	}
	n.pass(time.Second)
	tasks, began := 0, n.now
	slow.onTask = func(*draft.Task) { tasks++ }
	for _, a := range accounts {
		all = append(all, n.gateways[0].take(a.call(0, nearPool, nil)))
	}
	for unanswered(all) > 0 && n.now-began < time.Minute {
		slow.holdAnswers[coreWork] = (n.now-began)%slowEvery != 0
		n.step()
	}
	took := n.now - began
	slow.holdAnswers[coreWork] = false
	for _, s := range all {
		s.runs(time.Second)
	}
	t.Logf("the backlog lasted for %v, and the last gateway made %d runs for %d calls", took, tasks, senders*each/4)
	return took
}

func TestABacklogOfNoncesAtSeveralGatewaysDrainsPromptly(t *testing.T) {
	if took := drainBacklog(t, hop); took > time.Second {
		t.Errorf("the backlog lasted for %v", took)
	}
}

func TestIdleGatewaysTakeOverTheBacklogOfOneThatIsShortOfCores(t *testing.T) {
	known.Bug(t, 581).FailsWith("the backlog went at the pace of one gateway")
	if took := drainBacklog(t, 200*ms); took > time.Second {
		t.Errorf("the backlog went at the pace of one gateway, for %v", took)
	}
}
