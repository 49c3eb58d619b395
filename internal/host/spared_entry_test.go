package host_test

import (
	"context"
	"io"
	"math/big"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/order"
)

// Every settlement in this log is right, and so is every result of the host. So the host must not
// count a difference: that pages the operator (WeftSettlementDiffers).
//
// Three transactions add one to a counter of group 0, and the third also to one of group 1. The relay
// prunes while group 1 has not synced the third, so it spares that and the second, from which its input
// comes. In its copy of the second, it replaces the claim's writer by the third's witness. Then a host
// of group 0 that is behind its replicas, and gets no help from them, runs the three from the log.
func TestASparedEntryRaisesNoAlarm(t *testing.T) {
	if clocktest.Run(t, TestASparedEntryRaisesNoAlarm) {
		return
	}
	t.Run("control: both groups had synced all", func(t *testing.T) { replaySpared(t, 3) })
	t.Run("group 1 had not", func(t *testing.T) { replaySpared(t, 2) })
}

func replaySpared(t *testing.T, durableOfGroup1 entry.Position) {
	const late = "host-0-0"
	l := newSparingLog(t)
	a, b := l.counters[0], l.counters[1]

	l.startRelay()
	l.idle(15)       // the first era is empty, so the log reaches back to the genesis even when that is pruned
	l.call(0, a)     // position 1
	l.restartRelay() // as under load: what a late host needs first has left the relay's memory
	l.call(0, a)     // position 2: its witness is from before 1, which is stamped as its writer
	l.call(1, b, a)  // position 3: its witness is from after 1, and its writer is 2

	// What the other hosts say of their disks.
	for g, durable := range []entry.Position{3, durableOfGroup1} {
		_, err := askNode(l, l.relayName, protocol.Follow, &protocol.FollowRequest{Group: entry.Group(g), After: 3, Need: 3, Durable: durable})
		mustSucceed(t, err)
	}
	l.idle(102) // the first era is now older than the retention, and the second is not
	awaitThat(t, "the first era is pruned", func() bool {
		_, err := askNode(l, l.relayName, protocol.Block, &protocol.BlockRequest{Number: 1})
		return rpc.CodeOf(err) == rpc.Pruned
	})

	l.Start(late, host.Run)
	read, err := askNode(l, late, protocol.Read, &protocol.ReadRequest{At: 3, Keys: []entry.Key{{Address: a}}})
	mustSucceed(t, err)
	if got := read.Values[0].Big(); got.Int64() != 3 {
		t.Fatalf("the host's counter is %v, want 3", got)
	}
	for p, want := range l.outcomes {
		got, err := askNode(l, late, protocol.Await, &protocol.AwaitRequest{Position: p})
		mustSucceed(t, err)
		if got.Digest != want.Digest {
			t.Fatalf("the host has another outcome at position %d", p)
		}
	}
	// A host may skip what it can't compare, so the wait ends either way.
	for begun := time.Now(); l.metric(late, "weft_host_settlements_compared_total") < 3 && time.Since(begun) < 6*time.Second; {
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond)
	t.Logf("the host's state and outcomes are right, and it compared %v settlements", l.metric(late, "weft_host_settlements_compared_total"))
	if n := l.metric(late, "weft_host_settlements_differing_total"); n != 0 {
		t.Errorf("weft_host_settlements_differing_total is %v, though every settlement and every result is right", n)
	}
}

// callingCounter adds one to slot 0, and then calls the address in its input, if any.
var callingCounter = common.FromHex("5f546001015f5536600c57005b5f5f5f5f5f5f355af100")

// A sparingLog is made by the sequencers' real rules, a block to a batch, and is fed to a real relay.
type sparingLog struct {
	*nodetest.Cluster
	t         *testing.T
	client    *peers.Network
	counters  []common.Address // by group
	relayName string
	relay     *relay.Relay
	machine   *order.Machine
	wallMs    int64
	states    []counterState // by position
	outcomes  map[entry.Position]*entry.Outcome
}

type counterState map[entry.Key]common.Hash

func (s counterState) Get(k entry.Key) (common.Hash, bool)             { return s[k], true }
func (s counterState) Code(common.Address, common.Hash) ([]byte, bool) { return callingCounter, true }

func newSparingLog(t *testing.T) *sparingLog { return newSparingLogWith(t, 0) }

func newSparingLogWith(t *testing.T, historyNodes int) *sparingLog {
	c := nodetest.New(t, cluster.Shape{Gateways: 1, Groups: 2, Replicas: 3, History: historyNodes})
	c.File.RetentionSeconds = 10
	c.File.AbsentHostMiB = new(uint32) // the tests play the hosts, which would all count as absent
	l := &sparingLog{
		Cluster: c, t: t, client: c.Dial(certs.Operator), relayName: c.File.WithRole(cluster.Sequencer)[0].Name,
		wallMs: 1.7e12, states: []counterState{{}}, outcomes: map[entry.Position]*entry.Outcome{},
	}
	for n := byte(0); len(l.counters) < 2; n++ {
		if address := (common.Address{0xc0, n}); int(placement.ByHash(address, 2)) == len(l.counters) {
			l.counters = append(l.counters, address)
			c.File.Genesis[address] = cluster.Account{Code: callingCounter, Nonce: 1}
		}
	}
	for g := range entry.Group(2) {
		for _, change := range c.File.GenesisOutcome(g).Changes {
			l.states[0][change.Key] = change.After
		}
	}
	l.machine = order.New(c.File)
	return l
}

