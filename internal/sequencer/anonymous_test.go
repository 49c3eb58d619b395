package sequencer

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/table"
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

func TestASequencerThatDerivesARecordInAnotherWayThanBeforeStops(t *testing.T) {
	before := protocol.Proof{Log: 1, Seq: 7, Block: 3, Time: 9, Tenure: 5, Hash: 100}
	var w witness
	w.proof.Store(&before)
	otherHash, otherLeader, otherLog := before, before, before
	otherHash.Hash = 101
	otherLeader.Hash, otherLeader.Tenure = 101, 7
	otherLog.Hash, otherLog.Log = 101, 3
	if err := w.check(otherHash); !errors.Is(err, entry.ErrFork) {
		t.Errorf("another batch from the same record: %v", err)
	}
	if err := errors.Join(w.check(before), w.check(otherLeader), w.check(otherLog)); err != nil {
		t.Error(err)
	}
}

// A sequencer without a snapshot derives its batches again at each start. An earlier release put the anonymous quota in no record.
func TestAnEarlierReleasesQuotaIsToldByItsHashes(t *testing.T) {
	nonces, err := table.Open(vfs.NewMem(), "/table")
	if err != nil {
		t.Fatal(err)
	}
	defer nonces.Close()
	fileWith := func(deploy bool) *cluster.File {
		return &cluster.File{Groups: 1, Anonymous: &cluster.Quota{Deploy: deploy}}
	}
	for _, deploy := range []bool{false, true} {
		d := &deriver{file: fileWith(deploy), table: nonces}
		_, err := d.load(nil)
		first := keylessRecord(0, protocol.Checkpoint{})
		batch, errDerive := d.batchOf(first.Data)
		if err := errors.Join(err, errDerive); err != nil {
			t.Fatal(err)
		}
		second := keylessRecord(1, protocol.Checkpoint{Seq: batch.Seq, Hash: batch.Hash})
		for _, now := range []*cluster.File{fileWith(deploy), fileWith(!deploy)} {
			byRecord := fileAsBegun(now, nonces, consensus.Stored{Entries: []*pb.Entry{first, second}}, nil)
			byProof := fileAsBegun(now, nonces, consensus.Stored{Entries: []*pb.Entry{first}}, nil, protocol.ProofOf(batch))
			if byRecord.Anonymous.Deploy != deploy || byProof.Anonymous.Deploy != deploy {
				t.Errorf("the log began with %t, but the next record shows %t, and a proof %t", deploy, byRecord.Anonymous.Deploy, byProof.Anonymous.Deploy)
			}
		}
	}
}

// The sequencer's own files fit both quotas.
func TestAnEarlierReleasesQuotaIsToldByAHostsProof(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesQuotaIsToldByAHostsProof) {
		return
	}
	nonces, err := table.Open(vfs.NewMem(), "/table")
	if err != nil {
		t.Fatal(err)
	}
	defer nonces.Close()
	c := nodetest.New(t, cluster.Shape{})
	idle := func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }
	host, s := c.Start("host-0-0", idle), &sequencer{ctx: t.Context(), env: c.Start("sequencer-0", idle)}
	for _, env := range []*node.Env{host, s.env} {
		roster, _ := env.Roster()
		if roster.Log = 7; env.Learn(&roster) != nil {
			t.Fatal("the node follows no log")
		}
	}
	d, only := &deriver{file: c.File, table: nonces}, keylessRecord(0, protocol.Checkpoint{})
	_, err = d.load(nil)
	batch, errDerive := d.batchOf(only.Data)
	if err := errors.Join(err, errDerive); err != nil {
		t.Fatal(err)
	}
	host.Network.Reach(protocol.ProofOf(batch))
	askUntilHeard := func() (proofs []protocol.Proof) {
		for began := time.Now(); len(proofs) == 0 && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
			proofs = s.keepersProofs()
		}
		return proofs
	}
	edited := *c.File
	edited.Anonymous = &cluster.Quota{Deploy: false}
	for _, now := range []*cluster.File{c.File, &edited} {
		if !fileAsBegun(now, nonces, consensus.Stored{Entries: []*pb.Entry{only}}, askUntilHeard).AnonymousQuota().Deploy {
			t.Error("the sequencer would derive another batch than the host has seen")
		}
	}
}

func keylessRecord(nonce uint64, derived protocol.Checkpoint) *pb.Entry {
	keyless := protocol.Submission{Attempt: entry.Attempt{Nonce: nonce}, Payer: protocol.Payer{Team: cluster.Anonymous}}
	data, _ := (&protocol.Proposal{
		Rules: compat.Version2, WallMs: 1.8e12, Derived: derived, Requests: []*protocol.SubmitRequest{{Submissions: []protocol.Submission{keyless}}},
	}).MarshalMsg(nil)
	return &pb.Entry{Data: data}
}
