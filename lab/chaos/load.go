package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/checker"
	"weft.dev/weft/lab/workload"
)

const (
	// patience is how long a healthy network may take over the setup, or over all that is left after the faults.
	patience    = time.Minute
	maxInFlight = 50_000
	valuesRead  = 300 // of the final state
)

// Workloads are those that seeds take in turn.
var Workloads = []string{"steady", "hot-pool", "dynamic"}

// attacks are on top of the workload, by the seed's last digit.
var attacks = map[uint64]workload.Attack{
	3: {Kind: "scatter", Rate: 5, At: time.Second, For: 3 * time.Second},
	6: {Kind: "burn", Rate: 2, At: time.Second, For: 3 * time.Second},
	9: {Kind: "overload", Rate: 1000, At: time.Second, For: time.Second},
}

// A Load says what clients do: a workload, with a fixed share of harder calls beside it.
type Load struct {
	Seed     uint64
	Workload string // by default, the seed's turn of Workloads
	Rate     float64
	// Retention is the network's, if it is shorter than the run.
	Retention time.Duration
	// Hostile adds a client that goes to every limit and beyond. The network must have the default limits.
	Hostile bool
}

// A load is the clients of one run.
type load struct {
	*client
	record     checker.Record
	plan       *workload.Plan
	signer     types.Signer
	knots      []common.Address // by group
	firstBlock hexutil.Uint64
	attacker   *attacker // nil unless the load is hostile

	accounts atomic.Uint64 // made so far, for probes
	inFlight atomic.Int64
	// Those who insist go on until ctx ends; the others stop with active.
	ctx, active context.Context
	stop        context.CancelFunc
	clients     sync.WaitGroup
}

// newLoad connects, and deploys the contracts. The caller closes the load.
func newLoad(ctx context.Context, config Load, urls []string) (*load, error) {
	if config.Workload == "" {
		config.Workload = Workloads[config.Seed%uint64(len(Workloads))]
	}
	plan, err := workload.NewPlan(workload.Config{
		Workload: config.Workload, Seed: config.Seed, Rate: config.Rate, Duration: 24 * time.Hour,
		Senders: max(int(10*config.Rate), 100), Contracts: 100, Attack: attacks[config.Seed%10],
	})
	if err != nil {
		return nil, err
	}
	c, err := dial(ctx, urls)
	if err != nil {
		return nil, err
	}
	l := &load{client: c, plan: plan, record: checker.Record{Retention: config.Retention}}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err = l.setUp(ctx); err == nil && config.Hostile {
		l.attacker, err = newAttacker(ctx, l, urls)
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("setup: %w", err)
	}
	return l, nil
}

