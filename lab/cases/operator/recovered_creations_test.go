//go:build slow

package operator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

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

func TestARecoveryGivesATeamNoContractThatAStrangerMadeWithItsFactory(t *testing.T) {
	if strangers, _ := sponsorAfterARecovery(t); strangers == nil {
		t.Error("after the recovery, the team can sponsor a stranger's contract")
	}
}

func TestARecoveryLeavesATeamWhatItMadeWithAFactoryThatItSponsors(t *testing.T) {
	if _, own := sponsorAfterARecovery(t); own != nil {
		t.Error(own)
	}
}

// sponsorAfterARecovery returns the answers to a team that would sponsor two contracts of a factory which it sponsors.
func sponsorAfterARecovery(t *testing.T) (forStrangers, forOwn error) {
	n := start(t, devnet.Config{Shape: oneOfEach})
	key, backup := n.addTeam("a"), n.newBackup()
	client := n.ClientAt(0, 1, key)
	n.Until("the gateway knows the key", func() bool { _, err := client.Try("weft_quota"); return err == nil })
	creates := program.New().Mstore(common.FromHex("60015ff3"), 0).Push(4).Push(0).Push(0).Op(vm.CREATE)
	factory := common.HexToAddress(client.Call("eth_sendRawTransactionSync", testnet.NewAccount().Sign(nil, program.New().ReturnData(creates.Bytes()).Bytes())).Get("contractAddress").Str)
	n.Until("the team sponsors its factory", func() bool { _, err := client.Try("weft_sponsor", factory); return err == nil })
	n.send(testnet.NewAccount().Sign(&factory, nil))
	strangers := crypto.CreateAddress(factory, 1)
	if _, err := client.Try("weft_sponsor", strangers); err == nil {
		t.Fatal("even without a recovery, the team can sponsor a stranger's contract")
	}
	client.Call("eth_sendRawTransactionSync", testnet.NewAccount().Sign(&factory, nil))
	n.Stop()
	relay := launch.NodeFolder(n.Dir, "sequencer-0")
	n.Must(os.RemoveAll(filepath.Join(relay, "raft")))
	n.recoverFrom(backup, "--log", relay)
	client = n.ClientAt(0, 1, key)
	n.Until("the gateway knows the key again", func() bool { _, err := client.Try("weft_quota"); return err == nil })
	_, forStrangers = client.Try("weft_sponsor", strangers)
	_, forOwn = client.Try("weft_sponsor", crypto.CreateAddress(factory, 2))
	return forStrangers, forOwn
}
