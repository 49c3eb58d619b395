//go:build slow

package security

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
)

// "No team can make itself the sponsor of a contract that it did not deploy" (docs/promises.md).
//
// A team keeps sending the bytes of another's old deployment, which anybody can read. The only fault is that the leader freezes.
func TestAuditATeamCannotSponsorAnothersContract(t *testing.T) {
	n := secStart(t)
	owner, rival := n.client(0, secBystanderIP, n.weft("team", "add", "owner")), n.client(0, secAttackerIP, n.weft("team", "add", "rival"))
	deployed, err := owner.send(t.Context(), secSign(secNewKey(), 0, nil, 200_000, secCreation(secAssemble(vm.CALLER, vm.POP))))
	if err != nil {
		t.Fatal(err)
	}
	contract := deployed.ContractAddress
	time.Sleep(2 * time.Second)
	// The gateway must not remember the deployer's nonce. On a busy network it forgets that by itself.
	n.do(launch.Kill, n.gateway(0))
	n.do(launch.Start, n.gateway(0))
	n.awaitReady(n.gateway(0))
	rival.http.CloseIdleConnections()
	owner.http.CloseIdleConnections()

	var raw hexutil.Bytes
	if err := rival.call(t.Context(), &raw, "eth_getRawTransactionByHash", deployed.TransactionHash); err != nil {
		t.Fatal(err)
	}
	resending, stop := context.WithCancel(t.Context())
	var resender sync.WaitGroup
	resender.Go(func() {
		for resending.Err() == nil {
			_, _ = rival.send(t.Context(), raw)
		}
	})
	defer resender.Wait()
	defer stop()
	if err := rival.call(t.Context(), nil, "weft_sponsor", contract); err == nil {
		t.Fatal("control: the rival became the sponsor without any fault")
	}

	// A resend has to be on its way to the leader, so this may take more than one change.
	for change := 1; change <= 8; change++ {
		leader := n.leader()
		n.do(launch.Pause, leader)
		time.Sleep(4 * time.Second)
		n.do(launch.Resume, leader)
		if rival.call(t.Context(), nil, "weft_sponsor", contract) == nil {
			t.Errorf("after %d changes of leader, team rival sponsors %v, which team owner deployed. The owner is told: %v", change, contract, owner.call(t.Context(), nil, "weft_sponsor", contract))
			t.Log("\n" + n.weft("team", "list"))
			return
		}
	}
}

func (n *secNetwork) leader() cluster.Node {
	for range 50 {
		for line := range strings.Lines(n.weft("status")) {
			if strings.Contains(line, "ok, leads") {
				node, _ := n.file.Node(strings.Fields(line)[0])
				return node
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
	n.t.Fatal("no sequencer leads")
	return cluster.Node{}
}
