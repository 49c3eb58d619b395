package host_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	longRetention  = 600
	shortRetention = 2

	stateDir = nodetest.Dir + "/" + host.StateFolder

	first, second, third = "host-0-0", "host-0-1", "host-0-2"
)

var replicas = []string{first, second, third}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectCounted(r *hosttest.Rig, name, metric string) {
	r.Until(name+" counts "+metric, func() bool { return r.Metric(name, "weft_host_"+metric+"_total") > 0 })
}

// inStore stops a host and opens its store.
func inStore(t *testing.T, r *hosttest.Rig, name string, use func(*store.Store)) {
	r.Stop(name)
	s, err := store.Open(r.FS(name), stateDir, store.Options{})
	noError(t, err)
	use(s)
	noError(t, s.Close())
}

func TestAnEmptyDiskIsRebuiltAfterTheLogIsGone(t *testing.T) {
	if clocktest.Run(t, TestAnEmptyDiskIsRebuiltAfterTheLogIsGone) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	r.Stop(first)
	r.SetFS(first, vfs.NewMem())
	r.StartHost(first)
	r.Ready(first)
	expectCounted(r, first, "snapshots_copied")
	r.Run(100)
	r.Check()
}

// A slowDisk takes longer than the retention to finish a copy.
type slowDisk struct{ vfs.FS }

func (d slowDisk) Rename(from, to string) error {
	if strings.HasSuffix(from, ".sst.part") {
		time.Sleep(3 * shortRetention * time.Second)
	}
	return d.FS.Rename(from, to)
}

func TestACopyMayOutlastTheRetention(t *testing.T) {
	if clocktest.Run(t, TestACopyMayOutlastTheRetention) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	r.Stop(first)
	r.SetFS(first, slowDisk{vfs.NewMem()})
	r.StartHost(first)
	r.Ready(first)
	if copies := r.Metric(first, "weft_host_snapshots_copied_total"); copies != 1 {
		t.Errorf("it copied %v snapshots", copies)
	}
	r.Check()
}

func TestAnOldDiskCatchesUpByResults(t *testing.T) {
	if clocktest.Run(t, TestAnOldDiskCatchesUpByResults) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	r.Stop(first)
	old := r.CopyDisk(first)
	r.StartHost(first)
	r.Run(300)
	r.Stop(first)
	r.SetFS(first, old)
	r.StartHost(first)
	r.Ready(first)
	if adopted, copied := r.Metric(first, "weft_host_adopted_total"), r.Metric(first, "weft_host_snapshots_copied_total"); adopted < 100 || copied > 0 {
		t.Errorf("it adopted %v results and copied %v snapshots", adopted, copied)
	}
	r.Check()
}

func TestARunningHostThatFallsBehindTakesResults(t *testing.T) {
	if clocktest.Run(t, TestARunningHostThatFallsBehindTakesResults) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	censor := r.Censor(first)
	r.Run(100)
	// Cut off from the other group, with no settlements and no entries to recompute, it is stuck at its next foreign input.
	censor.Settlements.Store(true)
	censor.Entries.Store(true)
	r.CutOff(first, 1)
	before := r.Metric(first, "weft_host_adopted_total")
	r.Until("it takes results", func() bool { return r.Metric(first, "weft_host_adopted_total") > before })
	r.Check()
}

// Each new engine takes seconds to get its first inputs, and meanwhile its replicas get seconds ahead.
func TestAHostThatIsSlowToWarmUpStaysWithTheLog(t *testing.T) {
	if clocktest.Run(t, TestAHostThatIsSlowToWarmUpStaysWithTheLog) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	censor := r.Censor(third)
	r.CutOff(third, 1)
	censor.WarmUpSlowly()
	adopted, from := -1.0, 0.0
	r.Until("it runs a stretch of the log by itself", func() bool {
		stored := r.Metric(third, "weft_host_stored")
		if now := r.Metric(third, "weft_host_adopted_total"); now != adopted {
			adopted, from = now, float64(r.Last())
		}
		return stored > from+100
	})
	r.Check()
}

