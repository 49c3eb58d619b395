package sequencer

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/process"
	"weft.dev/weft/internal/platform/workers"
)

var (
	openRate      = flag.Int("open-rate", 25_000, "submissions a second in BenchmarkOpenLoad")
	openFinishers = flag.Int("open-finishers", 13, "how many nodes send those")
	openRTT       = flag.Duration("open-rtt", 2*time.Millisecond, "the round trip between its nodes")
	openProgram   = flag.String("open-program", "", "a weft program, to give each of its sequencers a process")
)

// BenchmarkOpenLoad offers three sequencers, on the real disk, submissions of about 700 bytes and their settlements at a fixed rate.
// Each finisher also reads the updates. An operation is a millisecond of that: try -benchtime 10000x.
// A wait lasts from when its finisher has a submission until that finisher's loop has the answer. The first fifth is left out.
func BenchmarkOpenLoad(b *testing.B) {
	if b.N == 1 { // the trial run is not worth the setup
		return
	}
	c := nodetest.New(b, cluster.Shape{Sequencers: 3, Gateways: *openFinishers, Forerunners: 3}) // or the sequencers would carry those
	c.File.SimulatedRTTMicros = openRTT.Microseconds()
	if err := c.File.Save(c.Path); err != nil {
		b.Fatal(err)
	}
	process.PaceCollector(cluster.Gateway)
	processes := startOnDisk(b, c)
	finishers := make([]*pacedFinisher, *openFinishers)
	for i := range finishers {
		name := "gateway-" + strconv.Itoa(i)
		finishers[i] = &pacedFinisher{b: b, Loop: loop.New(), name: name, network: c.Dial(name), next: i}
		if _, _, err := finishers[i].network.Submit(b.Context(), &protocol.SubmitRequest{}); err != nil {
			b.Fatal(err)
		}
	}
	var running sync.WaitGroup
	began, lasts := loop.Now(), time.Duration(b.N)*time.Millisecond
	for _, f := range finishers {
		running.Go(func() { f.run(began, lasts) })
	}
	time.Sleep(lasts / 5)
	before, ownBefore := usageOf(processes), workers.CPUTime()
	running.Wait()
	after := usageOf(processes)
	var waits []time.Duration
	turnedDown := 0
	for _, f := range finishers {
		waits, turnedDown = append(waits, f.waits...), turnedDown+f.turnedDown
	}
	b.ReportMetric(float64(turnedDown), "turned-down")
	slices.Sort(waits)
	for name, part := range map[string]float64{"p50-ms": 0.5, "p90-ms": 0.9, "p99-ms": 0.99} {
		b.ReportMetric(waits[int(part*float64(len(waits)))].Seconds()*1000, name)
	}
	count := float64(len(waits))
	b.ReportMetric(float64((workers.CPUTime()-ownBefore).Microseconds())/count, "own-µs/tx")
	var most, all usage
	for i := range after {
		cpu, switches := after[i].cpu-before[i].cpu, after[i].switches-before[i].switches
		most, all = usage{max(most.cpu, cpu), max(most.switches, switches)}, usage{all.cpu + cpu, all.switches + switches}
	}
	b.ReportMetric(all.cpu/1000/count, "sequencers-µs/tx")
	b.ReportMetric(most.cpu/1000/count, "leader-µs/tx")
	b.ReportMetric(all.switches/count, "switches/tx")
}

// startOnDisk starts the sequencers, and returns their processes if they have any.
func startOnDisk(b *testing.B, c *nodetest.Cluster) (processes []int) {
	for _, n := range c.File.WithRole(cluster.Sequencer) {
		dir := b.TempDir()
		if *openProgram == "" {
			c.Start(n.Name, func(ctx context.Context, env *node.Env) error {
				env.FS, env.Dir = vfs.Default, dir
				return Run(ctx, env)
			})
			continue
		}
		run := exec.CommandContext(b.Context(), *openProgram, "run", "--cluster", c.Path, "--name", n.Name, "--dir", dir)
		run.Stderr = os.Stderr
		if err := run.Start(); err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = run.Wait() }) // it has been killed
		processes = append(processes, run.Process.Pid)
	}
	return processes
}

// A usage is a process's CPU time in nanoseconds, and how often its threads have been given a core.
type usage struct{ cpu, switches float64 }

