package sequencer

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/raftlog"
	"weft.dev/weft/internal/sequencer/raftstore"
	"weft.dev/weft/internal/sequencer/rejoin"
)

// Sequencers that have no snapshot yet derive every batch again at a start.
func TestAnEditOfTheAnonymousQuotaChangesNoBatch(t *testing.T) {
	if clocktest.Run(t, TestAnEditOfTheAnonymousQuotaChangesNoBatch) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	keyless := protocol.Submission{Attempt: *attempt(0), Payer: protocol.Payer{Team: cluster.Anonymous}}
	if _, _, err := peers.AskLeader(t.Context(), g.gateway, protocol.Submit, &protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{keyless}}); err != nil {
		t.Fatal(err)
	}
	g.saved[1] = &keyless.Attempt
	for name := range g.envs {
		g.Stop(name)
	}
	edited := *g.File
	edited.Anonymous, g.File = &cluster.Quota{GasPerSecond: 1, StateBytes: 2}, &edited
	for name := range g.envs {
		g.start(name)
	}
	g.submit(1)
	g.checkAll()
	teams, _, err := peers.AskLeader(t.Context(), g.operator, protocol.Teams, &protocol.TeamsRequest{})
	if err != nil || teams.Teams[0].Quota != cluster.NoQuota {
		t.Errorf("the teams are %+v (%v)", teams, err)
	}
}

// A sequencer without a snapshot derives its batches again at each start. The second release put the anonymous quota in no record.
func TestAYoungLogOfTheSecondReleaseStartsOnlyOnTheOperatorsWord(t *testing.T) {
	if clocktest.Run(t, TestAYoungLogOfTheSecondReleaseStartsOnlyOnTheOperatorsWord) {
		return
	}
	const name = "sequencer-0"
	g := newGroup(t, cluster.Shape{Sequencers: 1}, RunUncompacted)
	g.submit(1)
	g.Stop(name)
	folder := nodetest.Dir + "/" + raftstore.RaftFolder
	stored, err := raftlog.Peek(g.FS(name), folder)
	if err != nil || raftstore.GoesByFile(stored) {
		t.Fatalf("this release's young log goes by the file, or can't be read: %v", err)
	}

	stored.Entries = stored.Entries[:slices.IndexFunc(stored.Entries, func(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.Data) > 0 })]
	last := stored.Entries[len(stored.Entries)-1]
	keyless := protocol.Submission{Attempt: *attempt(0), Payer: protocol.Payer{Team: cluster.Anonymous}}
	stored.Entries = append(stored.Entries, &pb.Entry{Term: last.Term, Index: new(last.GetIndex() + 1), Data: secondReleasesRecord(&protocol.SubmitRequest{Submissions: []protocol.Submission{keyless}})})
	stored.State.Commit = last.Index
	disk := vfs.NewCrashableMem()
	log, _, err := raftlog.Open(disk, folder, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	if err := log.Write([]*consensus.Write{{Stored: stored}, {CaughtUp: true}}); err != nil {
		t.Fatal(err)
	}
	log.Close()
	if err := vfs.CopyAcrossFS(g.FS(name), nodetest.Dir+"/"+rejoin.NotesFile, disk, nodetest.Dir+"/"+rejoin.NotesFile); err != nil {
		t.Fatal(err)
	}
	g.restart(name, disk)
	if err := g.try(5 * time.Second); err == nil {
		t.Fatal("the log goes on by a file that may have been edited")
	}
	if err := g.confirm(protocol.TopicAnonymous); err != nil {
		t.Fatal(err)
	}
	g.submit(1)
	g.check(name)
}

func secondReleasesRecord(requests ...*protocol.SubmitRequest) []byte {
	data, _ := (&protocol.Proposal{Rules: compat.Version2, WallMs: time.Now().UnixMilli(), Requests: requests}).MarshalMsg(nil)
	return data
}
