package relay_test

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// A rig feeds a made-up log to the relays inside three sequencers. One more relay stands alone.
type rig struct {
	*nodetest.Cluster
	t          *testing.T
	log        *logtest.Log
	client     *peers.Network
	sequencers []string
	standalone string
	fed        map[string]*relay.Relay
}

func newRig(t *testing.T, retentionSeconds int) *rig {
	return newRigOf(t, cluster.Shape{Sequencers: 3, Relays: 1, Groups: 4}, retentionSeconds)
}

func newRigOf(t *testing.T, shape cluster.Shape, retentionSeconds int) *rig {
	t.Parallel()
	c := nodetest.New(t, shape)
	c.File.RetentionSeconds = retentionSeconds
	c.File.AbsentHostMiB = new(uint32) // the tests play the hosts, which would all count as absent
	r := &rig{Cluster: c, t: t, log: logtest.New(c.File, 1), client: c.Dial(certs.Operator), fed: map[string]*relay.Relay{}}
	r.standalone = c.File.WithRole(cluster.Relay)[0].Name
	for _, n := range c.File.WithRole(cluster.Sequencer) {
		r.sequencers = append(r.sequencers, n.Name)
		r.embed(n.Name)
	}
	return r
}

func (r *rig) embed(name string) {
	started := make(chan *relay.Relay, 1)
	r.Start(name, func(ctx context.Context, env *node.Env) error {
		confirmNoHistory(env)
		embedded, err := relay.Embed(ctx, env)
		if started <- embedded; err != nil {
			return err
		}
		return embedded.Wait()
	})
	r.fed[name] = <-started
}

// confirmNoHistory answers as a leader would, without which a relay that stands alone prunes nothing.
func confirmNoHistory(sequencer *node.Env) {
	protocol.LatestRoster.Handle(sequencer.Server, func(context.Context, *protocol.None) (*protocol.Roster, error) {
		own, _ := sequencer.Roster()
		return &own, nil
	})
}

func (r *rig) grow(batches, entries int) {
	for range batches {
		b := r.log.Grow(entries)
		for _, embedded := range r.fed {
			embedded.Append(b.Pack())
		}
	}
}

// ask puts a question to one relay until it has an answer.
func ask[Request, Reply any](r *rig, name string, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
	defer cancel()
	return peers.Ask(ctx, []*peers.Member{r.client.Member(name)}, method, request, time.Second)
}

// follow returns the positions that a relay gives a group, up to last.
func (r *rig) follow(name string, g entry.Group, after, need, last entry.Position) (got []entry.Position) {
	for after < last {
		reply, err := ask(r, name, protocol.Follow, &protocol.FollowRequest{Group: g, After: after, Need: need})
		if err != nil {
			r.t.Errorf("following %s after %d: %v", name, after, err)
			return got
		}
		got, after = append(got, positions(reply.Entries)...), reply.Watermark
	}
	return got
}

func (r *rig) expectLog(name string, after entry.Position) {
	r.t.Helper()
	last := r.log.Head().Position
	for g := range entry.Group(r.File.Groups) {
		if got, want := r.follow(name, g, after, last, last), positions(r.log.Of(g, after)); !slices.Equal(got, want) {
			r.t.Fatalf("%s gave group %d %d entries after %d, want %d", name, g, len(got), after, len(want))
		}
	}
}

func positions(entries []*entry.Entry) (ps []entry.Position) {
	for _, e := range entries {
		ps = append(ps, e.Position)
	}
	return ps
}

func TestFollowersGetEachEntryOnceWhileSourcesFail(t *testing.T) {
	if clocktest.Run(t, TestFollowersGetEachEntryOnceWhileSourcesFail) {
		return
	}
	r := newRig(t, 600)
	r.Start(r.standalone, relay.Run)
	for range 600 {
		r.log.Grow(10)
	}
	last := r.log.Head().Position
	var followers sync.WaitGroup
	for g := range entry.Group(r.File.Groups) {
		followers.Go(func() {
			if got, want := r.follow(r.standalone, g, 0, 0, last), positions(r.log.Of(g, 0)); !slices.Equal(got, want) {
				t.Errorf("group %d got %d entries, want %d", g, len(got), len(want))
			}
		})
	}
	for i, b := range r.log.Batches {
		switch i {
		case 200:
			r.Stop(r.sequencers[1])
		case 400: // it lives, but is cut off from the log
			delete(r.fed, r.sequencers[2])
		}
		for _, embedded := range r.fed {
			embedded.Append(b.Pack())
			embedded.Append(r.log.Batches[i/2].Pack()) // as after a restart of the apply loop
		}
		time.Sleep(time.Millisecond)
	}
	followers.Wait()

	_, err := protocol.Follow.Call(t.Context(), r.client.Member(r.sequencers[2]).Peer, &protocol.FollowRequest{After: last})
	if rpc.CodeOf(err) != rpc.NotReady {
		t.Errorf("a relay that is cut off must send its hosts elsewhere, but said %v", err)
	}
}

