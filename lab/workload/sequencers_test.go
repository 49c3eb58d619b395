package workload

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer"
	"weft.dev/weft/lab/probe"
)

// A finished is an attempt with all that its settlement is made from.
type finished struct {
	entry.Attempt
	block   verify.Block
	gas     uint64
	outputs []byte
	growth  entry.Growth
}

// finishPeak runs so many transactions of the workload peak one after another. It returns their attempts, whose witnesses have no positions yet, and all code.
func finishPeak(b *testing.B, count int) (load []*finished, code [][]byte) {
	needBytecode(b)
	plan, err := NewPlan(Config{Workload: "peak", Rate: 100_000, Duration: time.Hour, Senders: 1_000_000, Contracts: 1000})
	if err != nil {
		b.Fatal(err)
	}
	machine, state := evm.NewMachine(1), setUpMemory(plan)
	for stream, drawn := plan.Stream(), make([]*Drawn, 1024); len(load) < count; {
		for i := range drawn {
			drawn[i] = stream.Next()
		}
		for i, raw := range SignAll(drawn, 1, nil) {
			d := drawn[i]
			f := &finished{Attempt: entry.Attempt{Hash: crypto.Keccak256Hash(raw), Sender: d.From.Address, Nonce: d.Nonce, Raw: raw}, block: blockAt(d.At)}
			f.claim(state.run(machine, &d.Tx, f.block))
			load = append(load, f)
		}
	}
	return load[:count], slices.Collect(maps.Values(state.code))
}

// claim makes the claims that a gateway would.
func (f *finished) claim(result *evm.Result) {
	f.gas, f.GasClaim, f.LogClaim = result.GasUsed, 2*result.PeakGas, uint32(len(result.Logs))
	slices.SortStableFunc(result.Accesses, func(a, b evm.Access) int { return a.Key.Address.Cmp(b.Key.Address) })
	f.Claims = make(entry.Claims, 0, len(result.Accesses))
	var values []common.Hash
	for _, a := range result.Accesses {
		c := entry.Claim{Key: a.Key, Write: a.After != a.Before, Witness: entry.Witness{Value: a.Before}}
		isEmpty := a.Before == common.Hash{}
		if c.Kind == entry.Code && !isEmpty || c.Kind == entry.Nonce && c.Address == f.Sender {
			c.AsOf = entry.Forever
		} else if c.Write && isEmpty {
			f.growth.Clearable = append(f.growth.Clearable, entry.ContractBytes{Contract: c.Contract(), Bytes: entry.KeyBytes})
		}
		f.Claims, values = append(f.Claims, c), append(values, a.After)
	}
	for _, log := range result.Logs {
		if !slices.ContainsFunc(f.Claims, func(c entry.Claim) bool { return c.Address == log.Address && (c.Write || c.Kind == entry.Logs) }) {
			f.Claims = append(f.Claims, entry.Claim{Key: entry.Key{Address: log.Address, Kind: entry.Logs}, Witness: entry.Witness{AsOf: entry.Forever}})
		}
	}
	f.outputs = (&entry.Entry{Attempt: f.Attempt}).PackOutputs(values)
}

// settlement has random checksums, which the sequencers don't look at.
func (f *finished) settlement(admission *protocol.Admission) entry.Settlement {
	inputs := make([]common.Hash, len(f.Claims))
	for i, writer := range admission.Writers {
		f.Claims[i].Writer, inputs[i] = writer, f.Claims[i].Value
	}
	return entry.Settlement{
		Position: admission.Place.Position, Sender: f.Sender, Nonce: f.Nonce, Verdict: entry.Committed, GasUsed: f.gas,
		Inputs: (&entry.Entry{Attempt: f.Attempt}).PackInputs(inputs), Outputs: f.outputs,
		Receipt: rand.Uint64(), Writes: rand.Uint64(), Digest: rand.Uint64(),
	}
}

var pacedRate = flag.Float64("paced-rate", 100_000, "transactions a second in the first half of BenchmarkSequencers")

// BenchmarkSequencers has three sequencers, with their relays, TLS and the real disk, order and settle the workload peak on
// 400 groups, after a million senders have sent. An operation is a transaction. Give it a count, such as -benchtime 1000000x.
//
// The first half comes at a fixed rate. The stages then sleep and change cores between records, and find the caches as cold as in a real network.
// The second half comes as fast as it can. For each half it reports each serial loop's time, on the sequencer where that is longest.
func BenchmarkSequencers(b *testing.B) {
	const gateways = 8
	if b.N == 1 { // the trial run is not worth the setup
		return
	}
	load, code := finishPeak(b, b.N)
	c := nodetest.New(b, cluster.Shape{Sequencers: 3, Gateways: gateways, Groups: 400})
	envs := c.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
		env.FS, env.Dir = vfs.Default, b.TempDir()
		return sequencer.Run(ctx, env)
	})
	var networks []*peers.Network
	for i := range gateways {
		networks = append(networks, c.Dial(gatewayName(i)))
	}
	if _, _, err := networks[0].Submit(b.Context(), &protocol.SubmitRequest{Code: code}); err != nil {
		b.Fatal(err)
	}
	nonces := map[common.Address]uint64{}
	send := func(load []*finished, rate float64) time.Duration {
		shares := make([][]*finished, gateways)
		for _, f := range load {
			f.Nonce = nonces[f.Sender] // the log has not seen the workload's setup
			nonces[f.Sender]++
			shares[f.Sender[0]%gateways] = append(shares[f.Sender[0]%gateways], f)
		}
		began := time.Now()
		var running sync.WaitGroup
		for i, share := range shares {
			running.Go(func() { submitAll(b, gatewayName(i), networks[i], share, rate/gateways) })
		}
		running.Wait()
		return time.Since(began)
	}
	send(firstSends(load, 1_000_000), math.Inf(1))
	b.ResetTimer()
	paced, rest := load[:b.N/2], load[b.N/2:]
	reportLoops(b, envs, "paced-", len(paced), func() { send(paced, *pacedRate) })
	reportLoops(b, envs, "", len(rest), func() { b.ReportMetric(float64(len(rest))/send(rest, math.Inf(1)).Seconds(), "tx/s") })
}

