//go:build slow

package operator_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/testnet"
)

// A recovered account must have the transactions that the recovery has kept, whether the teams were saved before the last of those or after.
func TestARecoveredAccountIsThatOfTheRecoveredLog(t *testing.T) {
	for _, name := range []string{"TeamsAreOlder", "TeamsAreNewer"} {
		t.Run(name, func(t *testing.T) {
			contract := common.Address{0xcd} // fills the slot of its sender, and clears that of the sender before. So the nonce's 100 bytes stay
			n := start(t, devnet.Config{
				Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second,
				Genesis: map[common.Address]cluster.Account{contract: {Code: common.FromHex("600133555f5f195455335f1955")}},
			})
			client := n.ClientAt(0, 1, n.addTeam("a"))
			n.Until("the gateway knows the key", func() bool { _, err := client.Try("weft_quota"); return err == nil })
			want := protocol.Usage{StateBytes: 200} // the last sender's slot, and the slot that names that sender
			send := func(count int, kept bool) (last gjson.Result) {
				for range count {
					var err error
					if last, err = client.Try("eth_sendRawTransactionSync", testnet.Call(contract, nil)); err != nil {
						t.Error(err)
					} else if kept {
						want.Add(protocol.Usage{Transactions: 1, Gas: int64(testnet.Quantity(last.Get("gasUsed"))), StateBytes: 100})
					}
				}
				return last
			}
			backup, out := filepath.Join(t.TempDir(), "backup"), t.TempDir()
			send(20, true)
			var load sync.WaitGroup
			load.Go(func() { send(200, true) })
			n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
			load.Wait()
			n.awaitSealed(send(20, true))
			if name == "TeamsAreNewer" {
				n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
				n.Do(launch.Kill, "history-0")
				send(30, false)
				teams := func() time.Time {
					info, err := os.Stat(filepath.Join(backup, "teams"))
					n.Must(err)
					return info.ModTime()
				}
				stop := n.keepBackingUp(backup)
				for range 2 {
					before := teams()
					n.Until("the teams are saved again", func() bool { return teams().After(before) })
				}
				stop()
				n.Must(os.RemoveAll(filepath.Join(backup, "history", "unsealed"))) // which has the last 30
			}
			n.Stop()

			n.Weft("recover", "--from", backup, "--out", out)
			n.restoreAndStart(backup, out)
			operator := n.Dial()
			var got protocol.Usage
			isRight := func() bool {
				reply, _, err := peers.AskLeader(t.Context(), operator, protocol.Teams, &protocol.TeamsRequest{})
				n.Must(err)
				got = reply.Accounts[slices.IndexFunc(reply.Accounts, func(a protocol.Account) bool { return a.Team == "a" })].Total
				return got == want
			}
			isRight()
			if got.Transactions != want.Transactions || got.Gas != want.Gas || !testnet.Within(20*time.Second, isRight) { // the restored host reports the credits
				t.Errorf("the account has %+v, want %+v", got, want)
			}
		})
	}
}
