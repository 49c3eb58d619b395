//go:build slow

package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/process"
	"weft.dev/weft/lab/mispredict"
	"weft.dev/weft/proofs"
)

const drillPatience = 2 * time.Minute

// A drill runs the operator's commands, as docs/recovery.md has them, on one network after another.
type drill struct {
	t      *testing.T
	binary string
	backup string

	*devnet.Network
	operator *peers.Network
}

// TestTheDrill loses a whole network twice. The first time history's store survives. The second time only the backup does.
func TestTheDrill(t *testing.T) {
	t.Parallel()
	config, first := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 1, Gateways: 2, Groups: 3, Replicas: 2}, Retention: 8 * time.Second})
	d := &drill{t: t, binary: config.Binary, backup: filepath.Join(t.TempDir(), "backup")}
	d.use(first)

	load := startTraffic(t, first)
	key := strings.TrimSpace(d.weft("team", "add", "payments", "--gas", "77M", "--cluster", d.ClusterFile))
	d.weft("move", load.tokens[0].Hex(), "--to", "1", "--cluster", d.ClusterFile)
	d.awaitSealed()
	d.weft("backup", "--cluster", d.ClusterFile, "--to", d.backup)
	d.awaitSealed() // so history's store is further than the backup
	load.stop()
	proved := load.sofar()[0].TxHash
	checkpoints := d.checkProof(proved, nil)

	// History also gets a move that can't finish yet, and a saved transaction that nobody is there to try again.
	d.do(launch.Kill, "role:gateway", "group:2")
	d.weft("move", load.tokens[1].Hex(), "--to", "2", "--detach", "--cluster", d.ClusterFile)
	buyer := load.newAccount(0)
	unfinished := buyer.sign(load.drop.Load(), mint.Call("mint", common.Big1))
	raw, _ := unfinished.MarshalBinary()
	d.must(mispredict.Submit(t.Context(), d.ClusterFile, raw))
	end := d.awaitUnsealed()

	if output, err := d.try("recover", "--from", d.backup, "--out", t.TempDir()); err == nil || !strings.Contains(output, "stop the old network first") {
		t.Fatalf("recovering a network that runs said %q", output)
	}
	oldIdentity, err := certs.Load(certs.Beside(d.ClusterFile), "host-0-0", cluster.Host)
	d.must(err)
	oldHost := filepath.Join(t.TempDir(), "host")
	d.must(os.Rename(d.do(launch.Kill, "host-0-0")[0].Dir, oldHost))
	if reached := d.destroyAndRecover(); reached != end {
		t.Fatalf("it reached position %d, but history had %d", reached, end)
	}

	client := dial(t, d.URLs()[0]+"/?key="+key)
	d.until("the unfinished transaction has run", func() bool {
		_, err := client.TransactionReceipt(t.Context(), unfinished.Hash())
		return err == nil
	})
	d.until("the moves have ended", func() bool {
		moves, err := d.operator.Moves(t.Context())
		at := d.operator.Placement()
		return err == nil && len(moves) == 0 && at.GroupOf(load.tokens[0]) == 1 && at.GroupOf(load.tokens[1]) == 2
	})
	if teams := d.weft("team", "list", "--cluster", d.ClusterFile); !regexp.MustCompile(`payments.*77,000,000`).MatchString(teams) {
		t.Errorf("the teams are:\n%s", teams)
	}
	d.checkReceipts(client, load.sofar())
	checkpoints = d.checkProof(proved, checkpoints)
	if output, err := d.try("restore", "--cluster", d.ClusterFile, "--from", d.backup, "--name", "host-0-0", "--dir", oldHost); err == nil || !strings.Contains(output, "another log") {
		t.Errorf("restoring into a folder of the old network said %q", output)
	}
	stranger := peers.New(d.File, "host-0-0", oldIdentity)
	defer stranger.Close()
	if _, err := protocol.WatchRoster.Call(t.Context(), stranger.Relays()[0].Peer, &protocol.Roster{}); err == nil {
		t.Error("a certificate of the old network is let in")
	}

	// The old contracts and the old senders go on, beside new ones.
	buyer.client, buyer.nonce = client, 1
	for i := range load.tokens {
		if receipt := buyer.send(&load.tokens[i], token.Call("transfer", common.Address{1}, common.Big1)); receipt.Status != types.ReceiptStatusSuccessful {
			t.Errorf("a transfer of token %d failed", i)
		}
	}
	more := startTraffic(t, d.Network)
	d.awaitSealed()
	more.stop()
	d.verify()

	// To seed a sequencer again would take the log back under the same name.
	if output, err := d.try("restore", "--cluster", d.ClusterFile, "--from", d.backup, "--name", "sequencer-0", "--dir", t.TempDir()); err == nil || !strings.Contains(output, "has run since") {
		t.Errorf("restoring a sequencer of a network that has run said %q", output)
	}

	// The same backup goes on. Its last snapshots are likely to be further than its copy of history.
	end = d.awaitSealed()
	late := startTraffic(t, d.Network)
	d.weft("backup", "--cluster", d.ClusterFile, "--to", d.backup)
	late.stop()
	d.do(launch.Kill, launch.All)
	d.must(os.RemoveAll(d.File.HistoryStore()))
	if reached := d.destroyAndRecover("--first-recovery"); reached < end {
		t.Fatalf("it reached position %d, but the backup had %d", reached, end)
	}
	d.checkReceipts(dial(t, d.URLs()[1]), append(load.sofar(), more.sofar()...))
	d.checkProof(proved, checkpoints)
	d.verify()
}