func TestLookupsSeeTheNewestBatch(t *testing.T) {
	if clocktest.Run(t, TestLookupsSeeTheNewestBatch) {
		return
	}
	r := newRig(t, 600)
	name := r.sequencers[0]
	for range 30 {
		r.grow(1, 10)
		e := r.log.Entries[len(r.log.Entries)-1]
		found, err := ask(r, name, protocol.Find, &protocol.FindRequest{Hash: e.Hash})
		if err != nil || !slices.Contains(positions(found.Entries), e.Position) {
			t.Fatalf("Find: %v, %v", found, err)
		}
		block, err := ask(r, name, protocol.Block, &protocol.BlockRequest{At: e.Position, Open: true})
		if err != nil || block.Number != e.Block || block.Last != e.Position {
			t.Fatalf("Block: %v, %v", block, err)
		}
		sender, err := ask(r, name, protocol.Sender, &protocol.SenderRequest{Address: e.Sender, At: e.Position})
		if err != nil || sender.Pending <= e.Nonce {
			t.Fatalf("Sender: %v, %v", sender, err)
		}
	}
	head, peer := r.log.Head(), r.client.Member(name).Peer
	if _, err := protocol.Block.Call(t.Context(), peer, &protocol.BlockRequest{Number: head.Block}); rpc.CodeOf(err) != rpc.NotReady {
		t.Errorf("an open block was served as sealed: %v", err)
	}
	if _, err := protocol.Find.Call(t.Context(), peer, &protocol.FindRequest{Seq: head.Seq + 1}); rpc.CodeOf(err) != rpc.NotReady {
		t.Errorf("Find was answered from too short a log: %v", err)
	}
}

func TestOldRangesComeFromDiskInPages(t *testing.T) {
	if clocktest.Run(t, TestOldRangesComeFromDiskInPages) {
		return
	}
	r := newRig(t, 600)
	r.log.Senders = 1e5
	r.grow(500, 100) // more than memory holds
	r.expectLog(r.sequencers[0], 0)
	r.Start(r.standalone, relay.Run)
	r.expectLog(r.standalone, 0)
	want := []entry.Position{r.log.Head().Position, 1}
	if reply, err := ask(r, r.standalone, protocol.Entries, &protocol.EntriesRequest{Positions: want}); err != nil || !slices.Equal(positions(reply.Entries), want) {
		t.Errorf("Entries: %v", err)
	}
}

func TestARelayFillsItselfAfterLosingItsDisk(t *testing.T) {
	if clocktest.Run(t, TestARelayFillsItselfAfterLosingItsDisk) {
		return
	}
	for loss, lose := range map[string]func(*rig, string){
		"emptied": func(r *rig, name string) { r.SetFS(name, vfs.NewMem()) },
		"tables":  func(r *rig, name string) { r.scribble(name, ".sst") },
		"entries": func(r *rig, name string) { r.scribble(name, ".seg") },
		"catalog": func(r *rig, name string) { r.scribble(name, "MANIFEST") },
	} {
		t.Run(loss, func(t *testing.T) {
			r := newRig(t, 600)
			name := r.sequencers[0]
			r.grow(300, 10)
			r.Stop(name)
			if got := r.fed[name].Durable(); got != r.log.Head().Seq {
				t.Errorf("a clean stop saved %d batches", got)
			}
			lose(r, name)
			r.grow(100, 10)
			r.embed(name)
			r.grow(100, 10)
			r.eventually("the gap is filled", func() bool { // damage may show only when it is read
				r.grow(1, 0)
				return r.holds(name, 0)
			})
			r.expectLog(name, 0)
		})
	}
}

func TestARelayFillsItselfWhileTheLogStandsStill(t *testing.T) {
	if clocktest.Run(t, TestARelayFillsItselfWhileTheLogStandsStill) {
		return
	}
	r := newRig(t, 600)
	name := r.sequencers[0]
	r.grow(300, 10)
	r.Stop(name)
	r.scribble(name, ".seg") // which shows only when a follower reads it
	r.embed(name)
	r.expectLog(name, 0)
}

