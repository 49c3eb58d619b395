package sequencer

import (
	"errors"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// Sequencers that have no snapshot yet derive every batch again at a start.
func TestAnEditOfTheAnonymousQuotaChangesNoBatch(t *testing.T) {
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
