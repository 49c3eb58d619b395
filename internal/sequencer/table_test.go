package sequencer

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/derive"
	"weft.dev/weft/internal/sequencer/raftlog"
)

func (g *group) apply(request *protocol.SubmitRequest) *protocol.SubmitReply {
	g.t.Helper()
	reply, _, err := peers.AskLeader(g.t.Context(), g.gateway, protocol.Submit, request)
	if err != nil {
		g.t.Fatal(err)
	}
	return reply
}

func TestNoNonceOrCodeIsForgotten(t *testing.T) {
	if clocktest.Run(t, TestNoNonceOrCodeIsForgotten) {
		return
	}
	const folder = nodetest.Dir + "/table"
	for name, mishap := range map[string]func(disk vfs.FS, files []string) vfs.FS{
		"a loss of power": func(disk vfs.FS, _ []string) vfs.FS { return disk },
		"an empty disk":   func(vfs.FS, []string) vfs.FS { return vfs.NewCrashableMem() },
		"a lost table": func(disk vfs.FS, files []string) vfs.FS {
			for _, name := range files {
				disk.Remove(folder + "/" + name)
			}
			return disk
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, code := newGroup(t, cluster.Shape{Sequencers: 3}, eager), []byte("code")
			g.submit(50)
			request := &protocol.SubmitRequest{Code: [][]byte{code}}
			for position, a := range g.saved {
				request.Settled = append(request.Settled, entry.Settlement{Position: position, Sender: a.Sender, Verdict: entry.Committed})
			}
			g.apply(request)
			leader, followers := g.roles()
			victim := followers[0]
			for _, name := range []string{leader, victim} {
				g.eventually("a snapshot lists a file of the table", func() bool { return g.runs(name) > 0 })
			}
			disk := g.disk(victim)
			files, _ := disk.List(folder)
			g.restart(victim, mishap(disk, files))
			g.ready(victim)

			// A sequencer that had forgotten a nonce or the code would give the last of these another position.
			request = new(protocol.SubmitRequest)
			for _, a := range g.saved {
				request.Submissions = append(request.Submissions, protocol.Submission{Attempt: entry.Attempt{Hash: common.Hash{1}, Sender: a.Sender}})
			}
			fresh := attempt(len(g.saved))
			fresh.Claims = entry.Claims{{Key: entry.Key{Kind: entry.Code}, Witness: entry.Witness{Value: crypto.Keccak256Hash(code), AsOf: entry.Forever}}}
			request.Submissions = append(request.Submissions, protocol.Submission{Attempt: *fresh})
			answers := g.apply(request).Admissions
			if slices.ContainsFunc(answers[:len(g.saved)], func(a protocol.Admission) bool { return a.Status != protocol.NonceUsed || a.Next != 1 }) {
				t.Errorf("got %+v", answers)
			}
			g.saved[entry.Position(len(g.saved)+1)] = fresh
			g.submit(5)
			g.check(victim)
		})
	}
}

// runs counts the files that a node's saved snapshot lists.
func (g *group) runs(name string) int {
	log, stored, err := raftlog.Open(g.disk(name), nodetest.Dir+"/raft", slog.New(slog.DiscardHandler))
	if err != nil {
		g.t.Fatal(err)
	}
	defer log.Close()
	if len(stored.Snapshot.GetData()) == 0 {
		return 0
	}
	parts, _ := derive.SplitSnapshot(stored.Snapshot.Data)
	return len(parts.Files)
}
