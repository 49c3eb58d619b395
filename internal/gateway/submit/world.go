package submit

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/brake"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/lane"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

// retryPause follows an upload of code that has failed. The sequencer will find it missing again.
const retryPause = 100 * time.Millisecond

// News for all gateways asks for replies only once in checkLinksEvery, which is enough to notice a dead connection.
const checkLinksEvery = 500 * time.Millisecond

// A dry run may take dryRunWithin, and all that wait for hosts may keep dryRunBytes.
// A slow one fetches as it goes only if it takes at most a third of that: see share.HoldSpare.
const (
	dryRunWithin = 30 * time.Second
	dryRunBytes  = 256 << 20
)

// world is the txpool.World of a gateway. Only its loop calls its methods.
type world struct {
	*remote.World
	ctx    context.Context
	env    *node.Env
	runner *dryrun.Runner
	memory *share.Pool // of all shards' dry runs
	cache  *cache.Cache
	lane   *lane.Lane
	idle   []*draft.Worker

	checksLinksAt time.Duration
}

func newWorld(ctx context.Context, env *node.Env, runner *dryrun.Runner, memory *share.Pool, c *cache.Cache) *world {
	return &world{World: remote.New(ctx, env, c.Codes), ctx: ctx, env: env, runner: runner, memory: memory, cache: c}
}

func (w *world) Work(tasks []*draft.Task, done func()) {
	if len(w.idle) == 0 {
		w.idle = append(w.idle, draft.NewWorker(w.env.Cluster.ChainID, w.cache))
	}
	worker := w.idle[len(w.idle)-1]
	w.idle = w.idle[:len(w.idle)-1]
	workers.Go(func() {
		for _, t := range tasks {
			began := loop.Now()
			worker.Do(t)
			t.Took = loop.Now() - began
		}
		w.Post(func() {
			w.idle = append(w.idle, worker)
			done()
		})
	})
}

func (w *world) Offer(lane string, request *protocol.OfferRequest, done func(error)) {
	answer := remote.Reply(w.World, func(_ *protocol.None, err error) { done(err) })
	w.Later(func() {
		switch m := w.env.Network.Member(lane); {
		case lane == w.env.Self.Name:
			answer(nil, w.lane.Offer(request))
		case m == nil:
			answer(nil, rpc.Errorf(rpc.Unreachable, "%s is not on the list of nodes", lane))
		default:
			protocol.Offer.Go(m.Peer, request, answer)
		}
	})
}

func (w *world) TellBacklog(gateway string, news *protocol.BacklogNews) {
	isCheck := gateway == "" && w.Clock.Now() >= w.checksLinksAt
	if isCheck {
		w.checksLinksAt = w.Clock.Now() + checkLinksEvery
	}
	w.Later(func() {
		for _, m := range w.env.Network.Others(w.env.Network.WithRole(cluster.Gateway)) {
			if isCheck || gateway == m.Name {
				protocol.TellBacklog.Go(m.Peer, news, func(*protocol.None, error) {})
			} else if gateway == "" {
				_ = protocol.TellBacklog.Send(m.Peer, news) // any news may be lost
			}
		}
	})
}

func (w *world) SendCode(missing []protocol.CodeRef, done func([][]byte)) {
	remote.Background(w.World, func() ([][]byte, error) {
		hashes, refs := make([]common.Hash, len(missing)), map[common.Hash]protocol.CodeRef{}
		for i, code := range missing {
			hashes[i], refs[code.Hash] = code.Hash, code
		}
		rest, err := w.env.Network.SendCode(w.ctx, hashes, func(hash common.Hash) ([]byte, error) { return w.CodeOf(refs[hash]) })
		if err != nil {
			time.Sleep(retryPause)
		}
		return rest, nil
	}, func(rest [][]byte, _ error) { done(rest) })
}

func (w *world) Nonces(senders []common.Address, confirmed bool, done func(*protocol.NoncesReply, error)) {
	method := protocol.PeekNonces
	if confirmed {
		method = protocol.Nonces
	}
	remote.AskLeader(w.World, method, &protocol.NoncesRequest{Senders: senders}, done)
}

func (w *world) Find(hash common.Hash, seq uint64, done func(*entry.Place, error)) {
	remote.Background(w.World, func() (*entry.Place, error) {
		return lastPlace(w.env.Network.Find(w.ctx, seq, hash))
	}, done)
}

func (w *world) FindRecent(hash common.Hash, seq uint64, done func(*entry.Place, error)) {
	remote.Background(w.World, func() (*entry.Place, error) {
		return lastPlace(w.env.Network.FindVia(seq, hash, func(old bool, ask peers.Lookup) (*protocol.EntriesReply, error) {
			if old {
				return new(protocol.EntriesReply), nil
			}
			return ask(w.ctx)
		}))
	}, done)
}

func lastPlace(attempts []*entry.Entry, err error) (*entry.Place, error) {
	if len(attempts) == 0 {
		return nil, err
	}
	return &attempts[len(attempts)-1].Place, nil
}

func (w *world) Replicas(group entry.Group) int { return len(w.env.Network.Hosts(group)) }

func (w *world) Progress(group entry.Group, replica int, done func(*protocol.ProgressReply, error)) {
	w.Later(func() {
		switch hosts, reply := w.env.Network.Hosts(group), remote.Reply(w.World, done); {
		case replica == brake.AnyReplica:
			peers.Go(w.ctx, hosts, protocol.Progress, new(protocol.None), peers.Patience, reply)
		case replica < len(hosts):
			protocol.Progress.Go(hosts[replica].Peer, new(protocol.None), reply)
		default:
			reply(nil, rpc.Errorf(rpc.NotReady, "group %d has lost a host", group))
		}
	})
}

func (w *world) DryRun(client string, tx *evm.Tx, done func(txpool.DryRun, error)) {
	remote.Background(w.World, func() (txpool.DryRun, error) {
		ctx, cancel := context.WithTimeout(share.WithMemory(identity.With(w.ctx, client), w.memory, client), dryRunWithin)
		defer cancel()
		head, err := w.env.Network.Latest(ctx)
		if err != nil {
			return txpool.DryRun{}, err
		}
		block := evm.Env{Block: head.Block, Time: head.Time, Ancestry: head.Ancestry}
		result, err := w.runner.At(head.Position).Do(ctx, block, func(machine *evm.Machine, env evm.Env, state evm.State) *evm.Result {
			result := predict.OnState(machine, env, tx, state)
			result.Output, result.Logs = nil, nil // they can be megabytes
			return result
		})
		return txpool.DryRun{Result: result, After: head.Position}, err
	}, done)
}