func TestADiskOlderThanTheRetentionIsReplaced(t *testing.T) {
	if clocktest.Run(t, TestADiskOlderThanTheRetentionIsReplaced) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Stop(first)
	r.Run(100)
	stopped := float64(r.Last())
	r.Until("its peers have pruned", func() bool {
		return min(r.Metric(second, "weft_host_oldest"), r.Metric(third, "weft_host_oldest")) > stopped
	})
	r.StartHost(first)
	r.Ready(first)
	expectCounted(r, first, "snapshots_copied")
	r.Check()
}

func TestAGroupWithNoDisksReplaysTheLog(t *testing.T) {
	if clocktest.Run(t, TestAGroupWithNoDisksReplaysTheLog) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(300)
	for _, name := range replicas {
		r.Stop(name)
		r.SetFS(name, vfs.NewMem())
	}
	for _, name := range replicas {
		r.StartHost(name)
	}
	r.Run(100)
	r.Check()
}

func TestAGroupRestartsLongAfterAPowerLoss(t *testing.T) {
	if clocktest.Run(t, TestAGroupRestartsLongAfterAPowerLoss) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(300)
	r.Pruned(0, 0)
	for _, name := range replicas {
		disk := r.CopyDisk(name)
		r.Stop(name)
		r.SetFS(name, disk)
	}
	r.Outlast()
	for _, name := range replicas {
		r.StartHost(name)
	}
	r.Run(100)
	r.Check()
}

func TestAGroupWithNeitherDisksNorLogStaysDown(t *testing.T) {
	if clocktest.Run(t, TestAGroupWithNeitherDisksNorLogStaysDown) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	for _, name := range replicas {
		r.Stop(name)
	}
	for _, name := range replicas[:2] {
		r.SetFS(name, vfs.NewMem())
		r.StartHost(name)
	}
	for _, name := range replicas[:2] {
		r.Until(name+" says that it is down", func() bool { return strings.HasPrefix(r.Env(name).NotReady(), "down") })
		request := &protocol.WitnessRequest{Wants: []protocol.Want{{Key: r.Counters[0]}}}
		if _, err := protocol.Witness.Call(t.Context(), r.Dial(certs.Operator).Member(name).Peer, request); rpc.CodeOf(err) != rpc.NotReady {
			t.Fatalf("%s, asked for a witness: %v", name, err)
		}
	}
	r.StartHost(third) // the last copy turns up after all
	r.Run(100)
	r.Check()
}

func TestAFlippedBitLeadsToARebuild(t *testing.T) {
	if clocktest.Run(t, TestAFlippedBitLeadsToARebuild) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(200)
	r.Stop(first)
	disk := r.FS(first)
	names, err := disk.List(stateDir)
	noError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			file, err := disk.OpenReadWrite(stateDir+"/"+name, vfs.WriteCategoryUnspecified)
			noError(t, err)
			b := []byte{0}
			_, err = io.ReadFull(file, b)
			noError(t, err)
			_, err = file.WriteAt([]byte{b[0] ^ 1}, 0)
			noError(t, err)
			noError(t, file.Close())
		}
	}
	r.StartHost(first)
	expectCounted(r, first, "corrupt")
	r.Ready(first)
	r.Check()
}

// plant gives a stopped host's counter a value that no entry wrote.
func plant(t *testing.T, r *hosttest.Rig, name string) { plantAt(t, r, name, r.Counters[0]) }

func plantAt(t *testing.T, r *hosttest.Rig, name string, key entry.Key) {
	inStore(t, r, name, func(s *store.Store) {
		p, _ := s.Position()
		before, err := s.Get(key, p)
		noError(t, err)
		wrong := &entry.Outcome{Verdict: entry.Committed, Changes: []entry.Change{{Key: key, Before: before, After: common.Hash{0xba, 0xd}}}}
		noError(t, s.Apply([]protocol.Result{{Record: protocol.Record{Position: p + 1}, Outcome: wrong}}, p+1))
	})
	r.Run(100)
}

