//go:build slow

package clients_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// "No team can make itself the sponsor of a contract that it did not deploy" (docs/promises.md).
//
// A team keeps sending the bytes of another's old deployment, which anybody can read. The only fault is that the leader freezes.
func TestATeamCannotSponsorAnothersContract(t *testing.T) {
	n := testnet.Init(t)
	owner, rival := n.ClientAt(0, bystanderHost, n.Operate("team", "add", "owner")), n.ClientAt(0, attackerHost, n.Operate("team", "add", "rival"))
	deployed := owner.MustSend(testnet.Private.Sign(testnet.NewKey(), 0, nil, 200_000, testnet.Creation(testnet.Assemble(vm.CALLER, vm.POP))))
	contract := deployed.ContractAddress
	time.Sleep(2 * time.Second)
	// The gateway must not remember the deployer's nonce. On a busy network it forgets that by itself.
	n.Restart("gateway-0")
	rival.HTTP.CloseIdleConnections()
	owner.HTTP.CloseIdleConnections()

	var raw hexutil.Bytes
	n.Must(rival.Get(&raw, "eth_getRawTransactionByHash", deployed.TransactionHash))
	resending, stop := context.WithCancel(t.Context())
	var resender sync.WaitGroup
	resender.Go(func() {
		for resending.Err() == nil {
			_, _ = rival.Send(t.Context(), raw)
		}
	})
	defer resender.Wait()
	defer stop()
	if err := rival.Get(nil, "weft_sponsor", contract); err == nil {
		t.Fatal("control: the rival became the sponsor without any fault")
	}

	// A resend has to be on its way to the leader, so this may take more than one change.
	for change := 1; change <= 8; change++ {
		leading := n.Leading()
		n.Do(launch.Pause, leading)
		time.Sleep(4 * time.Second)
		n.Do(launch.Resume, leading)
		if rival.Get(nil, "weft_sponsor", contract) == nil {
			t.Errorf("after %d changes of leader, team rival sponsors %v, which team owner deployed. The owner is told: %v", change, contract, owner.Get(nil, "weft_sponsor", contract))
			t.Log("\n" + n.Operate("team", "list"))
			return
		}
	}
}
