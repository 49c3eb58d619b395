//go:build slow

package operator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

func TestATeamCanSponsorWhatItDeployedJustBeforeARecovery(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
	key, backup := n.addTeam("a"), n.newBackup()
	client, deploysOneByte := n.ClientAt(0, 1, key), common.FromHex("60015ff3")
	n.Until("the gateway knows the key", func() bool { _, err := client.Try("weft_quota"); return err == nil })
	own, err := client.Try("eth_sendRawTransactionSync", testnet.NewAccount().Sign(nil, deploysOneByte))
	n.Must(err)
	anothers := n.send(testnet.NewAccount().Sign(nil, deploysOneByte))
	n.Stop()
	survivor := launch.NodeFolder(n.Dir, "sequencer-0")
	n.Must(os.RemoveAll(filepath.Join(survivor, "raft"))) // which has the teams

	n.recoverFrom(backup, "--log", survivor)
	client = n.ClientAt(0, 1, key)
	if _, err := client.Try("weft_sponsor", own.Get("contractAddress").Str); err != nil {
		t.Errorf("the team can't sponsor its contract: %v", err)
	}
	if _, err := client.Try("weft_sponsor", anothers.Get("contractAddress").Str); err == nil {
		t.Error("the team can sponsor somebody else's contract")
	}
}