func TestAnOutvotedHostRebuilds(t *testing.T) {
	if clocktest.Run(t, TestAnOutvotedHostRebuilds) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	plant(t, r, first)
	r.StartHost(first)
	expectCounted(r, first, "diverged")
	r.Ready(first)
	r.Check()
	if _, err := r.FS(first).Stat(stateDir + ".aside"); err != nil {
		t.Error(err)
	}
	if n := r.Metric(second, "weft_host_diverged_total") + r.Metric(third, "weft_host_diverged_total"); n > 0 {
		t.Error("a right host gave up its state")
	}
}

// On a busy machine, a host's first question to its replicas may take longer than it waits.
func TestAHostAsksSlowReplicasAgainBeforeItAnswers(t *testing.T) {
	if clocktest.Run(t, TestAHostAsksSlowReplicasAgainBeforeItAnswers) {
		return
	}
	expectVoteBeforeAnswers(t, func(_, _ *protocol.StockReply) { time.Sleep(700 * time.Millisecond) })
}

// There its replicas' stores may also be behind its own, so that their first answers show no difference.
func TestAHostWaitsForReplicasThatAreBehindBeforeItAnswers(t *testing.T) {
	if clocktest.Run(t, TestAHostWaitsForReplicasThatAreBehindBeforeItAnswers) {
		return
	}
	expectVoteBeforeAnswers(t, func(answer, behind *protocol.StockReply) { *answer = *behind })
}

// expectVoteBeforeAnswers starts a host on a wrong store, and has each replica's first answer to it spoiled. Later ones wait for that one.
func expectVoteBeforeAnswers(t *testing.T, spoil func(answer, behind *protocol.StockReply)) {
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	plantAt(t, r, first, strayKey(r))
	planted := storedEnd(t, r, first)
	for _, name := range replicas[1:] {
		stock, behind := stockAt(t, r, name, planted), stockAt(t, r, name, planted-1)
		behind.Stored = behind.At
		var asked atomic.Bool
		awake := make(chan struct{})
		protocol.Stock.Handle(r.Env(name).Server, func(_ context.Context, request *protocol.StockRequest) (*protocol.StockReply, error) {
			answer := *stock
			if request.At == planted {
				if !asked.Swap(true) {
					spoil(&answer, behind)
					close(awake)
				}
				<-awake
			}
			return &answer, nil
		})
	}
	expectOutvotedBeforeItAnswers(t, r, planted)
}

func TestTwoWhoDisagreeWaitForTheThird(t *testing.T) {
	if clocktest.Run(t, TestTwoWhoDisagreeWaitForTheThird) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	r.Stop(third)
	plant(t, r, first)
	r.LaunchBehind(first, hosttest.WithoutEntries())
	for _, name := range replicas[:2] {
		r.Until(name+" stops answering", func() bool { return strings.Contains(r.Env(name).NotReady(), "no majority") })
	}
	r.StartHost(third)
	expectCounted(r, first, "diverged")
	r.Run(100)
	r.Check()
	if r.Metric(second, "weft_host_diverged_total") > 0 {
		t.Error("the right host gave up its state")
	}
}

func TestADiskHoldsNoForeignState(t *testing.T) {
	if clocktest.Run(t, TestADiskHoldsNoForeignState) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(200)
	r.Check()
	inStore(t, r, first, func(s *store.Store) {
		results, through, err := s.Results(0, 0, 1<<30)
		noError(t, err)
		page, err := s.Scan(&protocol.ScanRequest{At: through})
		noError(t, err)
		keys := page.Keys
		for _, result := range results {
			for _, c := range result.Outcome.Changes {
				keys = append(keys, c.Key)
			}
		}
		for _, k := range keys {
			if g := r.Operator.Placement().GroupOf(k.Address); g != 0 {
				t.Fatalf("the disk has %v of group %d", k, g)
			}
		}
		if len(results) < 100 || page.Next != nil {
			t.Fatalf("%d results are too few, or %d keys too many, to tell", len(results), len(page.Keys))
		}
	})
}