// destroyAndRecover wipes every node, brings the network back in another folder, and returns the position that it reached.
func (d *drill) destroyAndRecover(flags ...string) entry.Position {
	d.t.Helper()
	d.do(launch.Wipe, launch.All)
	said := d.recover(flags, nil)
	position, err := strconv.ParseUint(regexp.MustCompile(`Recovered up to position (\d+)`).FindStringSubmatch(said)[1], 10, 64)
	d.must(err)
	return entry.Position(position)
}

// recover is steps 2 to 4 of docs/recovery.md. It returns what the first has said.
func (d *drill) recover(flags, restoreFlags []string) (said string) {
	d.t.Helper()
	dir := d.t.TempDir()
	said = d.weft(append([]string{"recover", "--from", d.backup, "--out", dir}, flags...)...)
	d.weft(append([]string{"restore", "--cluster", devnet.ClusterFile(dir), "--from", d.backup, "--machine", "127.0.0.1", "--dir", dir}, restoreFlags...)...)
	d.Stop() // only now may others have its ports

	ctx, cancel := context.WithTimeout(d.t.Context(), drillPatience)
	defer cancel()
	network, err := devnet.Launch(devnet.Config{Dir: dir, Binary: d.binary, Env: []string{process.SynchronisedVariable + "=false"}})
	d.must(err)
	d.t.Cleanup(network.Stop)
	d.weft("time", "confirm", "--dir", dir) // as without NTP, whatever this machine runs
	d.must(network.WaitReady(ctx, launch.All))
	d.use(network)
	return said
}

// checkReceipts demands each receipt as its sender got it, both when asked for and when the transaction is sent again.
func (d *drill) checkReceipts(client *ethclient.Client, receipts []sent) {
	d.t.Helper()
	ctx, nonces := d.t.Context(), map[common.Address]uint64{}
	for _, want := range receipts {
		asked, err := client.TransactionReceipt(ctx, want.TxHash)
		d.must(err)
		tx, _, err := client.TransactionByHash(ctx, want.TxHash)
		d.must(err)
		again, err := client.SendTransactionSync(ctx, tx, nil)
		d.must(err)
		original, _ := json.Marshal(want.Receipt)
		for _, receipt := range []*types.Receipt{asked, again} {
			if got, _ := json.Marshal(receipt); !bytes.Equal(got, original) {
				d.t.Fatalf("the receipt was\n%s\nand is\n%s", original, got)
			}
		}
		nonces[want.from] = max(nonces[want.from], tx.Nonce()+1)
	}
	for sender, want := range nonces {
		if got, err := client.NonceAt(ctx, sender, nil); got != want || err != nil {
			d.t.Errorf("%v has the nonce %d, want %d: %v", sender, got, want, err)
		}
	}
}

