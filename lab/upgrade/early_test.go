//go:build slow

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/note"
	"weft.dev/weft/internal/sequencer/raftlog"
	"weft.dev/weft/lab/testnet"
)

// The second release kept no quota in its log, and its relays did not name their log.
func TestFaultsAsTheSecondReleaseIsLeft(t *testing.T) {
	source := checkOut(t, "d9dab741")
	old := source.build()
	source.putOffSnapshots()
	staysYoung := source.build()
	t.Run("an edit of the anonymous quota forks no young log", func(t *testing.T) { editAYoungLogsQuota(t, staysYoung) })
	t.Run("an empty relay vouches for no log", func(t *testing.T) { rebootBesideAnEmptyRelay(t, old) })
}

// startSmall runs a network with one sequencer.
func startSmall(t *testing.T, old string, groups int) *rehearsal {
	this, err := devnet.Build(t.Context(), t.TempDir())
	r := &rehearsal{old: old, new: this, link: filepath.Join(t.TempDir(), "weft"), runs: map[string]string{}}
	must(t, errors.Join(err, os.Symlink(r.old, r.link)))
	r.Net = testnet.Start(t, devnet.Config{Binary: r.link, Shape: cluster.Shape{Sequencers: 1, Relays: 1, Gateways: 1, Groups: groups, Replicas: 1}})
	return r
}

// putOffSnapshots has the release's sequencers make their first after a day, not 20 s, so that a log is young however slow the machine is.
func (c checkout) putOffSnapshots() {
	path := filepath.Join(c.dir, "internal/sequencer/apply.go")
	source, err := os.ReadFile(path)
	must(c.t, err)
	before, after, found := strings.Cut(string(source), "after: 20 * time.Second")
	if !found {
		c.t.Fatalf("%s does not say when a snapshot is made", path)
	}
	must(c.t, os.WriteFile(path, []byte(before+"after: 24 * time.Hour"+after), 0o600))
}

// Until the first snapshot, only the cluster file has the anonymous quota.
func editAYoungLogsQuota(t *testing.T, old string) {
	r := startSmall(t, old, 1)
	before := r.Client(0).Call("eth_sendRawTransactionSync", testnet.Sign(testnet.NewKey(), 0, nil, testnet.Creation([]byte{0})))
	saved := r.number("eth_blockNumber")
	r.Until("records follow", func() bool { return r.number("eth_blockNumber") > saved+10 })
	r.Do(launch.Kill, launch.All)
	stored, err := raftlog.Peek(vfs.Default, filepath.Join(r.Process("sequencer-0").Dir, "raft"))
	if r.Must(err); len(stored.Snapshot.GetData()) > 0 || len(stored.Entries) == 0 {
		t.Fatal("the log is not young")
	}
	// The question shows the file's quota, so the operator sees the edit, and undoes it.
	var question health.Question
	for _, deploy := range []bool{false, true} {
		r.EditFile(func(f *cluster.File) {
			f.Anonymous = new(f.AnonymousQuota())
			f.Anonymous.Deploy = deploy
		})
		for _, n := range r.File.Nodes {
			r.run(r.new, n.Name)
		}
		r.Until("the sequencer asks", func() bool {
			if why := r.NotReady("sequencer-0"); why == "" || strings.Contains(why, "fork") {
				t.Fatalf("the sequencer has gone by the file, and says %q", why)
			}
			asked, _ := health.Questions(r.Operator.WithRole(cluster.Sequencer))
			if len(asked) > 0 {
				question = asked[0]
			}
			return len(asked) > 0
		})
		if question.Topic != protocol.TopicAnonymous || !strings.Contains(question.Unknown, fmt.Sprint("Deploy:", deploy)) {
			t.Fatalf("it asks %+v", question)
		}
	}
	r.Must(confirm.Answer(t.Context(), r.Operator, question))
	r.AwaitReady(launch.All)
	if after := r.Client(0).Call("eth_getTransactionReceipt", before.Get("transactionHash").Str); after.Get("status").Str != "0x1" {
		t.Errorf("the receipt was %s, and is %s", before, after)
	}
}

func rebootBesideAnEmptyRelay(t *testing.T, old string) {
	const sequencer, empty = "sequencer-0", "relay-0"
	r := startSmall(t, old, 2)
	go confirm.Follow(t.Context(), r.ClusterFile, protocol.TopicAnonymous) // the log is young, and the file unedited
	r.pointAt(r.new)
	r.Restart(launch.All)
	r.AwaitReady(launch.All)
	r.Client(0).MustSend(testnet.Call(common.Address{1}, nil))
	for _, name := range []string{"history-0", "host-0-0", "host-1-0"} { // or else it could not vouch for the log either
		r.Until(name+" has noted that", func() bool {
			var reached protocol.Proof
			return note.Load(vfs.Default, r.Process(name).Dir, "reached", &reached, slog.New(slog.DiscardHandler)) == nil && reached.Position > 0
		})
	}
	r.Do(launch.Kill, launch.All)
	for _, name := range []string{sequencer, empty} {
		r.Must(memo.Drop(memo.Path(certs.Beside(r.ClusterFile), name)))
	}
	r.Do(launch.Wipe, empty)
	r.Do(launch.Start, empty, "history-0", sequencer) // with history, the relay would make most of the nodes that keep data
	r.Until("the sequencer is ready, or waits", func() bool {
		why := r.NotReady(sequencer)
		return why == "" || strings.Contains(why, "nodes that keep data")
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := r.Operator.Latest(ctx); err == nil {
		t.Fatal("the log goes on, though most nodes that could know better are silent or empty")
	}
	r.Do(launch.Start, "role:host")
	r.Until("only the empty relay is waited for", func() bool { return strings.Contains(r.NotReady(sequencer), "such as ["+empty+"]") })
	go confirm.Follow(t.Context(), r.ClusterFile, protocol.TopicLogEnd)
	r.AwaitReady(sequencer)
	r.AwaitReady(empty)
}