// holds reports whether the relay serves the batches from after up to nearly the end.
func (r *rig) holds(name string, after uint64) bool {
	for after+10 < r.log.Head().Seq {
		reply, err := protocol.Tail.Call(r.t.Context(), r.client.Member(name).Peer, &protocol.TailRequest{After: after})
		if err != nil || len(reply.Batches) == 0 {
			return false
		}
		after += uint64(len(reply.Batches))
	}
	return true
}

func (r *rig) eventually(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("waited in vain until %s", what)
		}
	}
}

// scribble overwrites some bytes in each of a stopped relay's files whose name has the part.
func (r *rig) scribble(name, part string) {
	fs, dir := r.FS(name), nodetest.Dir+"/relay/"
	files, _ := fs.List(dir)
	files = slices.DeleteFunc(files, func(file string) bool { return !strings.Contains(file, part) })
	if len(files) == 0 {
		r.t.Fatal(os.ErrNotExist)
	}
	for _, file := range files {
		f, err := fs.OpenReadWrite(dir+file, vfs.WriteCategoryUnspecified)
		if err != nil {
			r.t.Fatal(err)
		}
		info, _ := f.Stat()
		_, _ = f.WriteAt([]byte("scribble"), info.Size()/3)
		f.Close()
	}
}

func TestPruningSparesAStoppedGroupAndALateRelayCopiesThat(t *testing.T) {
	if clocktest.Run(t, TestPruningSparesAStoppedGroupAndALateRelayCopiesThat) {
		return
	}
	const stopped = entry.Group(2)
	r := newRig(t, 10)
	r.log.StepMs = 100
	r.grow(50, 5)
	durable := r.log.Head().Position - 20
	// Each group is heard by one relay only, which the others have to ask.
	report := func(g entry.Group, durable entry.Position) {
		last := r.log.Head().Position
		if _, err := ask(r, r.sequencers[0], protocol.Follow, &protocol.FollowRequest{Group: g, After: last, Need: last, Durable: durable}); err != nil {
			t.Fatal(err)
		}
	}
	report(stopped, durable)
	for range 40 {
		r.grow(10, 5)
		for _, g := range []entry.Group{0, 1, 3} {
			report(g, r.log.Head().Position)
		}
	}
	for _, name := range r.sequencers {
		r.eventually("it has pruned", func() bool {
			_, err := ask(r, name, protocol.Block, &protocol.BlockRequest{Number: 300})
			return rpc.CodeOf(err) == rpc.Pruned
		})
	}
	for _, name := range r.sequencers { // or their memory would still have it all
		r.Stop(name)
		r.embed(name)
	}
	r.Start(r.standalone, relay.Run)
	last := r.log.Head().Position
	if got, want := r.follow(r.standalone, stopped, durable, last, last), positions(r.log.Of(stopped, durable)); !slices.Equal(got, want) {
		t.Errorf("the stopped group got %d entries, want %d", len(got), len(want))
	}
	if _, err := ask(r, r.standalone, protocol.Follow, &protocol.FollowRequest{Group: 0, After: durable}); rpc.CodeOf(err) != rpc.Pruned {
		t.Errorf("a live group's old entries: %v", err)
	}
	spared := &protocol.EntriesRequest{Positions: positions(r.log.Of(stopped, durable))[:1]}
	if reply, err := ask(r, r.standalone, protocol.Entries, spared); err != nil || reply.Entries[0].Block > reply.PrunedThrough {
		t.Errorf("a spared entry is not said to be of a pruned block: %v, %v", reply, err)
	}
}

func TestARelayNeverJoinsTwoLogs(t *testing.T) {
	if clocktest.Run(t, TestARelayNeverJoinsTwoLogs) {
		return
	}
	r := newRig(t, 600)
	env := r.Start(r.standalone, relay.Run)
	for _, name := range r.sequencers[1:] {
		r.Stop(name)
		delete(r.fed, name)
	}
	r.grow(5, 10)
	r.expectLog(r.standalone, 0)
	r.Stop(r.sequencers[0])

	r.log, r.fed = logtest.New(r.File, 2), map[string]*relay.Relay{}
	r.embed(r.sequencers[1])
	r.grow(10, 10)
	for deadline := time.Now().Add(time.Minute); !strings.Contains(env.NotReady(), "forked: batch 5 "); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the relay says %q", env.NotReady())
		}
	}
}