// checkProof demands a proof with the same checkpoint as each earlier log gave, but by another signer. It adds that checkpoint to the list.
func (d *drill) checkProof(hash common.Hash, earlier []proofs.Checkpoint) []proofs.Checkpoint {
	d.t.Helper()
	var proof proofs.ReceiptProof
	client := dial(d.t, d.URLs()[0]).Client()
	d.until("a receipt is proved", func() bool { return client.Call(&proof, "weft_getReceiptProof", hash) == nil })
	tx, _, err := proofs.Verifier{ChainID: d.File.ChainID, Signer: proof.Checkpoint.Signer}.Receipt(&proof)
	d.must(err)
	for _, old := range earlier {
		if tx.Hash() != hash || old.Digest() != proof.Checkpoint.Digest() || old.Signer == proof.Checkpoint.Signer {
			d.t.Errorf("the checkpoint was %+v, and is %+v", old, proof.Checkpoint)
		}
	}
	return append(earlier, proof.Checkpoint)
}

// verify replays both logs as one. A transaction that ran twice would not have its sender's next nonce there.
func (d *drill) verify() {
	d.t.Helper()
	var audit verify.Audit
	d.must(json.Unmarshal([]byte(d.weft("verify", "--cluster", d.ClusterFile, "--json")), &audit))
	if audit.Sealed == 0 || audit.Void == 0 || audit.Hosts != len(d.File.WithRole(cluster.Host)) {
		d.t.Errorf("it checked too little: %v", &audit)
	}
}

// awaitUnsealed is awaitSealed for a log with an entry that nobody settles. History seals nothing from there on, but saves those batches.
func (d *drill) awaitUnsealed() entry.Position {
	ctx := d.t.Context()
	head, err := d.operator.Latest(ctx)
	d.must(err)
	file, err := cluster.Load(d.ClusterFile)
	d.must(err)
	store, err := objects.Open(file.HistoryStore())
	d.must(err)
	logs, err := history.Labels(ctx, store)
	d.must(err)
	d.until("history has saved the batches that it can't seal, and has sealed those before them", func() bool {
		batches, _ := history.ReadUnsealed(ctx, store, logs[0]) // a newer object may just have replaced it
		sealed, err := protocol.Sealed.Call(ctx, d.operator.History()[0].Peer, &protocol.None{})
		return err == nil && len(batches) > 0 && batches[0].Block <= sealed.EndBlock+1 && batches[len(batches)-1].Last >= head.Position
	})
	return head.Position
}

// awaitSealed waits until history has the log up to where it ends now, and returns that position.
func (d *drill) awaitSealed() entry.Position {
	d.t.Helper()
	head, err := d.operator.Latest(d.t.Context())
	d.must(err)
	d.until("history has sealed the log", func() bool {
		sealed, err := protocol.Sealed.Call(d.t.Context(), d.operator.History()[0].Peer, &protocol.None{})
		return err == nil && sealed.Block >= head.Block
	})
	return head.Position
}

func (d *drill) use(network *devnet.Network) {
	operator, err := node.Dial(network.ClusterFile)
	d.must(err)
	d.t.Cleanup(operator.Close)
	d.Network, d.operator = network, operator
}

func (d *drill) do(action launch.Action, targets ...string) (all []launch.Process) {
	d.t.Helper()
	for _, target := range targets {
		processes, err := d.Do(d.t.Context(), action, target)
		d.must(err)
		all = append(all, processes...)
	}
	return all
}

// try returns a command's standard output, and if it fails, its standard error too.
func (d *drill) try(args ...string) (string, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(d.t.Context(), d.binary, args...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	d.t.Logf("weft %s:\n%s%s", args[0], output, &complaints)
	if err != nil {
		return fmt.Sprint(string(output), &complaints), err
	}
	return string(output), nil
}

func (d *drill) weft(args ...string) string {
	d.t.Helper()
	output, err := d.try(args...)
	d.must(err)
	return output
}

func (d *drill) until(what string, holds func() bool) {
	d.t.Helper()
	for deadline := time.Now().Add(drillPatience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.t.Fatalf("waited in vain until %s", what)
		}
	}
}

func (d *drill) must(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}
