package relay_test

import (
	"slices"
	"testing"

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
	r.grow(10, 20)
	last := r.log.Head().Position
	all := r.follow(name, 1, 0, last, last)
	for _, source := range []string{"memory", "disk"} {
		through := all[6] - 1
		request := protocol.FollowRequest{Group: 1, After: all[0], Need: through, Through: through, Skip: slices.Concat(all[1:3], all[4:5])}
		request.Vouched = protocol.ProofOf(r.log.Batches[5])
		reply, err := ask(r, name, protocol.Follow, &request)
		if err != nil || reply.Watermark != through || !slices.Equal(positions(reply.Entries), slices.Concat(all[3:4], all[5:6])) {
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