func usageOf(processes []int) []usage {
	all := make([]usage, len(processes))
	for i, pid := range processes {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
		for _, path := range threads {
			line, _ := os.ReadFile(path) // the thread may have ended
			if fields := strings.Fields(string(line)); len(fields) == 3 {
				cpu, _ := strconv.ParseFloat(fields[0], 64)
				switches, _ := strconv.ParseFloat(fields[2], 64)
				all[i] = usage{all[i].cpu + cpu, all[i].switches + switches}
			}
		}
	}
	return all
}

// A pacedFinisher spreads its requests over a round trip, as package finish does. Submission n is due n/openRate after the start.
type pacedFinisher struct {
	*loop.Loop
	b       *testing.B
	name    string
	network *peers.Network

	next, inFlight    int
	turnedDown        int
	sentAt, roundTrip time.Duration
	head              entry.Position
	settled           []entry.Settlement
	waits             []time.Duration
}

func (f *pacedFinisher) run(began, lasts time.Duration) {
	ctx, stop := context.WithCancel(f.b.Context())
	defer stop()
	go f.readUpdates(ctx)
	dueAt := func(n int) time.Duration { return began + time.Duration(n)*time.Second/time.Duration(*openRate) }
	f.Run(ctx, func() time.Duration {
		now := loop.Now()
		if dueAt(f.next) > began+lasts || f.inFlight >= 24 {
			if f.inFlight == 0 {
				stop()
			}
			return now + time.Second
		}
		if due := max(dueAt(f.next), f.sentAt+max(f.roundTrip/12, 500*time.Microsecond)); due > now {
			return due
		}
		request, first := &protocol.SubmitRequest{Gateway: f.name, Settled: f.settled}, f.next
		for ; dueAt(f.next) <= now && len(request.Submissions) < 128; f.next += *openFinishers {
			request.Submissions = append(request.Submissions, protocol.Submission{Attempt: swap(f.next, f.head)})
		}
		f.settled, f.sentAt, f.inFlight = nil, now, f.inFlight+1
		f.network.GoSubmit(ctx, request, func(reply *protocol.SubmitReply, _ bool, err error) {
			f.Post(func() {
				if f.inFlight--; err != nil {
					f.b.Error(err)
					return
				}
				answered := loop.Now()
				f.head, f.roundTrip = max(f.head, reply.Head.Position), f.roundTrip+(answered-now-f.roundTrip)/16
				for i, a := range reply.Admissions {
					if sent := &request.Submissions[i].Attempt; a.Status == protocol.Placed {
						f.settled = append(f.settled, entry.Settlement{Position: a.Place.Position, Sender: sent.Sender, Nonce: sent.Nonce, Verdict: entry.Committed})
					} else if a.Status == protocol.BlockFull { // after a stall
						f.turnedDown++
					} else {
						f.b.Errorf("an attempt got the status %d", a.Status)
					}
					if due := dueAt(first + i**openFinishers); due > began+lasts/5 {
						f.waits = append(f.waits, answered-due)
					}
				}
			})
		})
		return now
	})
}

func (f *pacedFinisher) readUpdates(ctx context.Context) {
	followers := slices.DeleteFunc(slices.Clone(f.network.WithRole(cluster.Sequencer)), func(m *peers.Member) bool { return m == f.network.Leader() })
	follower := followers[int(f.name[len(f.name)-1])%len(followers)]
	for request := (&protocol.UpdatesRequest{OfFollower: true}); ; {
		page, err := protocol.Updates.Call(ctx, follower.Peer, request)
		if err != nil {
			return
		}
		request.After = page.Seq
	}
}

func swap(n int, asOf entry.Position) entry.Attempt {
	const senders = 2_000_000
	a := attempt(n)
	a.Sender, a.Nonce = attempt(n%senders).Sender, uint64(n/senders)
	a.Raw = make([]byte, 250)
	rand.Read(a.Raw[:100])
	for i := range byte(6) {
		claim := entry.Claim{Write: i < 4, Witness: entry.Witness{Value: a.Hash, AsOf: asOf}}
		claim.Address[0], claim.Slot[0] = i/2, i
		if i >= 2 && i < 4 { // the sender's balances
			copy(claim.Slot[1:], a.Sender[:])
		}
		a.Claims = append(a.Claims, claim)
	}
	return *a
}
