package history_test

import (
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// Only history said at which position an old block ended, so a read by number must be refused, and not guessed.
func TestAfterARecoveryWithoutHistoryOldStateIsReadByPosition(t *testing.T) {
	if clocktest.Run(t, TestAfterARecoveryWithoutHistoryOldStateIsReadByPosition) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{}, "host-0-0", "host-1-0")
	old := n.trade()
	contract, at := old.Get("to").Str, object{"position": positionOf(old)}
	n.answers = nil // receipts and blocks go with history
	n.remember("eth_getCode", contract, at)
	time.Sleep(time.Minute) // for the Raft log to be cut too
	n.until("the relay has pruned the block", func() bool { return !n.relayHas(old) })

	n.recover(recovery.Options{First: true}, func(result *recovery.Result) {
		if len(result.Gaps) != 1 {
			t.Fatalf("history is lost, but the recovery is %+v", result)
		}
		n.File.History.DroppedBeforeBlock = result.Gaps[0].Last + 1 // as the command advises
	})
	n.askAgain()
	n.expectPruned("eth_getCode", contract, old.Get("blockNumber").Str)
}

// recover stops the network, and brings it back from the folders of its hosts and sequencers. It calls between before the restore.
func (n *network) recover(options recovery.Options, between func(*recovery.Result)) {
	left := map[string]backup.NodeFolder{}
	for _, member := range n.File.Nodes {
		if n.Stop(member.Name); member.Role == cluster.Host || member.Role == cluster.Sequencer {
			left[member.Name] = backup.NodeFolder{FS: n.FS(member.Name), Dir: nodetest.Dir}
			options.Logs = append(options.Logs, left[member.Name])
		}
		n.SetFS(member.Name, vfs.NewMem())
	}
	b := &backup.Backup{FS: vfs.NewMem(), Dir: "/backup", Cluster: n.File, Sockets: clocktest.Sockets(), Log: slog.New(slog.NewTextHandler(n.Output(), nil))}
	result, err := recovery.Run(n.Context(), b, options)
	n.must(err)
	between(result)
	for _, member := range n.File.Nodes {
		_, err := restore.Survivor(n.Context(), b, member, n.FS(member.Name), nodetest.Dir, left[member.Name])
		n.must(err)
	}
	for _, member := range n.File.Nodes {
		n.run(member.Name)
	}
	for name := range n.envs {
		n.awaitState(name, "")
	}
}

// firstMessage subscribes to transactions.
func (n *network) firstMessage(options object) (gjson.Result, error) {
	client, err := clocktest.DialRPC("ws://" + n.File.WithRole(cluster.Gateway)[0].RPC)
	n.must(err)
	defer client.Close()
	messages := make(chan json.RawMessage, 100)
	if _, err := client.EthSubscribe(n.Context(), messages, "transactions", options); err != nil {
		return gjson.Result{}, err
	}
	return gjson.ParseBytes(<-messages), nil
}

// Bug 670.
func TestAStreamDoesNotResumeAtAPositionThatARecoveryHasGivenAgain(t *testing.T) {
	if clocktest.Run(t, TestAStreamDoesNotResumeAtAPositionThatARecoveryHasGivenAgain) {
		return
	}
	n := start(t, 0, cluster.HistorySettings{})
	pay := func() entry.Position {
		defer time.Sleep(200 * time.Millisecond)
		return positionOf(n.send(newSender()(&common.Address{1}, nil)))
	}
	kept, lost := pay(), pay()
	old, err := n.firstMessage(object{"after": lost})
	n.must(err)
	resume := func(after entry.Position) (gjson.Result, error) {
		cursor := object{"after": after}
		if log := old.Get("log"); log.Exists() {
			cursor["log"] = log.Str
		}
		return n.firstMessage(cursor)
	}
	_, err = resume(lost)
	n.must(err)

	n.recover(recovery.Options{First: true, Until: recovery.Target{Position: kept}}, func(*recovery.Result) {})
	if again := pay(); again != lost {
		t.Fatalf("position %d is lost, but the next is %d", lost, again)
	}
	_, err = resume(lost)
	if refusal, ok := err.(ethrpc.DataError); !ok || refusal.ErrorData() != hexutil.Uint64(kept).String() {
		t.Errorf("a reader that has the lost transaction got %v", err)
	}
	now, err := resume(kept)
	if n.must(err); now.Get("log").Str == old.Get("log").Str {
		t.Errorf("both logs are named %s", now.Get("log"))
	}
	for _, cursor := range []object{{"after": lost}, {"after": lost, "log": now.Get("log").Str}} {
		_, err = n.firstMessage(cursor)
		n.must(err)
	}
	if _, err = n.firstMessage(object{"after": kept, "log": "0x1"}); err == nil {
		t.Error("another network's position was taken")
	}
}