func (l *load) setUp(ctx context.Context) error {
	var chainID, used hexutil.Uint64
	var hosts []struct{ Group int }
	if err := errors.Join(
		l.CallContext(ctx, &chainID, "eth_chainId"),
		l.CallContext(ctx, &l.firstBlock, "eth_blockNumber"),
		l.CallContext(ctx, &used, "eth_getTransactionCount", l.plan.Treasury.Address, "latest"),
		l.CallContext(ctx, &hosts, "weft_digests", hexutil.Uint64(0)),
	); err != nil {
		return err
	}
	if used > 0 {
		return fmt.Errorf("this network has run seed %d already", l.plan.Seed)
	}
	for _, host := range hosts {
		l.record.Groups = max(l.record.Groups, host.Group+1)
	}
	l.record.ChainID, l.signer = uint64(chainID), types.NewEIP155Signer(new(big.Int).SetUint64(uint64(chainID)))
	if err := l.fund(ctx); err != nil {
		return err
	}
	l.calls, l.sent = nil, map[common.Hash]status{} // the record begins here
	for _, stage := range append(l.plan.Setup, l.deployKnots()) {
		var sends errgroup.Group
		for _, tx := range stage {
			sends.Go(func() error {
				if l.insist(ctx, l.any(), l.sign(&tx)) == 0 {
					return errors.New("a transaction got no receipt")
				}
				return nil
			})
		}
		if err := sends.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// fund pays the treasury from a dev account, whose nonce another load may take first.
func (l *load) fund(ctx context.Context) error {
	key := cluster.DevKeys()[l.plan.Seed%10]
	funder := &workload.Account{Address: crypto.PubkeyToAddress(key.PublicKey), Key: [32]byte(crypto.FromECDSA(key))}
	for {
		var balance hexutil.Big
		var nonce hexutil.Uint64
		if err := errors.Join(
			l.CallContext(ctx, &balance, "eth_getBalance", l.plan.Treasury.Address, "latest"),
			l.CallContext(ctx, &nonce, "eth_getTransactionCount", funder.Address, "latest"),
		); err != nil {
			return fmt.Errorf("funding from %v: %w", funder.Address, err)
		}
		if balance.ToInt().Sign() > 0 {
			l.record.Funded = types.GenesisAlloc{l.plan.Treasury.Address: {Balance: balance.ToInt()}}
			return nil
		}
		value := new(big.Int).Add(l.plan.Funding, big.NewInt(params.Ether))
		l.insist(ctx, l.any(), l.sign(&workload.Tx{From: funder, Nonce: uint64(nonce), To: &l.plan.Treasury.Address, Value: value, Gas: params.TxGas}))
	}
}

func (l *load) sign(tx *workload.Tx) []byte { return tx.Sign(l.signer, new(big.Int)) }

// run has clients at work for as long as faults takes. Then it demands that all of
// them finish, and asks about everything once more. If that fails, there is a record too.
func (l *load) run(ctx context.Context, faults func() []checker.Fault) (*checker.Record, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.ctx = ctx
	l.active, l.stop = context.WithCancel(ctx)
	l.clients.Go(l.offer)
	l.startProbes()
	l.startReaders()

	var abused error
	if l.attacker == nil {
		l.record.Faults = faults()
	} else {
		l.attacker.start()
		l.record.Faults = faults()
		abused = l.attacker.finish()
	}
	l.stop()
	if ctx.Err() != nil {
		l.clients.Wait()
		l.record.Calls = l.calls
		return &l.record, ctx.Err()
	}
	limit := newTimeLimit(patience, cancel)
	defer limit.timer.Stop()
	l.clients.Go(l.proveProgress)
	l.clients.Wait()
	err := errors.New("the network made no progress after it had healed")
	if ctx.Err() == nil {
		err = l.sweep(ctx, limit)
	}
	l.record.Calls = l.calls
	return &l.record, errors.Join(abused, err)
}

// spawn starts one more client, unless too many are waiting already.
func (l *load) spawn(f func()) {
	for l.inFlight.Load() >= maxInFlight && wait.For(l.ctx, askAgain) {
	}
	l.inFlight.Add(1)
	l.clients.Go(func() { defer l.inFlight.Add(-1); f() })
}

// every calls f at random times, at a rate, with a source of its own from the seed.
func (l *load) every(series uint64, rate float64, f func(*rand.Rand)) {
	l.clients.Go(func() {
		r := rand.New(rand.NewPCG(l.plan.Seed, series))
		for wait.For(l.active, time.Duration(r.ExpFloat64()/rate*float64(time.Second))) {
			own := rand.New(rand.NewPCG(r.Uint64(), 0))
			l.spawn(func() { f(own) })
		}
	})
}

// offer sends the workload. Some transactions go to every gateway at once, and some again after their receipt.
func (l *load) offer() {
	start, stream := time.Now(), l.plan.Stream()
	for d := stream.Next(); d != nil && wait.For(l.active, d.At-time.Since(start)); d = stream.Next() {
		l.spawn(func() {
			raw := l.sign(&d.Tx)
			for gateway := 0; d.Index%10 == 0 && gateway < len(l.gateways); gateway++ {
				l.clients.Go(func() { l.send(l.ctx, gateway, raw, sendWait) })
			}
			if l.insist(l.ctx, l.any(), raw) > 0 && d.Index%10 == 1 && wait.For(l.active, rand.N(2*time.Second)) {
				l.send(l.ctx, l.any(), raw, sendWait)
			}
		})
	}
}

// proveProgress has each gateway run something new in every group.
func (l *load) proveProgress() {
	// A client that will not insist may have been about to send.
	wait.For(l.ctx, askAgain)
	l.record.Healed = checker.Now()
	for gateway := range l.gateways {
		for _, k := range l.knots {
			l.clients.Go(func() { l.insist(l.ctx, gateway, l.sign(l.stir(k))) })
		}
	}
}

// A timeLimit bounds the network's time. Replaying the record asks the network nothing, and can take as long again.
type timeLimit struct {
	timer *time.Timer
	end   time.Time
}

func newTimeLimit(d time.Duration, expired func()) *timeLimit {
	return &timeLimit{timer: time.AfterFunc(d, expired), end: time.Now().Add(d)}
}

// pause keeps the time that is left until resume is called.
func (t *timeLimit) pause() (resume func()) {
	left, running := time.Until(t.end), t.timer.Stop()
	return func() {
		if running {
			t.end = time.Now().Add(left)
			t.timer.Reset(left)
		}
	}
}

// sweep asks for every receipt, block and log, for the replicas' digests, and for some of the state.
func (l *load) sweep(ctx context.Context, limit *timeLimit) error {
	if err := l.fetchReceipts(ctx, l.hashes(confirmed)); err != nil {
		return err
	}
	for end := time.Now().Add(patience / 4); len(l.hashes(saved)) > 0 && time.Now().Before(end); wait.For(ctx, askAgain) {
		if err := l.fetchReceipts(ctx, l.hashes(saved)); err != nil {
			return err
		}
	}
	// What has no receipt after this position is not before it.
	var block, position hexutil.Uint64
	if err := errors.Join(l.CallContext(ctx, &position, "weft_position"), l.fetchReceipts(ctx, l.hashes(unknown, saved)), l.CallContext(ctx, &block, "eth_blockNumber")); err != nil {
		return err
	}
	if err := errors.Join(l.fetchBlocks(ctx, uint64(block)), l.fetchDigests(ctx, position)); err != nil {
		return err
	}
	l.record.Calls = l.calls
	resume := limit.pause()
	report, err := checker.Check(&l.record)
	resume()
	if err != nil {
		return err
	}
	// Only the calls matter here: they are judged with the rest of the record.
	_, _, err = report.Oracle.CheckState(ctx, l, verify.StateCheck{At: verify.AtPosition(report.Through), Limit: valuesRead}, new(verify.Mismatches))
	return err
}

func (l *load) fetchReceipts(ctx context.Context, hashes []common.Hash) error {
	var asks errgroup.Group
	asks.SetLimit(64)
	for _, hash := range hashes {
		asks.Go(func() error {
			for {
				call := l.read(ctx, "eth_getTransactionReceipt", hash)
				if call.Found() {
					l.learn(hash, confirmed)
				}
				if call.Error == "" || call.Pruned() {
					return nil
				}
				if !wait.For(ctx, askAgain) {
					return fmt.Errorf("%v: %s", call, call.Error)
				}
			}
		})
	}
	return asks.Wait()
}

// fetchDigests asks until every host has given one.
func (l *load) fetchDigests(ctx context.Context, position hexutil.Uint64) error {
	for {
		_, silent, err := verify.CheckDigests(ctx, l, uint64(position), new(verify.Mismatches))
		if err != nil || len(silent) == 0 {
			return err
		}
		if !wait.For(ctx, askAgain) {
			return fmt.Errorf("a host never caught up: %s", silent[0])
		}
	}
}
