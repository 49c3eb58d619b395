package relay_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
)

func TestNodesThatAreBehindWaitForTurnsAndHoldUpNobodyElse(t *testing.T) {
	if clocktest.Run(t, TestNodesThatAreBehindWaitForTurnsAndHoldUpNobodyElse) {
		return
	}
	r := newRig(t, 600)
	name := r.sequencers[0]
	r.grow(100, 10)
	r.Stop(name) // so that only its archive has those
	r.embed(name)
	old := r.log.Head().Position
	r.grow(5, 10)
	last := r.log.Head().Position

	endTurns := r.fed[name].TakeAllTurns()
	r.expectLog(name, old)
	reply, err := ask(r, name, protocol.Follow, &protocol.FollowRequest{After: 5})
	if err != nil || len(reply.Entries) > 0 || reply.Watermark != 5 || reply.Last != last {
		t.Errorf("without a turn a host gets %+v, %v", reply, err)
	}
	var hosts sync.WaitGroup
	for i := range 100 {
		hosts.Go(func() {
			g, after := entry.Group(i%r.File.Groups), entry.Position(i)
			if got, want := r.follow(name, g, after, last, last), positions(r.log.Of(g, after)); !slices.Equal(got, want) {
				t.Errorf("after %d, group %d got %d of %d entries", after, g, len(got), len(want))
			}
		})
	}
	r.eventually("some wait for a turn", func() bool { return r.fed[name].WaitingForTurns() > 1 })
	endTurns()
	hosts.Wait()
	r.fed[name].TakeAllTurns() // which would hang if one had been lost
}

// The relay still follows the log and answers pings, so only its replies can send the hosts on.
func TestHostsThatAreBehindLeaveARelayWhoseReadsHang(t *testing.T) {
	if clocktest.Run(t, TestHostsThatAreBehindLeaveARelayWhoseReadsHang) {
		return
	}
	r := newRig(t, 600)
	name := r.sequencers[0]
	r.grow(100, 10)
	r.Stop(name) // so that only its archive has those
	held := make(chan struct{})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	r.SetFS(name, errorfs.Wrap(r.FS(name), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") {
			<-held
		}
		return nil
	})))
	r.embed(name)
	relays, request := []*peers.Member{r.client.Member(name), r.client.Member(r.sequencers[1])}, &protocol.FollowRequest{After: 5}
	r.eventually("every turn hangs", func() bool {
		protocol.Follow.Go(relays[0].Peer, request, func(*protocol.FollowReply, error) {})
		return r.fed[name].WaitingForTurns() > 0
	})
	r.eventually("a host gets its entries", func() bool {
		reply, err := peers.Ask(t.Context(), relays, protocol.Follow, request, time.Minute)
		return err == nil && len(reply.Entries) > 0
	})
	release()
	r.expectLog(name, 0)
}

func TestTheLeadersRelayIsAskedLast(t *testing.T) {
	if clocktest.Run(t, TestTheLeadersRelayIsAskedLast) {
		return
	}
	r := newRig(t, 600)
	r.grow(1, 10)
	host := r.Dial("host-0-0")
	for _, leader := range r.sequencers {
		for name, embedded := range r.fed {
			embedded.SetLeading(name == leader)
			reply, err := ask(r, name, protocol.Follow, &protocol.FollowRequest{Need: 1})
			if err != nil {
				t.Fatal(err)
			}
			host.NoteLeader(reply.Leader)
		}
		if relays := host.Relays(); len(relays) != 4 || relays[0].Name != r.standalone || relays[3].Name != leader {
			t.Errorf("%s leads, but the order is %v", leader, relays)
		}
	}
	r.stop(r.sequencers[:2]...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := peers.Ask(ctx, host.Relays(), protocol.Follow, &protocol.FollowRequest{Need: 1}, peers.Patience); err != nil {
		t.Errorf("the leader's relay does not serve when no other can: %v", err)
	}
}
