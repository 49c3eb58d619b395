//go:build slow

package log_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/process"
	"weft.dev/weft/lab/testnet"
)

// rebootAll ends every node, and leaves their machine off for longer than the log's time may jump on any clock's word.
func rebootAll(n *testnet.Net) {
	for _, p := range n.Do(launch.Kill, launch.All) {
		_ = memo.Drop(memo.Path(certs.Beside(n.ClusterFile), p.Name)) // a gateway has none
	}
	time.Sleep(7 * time.Second)
}

func TestTheOperatorListsAndAnswersTheQuestionsAfterAReboot(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, devnet.Config{Shape: tinyWith(1), Env: []string{process.SynchronisedVariable + "=false"}}, testnet.Unattended)
	if listed := n.Operate("confirm"); !strings.Contains(listed, "No question is open") {
		t.Fatalf("a new network asks: %s", listed)
	}
	rebootAll(n)
	n.Do(launch.Start, launch.All)
	for _, topic := range []string{"lone-sequencer", "time"} {
		var id string
		n.Until("the status fails, and has a question about "+topic, func() bool {
			status, err := n.TryWeft("status", "--json", "--dir", n.Dir)
			id = gjson.Get(status, `questions.#(topic=="`+topic+`").id`).Str
			return err != nil && id != ""
		})
		metrics, _ := testnet.Page(n.Node("sequencer-0").Ops, "/metrics", testnet.Patience)
		if testnet.MetricIn(metrics, "weft_node_questions") != 1 {
			t.Error("the metric does not count the question")
		}
		if command := "weft confirm " + id; !strings.Contains(n.Operate("confirm"), command) || !strings.Contains(n.Log("sequencer-0"), command) {
			t.Errorf("the list or the log lacks %q", command)
		}
		if _, err := n.TryOperate("confirm", id, "mistyped"); err == nil || !strings.Contains(err.Error(), "nothing was confirmed") {
			t.Fatalf("with an ID that no node has, the command says: %v", err)
		}
		n.Operate("confirm", id)
	}
	n.AwaitReady(launch.All)
}

func TestWeftDevAnswersItsOwnQuestionsAfterAReboot(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, devnet.Config{Shape: tinyWith(1)}, testnet.Unattended)
	rebootAll(n)
	n.Stop()
	ctx, stop := context.WithCancel(t.Context())
	dev := exec.CommandContext(ctx, n.Binary(), "dev", "--dir", n.Dir, "--port", "0")
	dev.Env, dev.Stderr = append(os.Environ(), process.SynchronisedVariable+"=false"), t.Output()
	dev.Cancel = func() error { return dev.Process.Signal(os.Interrupt) }
	n.Must(dev.Start())
	defer func() { stop(); _ = dev.Wait() }() // which only says that it was stopped
	n.Until("the network is healthy", func() bool { _, err := n.TryWeft("status", "--dir", n.Dir); return err == nil })
	log, err := os.ReadFile(n.Dir + "/logs/sequencer-0.log")
	for _, topic := range []string{"lone-sequencer", "time"} {
		if n.Must(err); !strings.Contains(string(log), `confirmed a question" topic=`+topic) {
			t.Errorf("no question about %s was answered", topic)
		}
	}
}