func (l *sparingLog) startRelay() {
	started := make(chan *relay.Relay, 1)
	l.Start(l.relayName, func(ctx context.Context, env *node.Env) error {
		embedded, err := relay.Embed(ctx, env)
		if started <- embedded; err != nil {
			return err
		}
		return embedded.Wait()
	})
	l.relay = <-started
}

func (l *sparingLog) restartRelay() {
	l.Stop(l.relayName)
	l.startRelay()
}

func (l *sparingLog) apply(request *protocol.SubmitRequest) *entry.Batch {
	request.Gateway = "gateway-0"
	l.wallMs += entry.BlockInterval.Milliseconds()
	batch, _ := l.machine.Apply(&protocol.Proposal{WallMs: l.wallMs, Requests: []*protocol.SubmitRequest{request}})
	l.relay.Append(batch.Pack())
	return batch
}

func (l *sparingLog) idle(blocks int) {
	for range blocks {
		l.apply(&protocol.SubmitRequest{})
	}
}

// call does a gateway's part for a new sender: it predicts a call on the witnesses of a position, has it
// ordered, runs it on its true inputs and settles it.
func (l *sparingLog) call(witnessesAt entry.Position, to common.Address, callee ...common.Address) {
	var data []byte
	if len(callee) > 0 {
		data = common.LeftPadBytes(callee[0][:], 32)
	}
	key, err := crypto.ToECDSA(common.BigToHash(big.NewInt(int64(0x5eed + len(l.states)))).Bytes())
	mustSucceed(l.t, err)
	sender := crypto.PubkeyToAddress(key.PublicKey)
	signed := types.MustSignNewTx(key, types.LatestSignerForChainID(new(big.Int).SetUint64(l.File.ChainID)), &types.LegacyTx{To: &to, Gas: 200_000, Data: data})
	raw, _ := signed.MarshalBinary()
	tx, err := evm.Decode(raw, sender)
	mustSucceed(l.t, err)

	head := l.machine.Head()
	predicted := evm.NewMachine(l.File.ChainID).Run(evm.EnvOf(&entry.Place{Block: head.Block, Time: head.Time, Ancestry: head.Ancestry, Rules: head.Rules}), &tx.Message, l.states[witnessesAt])
	attempt := entry.Attempt{Hash: signed.Hash(), Sender: sender, Raw: raw}
	for _, access := range predicted.Accesses {
		attempt.Claims = append(attempt.Claims, entry.Claim{Key: access.Key, Write: access.After != access.Before, Witness: entry.Witness{Value: access.Before, AsOf: witnessesAt}})
	}
	batch := l.apply(&protocol.SubmitRequest{Code: [][]byte{callingCounter}, Submissions: []protocol.Submission{{Attempt: attempt}}})
	if len(batch.Entries) != 1 {
		l.t.Fatal("the attempt was not placed")
	}

	work, state := &entry.Work{Entry: batch.Entries[0]}, counterState{}
	for k, value := range l.states[len(l.states)-1] {
		state[k] = value
	}
	for _, claim := range work.Entry.Claims {
		work.Inputs = append(work.Inputs, state[claim.Key])
	}
	outcome := execute.New(l.File.ChainID).Run(work, &tx.Message, func(common.Hash) ([]byte, bool) { return callingCounter, true })
	if outcome.Verdict != entry.Committed {
		l.t.Fatalf("the verdict is %d", outcome.Verdict)
	}
	for _, change := range outcome.Changes {
		state[change.Key] = change.After
	}
	l.states, l.outcomes[outcome.Position] = append(l.states, state), outcome
	l.apply(&protocol.SubmitRequest{Settled: []entry.Settlement{outcome.Settlement(sender, 0)}})
}

func (l *sparingLog) metric(name, metric string) float64 {
	response, err := http.Get("http://" + l.client.Member(name).Ops + "/metrics")
	mustSucceed(l.t, err)
	defer response.Body.Close()
	page, _ := io.ReadAll(response.Body)
	_, line, _ := strings.Cut(string(page), "\n"+metric+" ")
	line, _, _ = strings.Cut(line, "\n")
	value, err := strconv.ParseFloat(line, 64)
	mustSucceed(l.t, err)
	return value
}

func askNode[Request, Reply any](l *sparingLog, name string, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(l.t.Context(), 30*time.Second)
	defer cancel()
	return peers.Ask(ctx, []*peers.Member{l.client.Member(name)}, method, request, time.Second)
}

func awaitThat(t *testing.T, what string, so func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !so(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