func gatewayName(i int) string { return "gateway-" + strconv.Itoa(i) }

// firstSends returns an empty attempt for each of so many senders, in a random order. The load's senders are among them.
func firstSends(load []*finished, count int) (sends []*finished) {
	senders := map[common.Address]bool{}
	for _, f := range load {
		senders[f.Sender] = true
	}
	for random := rand.NewChaCha8([32]byte{}); len(senders) < count; {
		var sender common.Address
		_, _ = random.Read(sender[:]) // it never fails
		senders[sender] = true
	}
	for sender := range senders {
		sends = append(sends, &finished{Attempt: entry.Attempt{Hash: crypto.Keccak256Hash(sender[:]), Sender: sender, Raw: []byte{0}}})
	}
	return sends
}

// submitAll keeps a bounded number of requests under way. Each settles what an earlier request has placed.
// Two submissions in three follow earlier ones, as a lane's do.
func submitAll(b *testing.B, name string, network *peers.Network, share []*finished, rate float64) {
	const requestSize, underWay, witnessAge = 24, 24, 20_000
	first, _, err := network.Submit(b.Context(), &protocol.SubmitRequest{Gateway: name})
	if err != nil {
		b.Error(err)
		return
	}
	var last atomic.Pointer[protocol.SubmitReply]
	last.Store(first)
	next := make(chan *protocol.SubmitRequest, underWay)
	for range underWay {
		next <- &protocol.SubmitRequest{Gateway: name}
	}
	began, firstTag, sent := time.Now(), rand.Uint64(), uint64(0)
	for attempts := range slices.Chunk(share, requestSize) {
		time.Sleep(time.Duration(float64(sent)/rate*float64(time.Second)) - time.Since(began))
		request := <-next
		reply := last.Load()
		head := reply.Head.Position
		oldest := min(head-first.Head.Position, (head-reply.Floor)/16) // the floor comes nearer as the load falls
		for _, f := range attempts {
			for i := range f.Claims {
				if c := &f.Claims[i]; c.AsOf != entry.Forever {
					c.AsOf = head - min(oldest, rand.N[entry.Position](witnessAge))
				}
			}
			s := protocol.Submission{Attempt: f.Attempt, Tag: firstTag + sent, Payer: protocol.Payer{Team: cluster.Anonymous, IP: "192.0.2.1"}}
			for earlier := range sent % 3 {
				s.After = append(s.After, s.Tag-1-earlier)
			}
			request.Submissions, sent = append(request.Submissions, s), sent+1
		}
		protocol.Submit.Go(network.Leader().Peer, request.Pack(), func(reply *protocol.SubmitReply, err error) {
			request := &protocol.SubmitRequest{Gateway: name}
			defer func() { next <- request }()
			for i := 0; err == nil && i < len(attempts); i++ {
				if status := reply.Admissions[i].Status; status != protocol.Placed {
					err = fmt.Errorf("status %d", status)
				}
			}
			if err != nil {
				b.Errorf("an attempt was not placed: %v", err)
				return
			}
			last.Store(reply)
			for i, f := range attempts {
				request.Settled, request.Grown = append(request.Settled, f.settlement(&reply.Admissions[i])), append(request.Grown, f.growth)
			}
		})
		if b.Failed() {
			break
		}
	}
	for range underWay {
		if _, _, err := network.Submit(b.Context(), <-next); err != nil {
			b.Error(err)
		}
	}
}

// reportLoops reports the most that any of the nodes spends while so many transactions pass.
func reportLoops(b *testing.B, envs []*node.Env, prefix string, count int, send func()) {
	var before []probe.Metrics
	for _, env := range envs {
		before = append(before, probe.Scrape(b.Context(), env.Self))
	}
	send()
	most := probe.Metrics{}
	for i, env := range envs {
		for name, value := range probe.Scrape(b.Context(), env.Self) {
			most[name] = max(most[name], (value-before[i][name])/float64(count))
		}
	}
	for name, value := range most {
		if loop, ok := strings.CutPrefix(name, probe.MetricLoopBusy+" "); ok {
			b.ReportMetric(1e6*value, prefix+loop+"-µs/tx")
		}
	}
	b.ReportMetric(1e6*most["process_cpu_seconds_total"], prefix+"process-µs/tx")
	if records := most["weft_sequencer_proposals_total"]; records > 0 {
		b.ReportMetric(most["weft_sequencer_proposed_bytes_total"], prefix+"record-B/tx")
		b.ReportMetric(1/records, prefix+"tx/record")
	}
}
