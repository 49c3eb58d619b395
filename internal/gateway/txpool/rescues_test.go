package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// The lane gets its attempts placed, but its finisher has no core, and hosts answer nobody. Each question would add to their work.
func TestAFinisherThatIsBehindBringsFewQuestionsOnHosts(t *testing.T) {
	for name, dies := range map[string]bool{"it catches up": false, "it dies": true} {
		t.Run(name, func(t *testing.T) {
			n := startPools(t, setup{})
			g := n.gateways[0]
			n.lane.holdAnswers[coreWork], g.holdQuestions[outcomes] = true, true
			all := n.burst("client", 1000, nearPool, nil)
			n.pass(8 * time.Second)
			if len(n.log) < 500 {
				t.Fatalf("only %d attempts were placed", len(n.log))
			}
			atMost(n, "questions to hosts", g.Counts().Finisher.FromHosts, 150)
			n.lane.holdAnswers[coreWork], g.holdQuestions[outcomes], n.lane.killed = false, false, dies
			n.until("all have their receipts", 3*time.Second, func() bool { return unanswered(all) == 0 })
			longestOf(all)
			n.isLeftEmpty()
		})
	}
}

// Other groups recompute the entries of a group that is down, but in a large network only a few each second (P5).
func TestADeadLanesAttemptsInAGroupThatIsDownHoldUpNoOthers(t *testing.T) {
	n := startPools(t, setup{})
	n.lane.holdAnswers[coreWork] = true
	place := func(calls int, to common.Address) []*submission {
		end := len(n.log) + calls
		all := n.burst("client", calls, to, nil)
		n.until("all are placed", 3*time.Second, func() bool { return len(n.log) >= end })
		return all
	}
	n.slowFor = &farPool
	touching, others := place(400, farPool), place(100, nearPool)
	n.down[1], n.lane.killed = true, true
	n.until("the others have their receipts", 4*time.Second, func() bool { return unanswered(others) == 0 })
	n.down[1], n.slowFor = false, nil
	longestOf(append(touching, others...))
	n.isLeftEmpty()
}
