package dryrun

import (
	"context"
	"errors"
	"slices"
	"time"

	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/network"
	"weft.dev/weft/internal/protocol"
)

var errFailed = errors.New("the dry run failed")

// PredictRun predicts one sender's next transactions, on top of its earlier ones.
func (r *Runner) PredictRun(ctx context.Context, run []*Prediction, after map[entry.Key]entry.Position, since entry.Position, budget time.Duration) error {
	view := r.Recent(after).Since(since)
	err := view.Predict(ctx, run, budget)
	// A revert may come of reading one pool at two positions. Asking again is cheaper than a void.
	if err == nil && slices.ContainsFunc(run, func(p *Prediction) bool { return p.Claims != nil && p.Result.Err != nil && view.Torn(p.Result) }) {
		for i, p := range run {
			run[i] = &Prediction{Message: p.Message, Envs: p.Envs, Also: p.Also}
		}
		err = r.Recent(after).Since(since).Strict().Predict(ctx, run, budget)
	}
	return err
}

// PredictAtHost is PredictRun at a host of the called contract's group. Results hold only whether they failed.
// If no host there answers soon, the run is predicted here: it may need only that contract's code.
func (r *Runner) PredictAtHost(ctx context.Context, txs []*evm.Tx, run []*Prediction, after map[entry.Key]entry.Position, since entry.Position, budget time.Duration) error {
	h, called := r.source.(*Hosts), txs[0].From
	if txs[0].To != nil {
		called = *txs[0].To
	}
	g := h.network.Placement().GroupOf(called)
	if h.Down(g) != nil {
		return r.PredictRun(ctx, run, after, since, budget)
	}
	request := &protocol.PredictRequest{Since: since, Finished: entry.Position(r.tracker.finished.Load()), Budget: budget}
	for i, p := range run {
		q := protocol.Question{Transaction: protocol.Transaction{Hash: txs[i].Hash, Sender: txs[i].From, Raw: txs[i].Raw}, Also: p.Also}
		for _, env := range p.Envs {
			q.Blocks = append(q.Blocks, protocol.Moment{Number: env.Block, Time: env.Time})
		}
		request.Questions = append(request.Questions, q)
	}
	for k, p := range after {
		request.After = append(request.After, protocol.Want{Key: k, After: p})
	}
	soon, cancel := context.WithTimeout(ctx, snapshotLife)
	defer cancel()
	reply, err := network.Ask(soon, h.network.Hosts(g), protocol.Predict, request, 4*network.Patience)
	if err != nil || reply.Blocked || len(reply.Forecasts) > len(run) {
		return r.PredictRun(ctx, run, after, since, budget) // which also finds out who is down
	}
	for i, f := range reply.Forecasts {
		p := run[i]
		p.Claims, p.Cost, p.Result = f.Claims, f.Cost, &evm.Result{}
		if f.Unfunded {
			p.Result.Err = evm.ErrInsufficientFunds
		} else if f.Failed {
			p.Result.Err = errFailed
		}
		// The gateway still runs exact entries itself.
		for j := range f.Claims {
			if c := &f.Claims[j]; c.Kind == entry.Code && c.Value != (entry.Witness{}).Value {
				_, _ = r.Code(soon, c.Address, c.Value) // without it, the hosts are awaited
			}
		}
	}
	return nil
}

// Answer is the host's half of PredictAtHost.
func (r *Runner) Answer(ctx context.Context, request *protocol.PredictRequest) (*protocol.PredictReply, error) {
	r.Finished(request.Finished)
	run := make([]*Prediction, len(request.Questions))
	for i, q := range request.Questions {
		tx, err := evm.Decode(q.Transaction.Raw, q.Transaction.Sender)
		if err != nil {
			return nil, err
		}
		run[i] = &Prediction{Message: &tx.Message, Also: q.Also}
		for _, b := range q.Blocks {
			run[i].Envs = append(run[i].Envs, evm.Env{Block: b.Number, Time: b.Time})
		}
	}
	var after map[entry.Key]entry.Position
	if len(request.After) > 0 {
		after = make(map[entry.Key]entry.Position, len(request.After))
	}
	for _, w := range request.After {
		after[w.Key] = w.After
	}
	if err := r.PredictRun(ctx, run, after, request.Since, request.Budget); err != nil {
		return nil, err
	}
	reply := &protocol.PredictReply{}
	for _, p := range run {
		if p.Claims == nil {
			reply.Blocked = p.Blocked != nil
			break
		}
		reply.Forecasts = append(reply.Forecasts, protocol.Forecast{
			Claims: p.Claims, Cost: p.Cost, Failed: p.Result.Err != nil, Unfunded: errors.Is(p.Result.Err, evm.ErrInsufficientFunds),
		})
	}
	return reply, nil
}

// A Local gives a host's own witnesses.
type Local func(context.Context, *protocol.WitnessRequest) (*protocol.WitnessReply, error)

// AtHost returns a runner that reads its own group's keys in this process.
func AtHost(n *network.Network, chainID uint64, own entry.Group, local Local) *Runner {
	r := New(n, chainID)
	h := r.source.(*Hosts)
	h.own, h.local = own, local
	return r
}
