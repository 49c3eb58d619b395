package host_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/lab/known"
)

// The host has stored a wrong result, under a right checksum. Its replicas are away, and the group must go on without them.
func TestAHostThatHasComputedWronglyGivesNoWitness(t *testing.T) {
	known.Bug(t, 177)
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	unused := entry.Key{Address: r.Counters[0].Address, Slot: common.Hash{1}}
	inStore(t, r, first, func(s *store.Store) {
		p, _ := s.Position()
		wrong := &entry.Outcome{Verdict: entry.Committed, Changes: []entry.Change{{Key: unused, After: common.Hash{0xba, 0xd}}}}
		noError(t, s.Apply([]protocol.Result{{Record: protocol.Record{Position: p + 1}, Outcome: wrong}}, p+1))
	})
	r.Stop(second)
	r.Stop(third)
	r.StartHost(first)
	request := &protocol.WitnessRequest{Wants: []protocol.Want{{Key: unused}}}
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(time.Millisecond) {
		reply, err := protocol.Witness.Call(t.Context(), r.Operator.Member(first).Peer, request)
		if err == nil && reply.Witnesses[0].Value != (common.Hash{}) {
			t.Fatalf("it gives %v for a slot that nothing writes", reply.Witnesses[0].Value)
		}
	}
}
