package relay_test

import (
	"slices"
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
)

func TestAHostGetsJustTheEntriesThatItsReplicaHasNotGiven(t *testing.T) {
	if clocktest.Run(t, TestAHostGetsJustTheEntriesThatItsReplicaHasNotGiven) {
		return
	}
	r := newRig(t, 600)
	name := r.sequencers[0]
	r.log.HasDigests = true
	r.grow(10, 20)
	last := r.log.Head().Position
	all := r.follow(name, 1, 0, last, last)
	notes := map[entry.Position]entry.Settlement{}
	for _, b := range r.log.Batches {
		for _, note := range b.Settled {
			notes[note.Position] = note
		}
	}
	var told []protocol.ResultSum
	for _, p := range all[:6] {
		e := r.log.Entries[p-1]
		told = append(told, protocol.ResultSum{Position: p, Sum: protocol.SumOf(new(protocol.RecordOf(&e.Place, e.Hash)), e.Owner(), notes[p].Digest)})
	}
	told[5].Sum++
	told = slices.Delete(told, 3, 4)
	for _, source := range []string{"memory", "disk"} {
		through := all[6] - 1
		request := protocol.FollowRequest{Group: 1, After: all[0], Need: through, Through: through, Told: told}
		request.Vouched = protocol.ProofOf(r.log.Batches[5])
		matched, given := []bool{true, true, true, true, false}, []entry.Position{all[3], all[5]}
		if source == "disk" { // which compares none
			matched, given = nil, all[1:6]
		}
		reply, err := ask(r, name, protocol.Follow, &request)
		if err != nil || reply.Watermark != through || !slices.Equal(reply.Matched, matched) || !slices.Equal(positions(reply.Entries), given) {
			t.Fatalf("from its %s the relay gives %+v, %v", source, reply, err)
		}
		request.Vouched.Hash++
		if _, err := protocol.Follow.Call(t.Context(), r.client.Member(name).Peer, &request); rpc.CodeOf(err) != rpc.NotReady {
			t.Errorf("from its %s the relay answers for a replica of another side: %v", source, err)
		}
		r.Stop(name)
		r.embed(name)
	}
}
