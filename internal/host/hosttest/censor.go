package hosttest

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
)

// A Censor stands between one host and its relay. At first it passes everything on.
type Censor struct {
	Settlements atomic.Bool // withhold them all, but for the late look-ups
	Entries     atomic.Bool // refuse the look-ups that recomputation needs
	// The log seems to begin after this position.
	PrunedThrough entry.Position
	delay         atomic.Int64
	coldSince     atomic.Pointer[time.Time]
	// Alter, unless it is nil, may change each entry on its way.
	Alter func(*entry.Entry)
	// KeepsSums has that happen after the relay has summed the records. Otherwise it stands for a relay whose own copy is bad.
	KeepsSums bool
	// ThirdRelease has looked-up entries and their settlements seem to be from before two runs had to agree.
	ThirdRelease bool
	// ToldFull is set once the host has called its group full, which is not passed on.
	ToldFull atomic.Bool
}

// WithoutEntries returns one with Entries set. Its host can't compare its store with the log.
func WithoutEntries() *Censor {
	c := new(Censor)
	c.Entries.Store(true)
	return c
}

// WarmUpSlowly sets Settlements and Entries for 4 s: now, and whenever the host begins to follow the log.
func (c *Censor) WarmUpSlowly() { c.coldSince.Store(new(time.Now())) }

// Delay has each page and each probe take so much longer.
func (c *Censor) Delay(d time.Duration) { c.delay.Store(int64(d)) }

// Censor restarts a host behind one, and waits until it follows the log.
func (r *Rig) Censor(name string) *Censor { return r.StartBehind(name, new(Censor)) }

// StartBehind is Censor with one that is at work from the start.
func (r *Rig) StartBehind(name string, c *Censor) *Censor {
	r.t.Helper()
	server := r.LaunchBehind(name, c)
	r.Until(name+" follows the log through its censor", func() bool { return server.Connections() > 0 && r.envs[name].NotReady() == "" })
	return c
}

// LaunchBehind is StartBehind without the wait. It returns the censor's server.
func (r *Rig) LaunchBehind(name string, c *Censor) *rpc.Server {
	r.t.Helper()
	server, relay := new(rpc.Server), r.Operator.Relays()[0]
	protocol.Follow.Handle(server, func(ctx context.Context, request *protocol.FollowRequest) (*protocol.FollowReply, error) {
		if c.coldSince.Load() != nil {
			if request.Need == request.After {
				c.WarmUpSlowly()
			}
			c.Settlements.Store(time.Since(*c.coldSince.Load()) < 4*time.Second)
			c.Entries.Store(c.Settlements.Load())
		}
		time.Sleep(time.Duration(c.delay.Load()))
		if request.After < c.PrunedThrough {
			return nil, rpc.Errorf(rpc.Pruned, "not today")
		}
		if c.Settlements.Load() {
			request.Unsettled = nil
		}
		reply, err := protocol.Follow.Call(ctx, relay.Peer, request)
		for i := 0; err == nil && c.Alter != nil && i < len(reply.Entries); i++ {
			if c.Alter(reply.Entries[i]); !c.KeepsSums {
				reply.Records = nil
			}
		}
		if err == nil && c.Settlements.Load() {
			reply.Settled = nil
		}
		return reply, err
	})
	protocol.Entries.Handle(server, func(ctx context.Context, request *protocol.EntriesRequest) (*protocol.EntriesReply, error) {
		if c.Entries.Load() {
			return nil, rpc.Errorf(rpc.NotReady, "not today")
		}
		reply, err := protocol.Entries.Call(ctx, relay.Peer, request)
		if err == nil && c.ThirdRelease {
			for _, e := range reply.Entries {
				e.Rules = compat.Version(compat.PackedLog) - 1
			}
			for i := range reply.Settled {
				reply.Settled[i].Second, reply.Settled[i].Digest = 0, 0
			}
		}
		if err == nil && c.Settlements.Load() {
			reply.Settled = nil
		}
		return reply, err
	})
	protocol.Settlements.Handle(server, func(ctx context.Context, request *protocol.SettlementsRequest) (*protocol.SettlementsReply, error) {
		return protocol.Settlements.Call(ctx, relay.Peer, request)
	})
	asHost := r.Dial(name).Member(relay.Name).Peer
	protocol.Lateness.Handle(server, func(ctx context.Context, request *protocol.None) (*protocol.LatenessReply, error) {
		time.Sleep(time.Duration(c.delay.Load()))
		return protocol.Lateness.Call(ctx, asHost, request)
	})
	protocol.Object.Handle(server, func(ctx context.Context, request *protocol.Objection) (*protocol.None, error) {
		return protocol.Object.Call(ctx, asHost, request)
	})
	protocol.CompareBatch.Handle(server, func(ctx context.Context, request *protocol.Proof) (*protocol.CompareBatchReply, error) {
		return protocol.CompareBatch.Call(ctx, relay.Peer, request)
	})
	protocol.Latest.Handle(server, func(ctx context.Context, request *protocol.None) (*protocol.Head, error) {
		return protocol.Latest.Call(ctx, relay.Peer, request)
	})
	protocol.TellFull.Handle(server, func(context.Context, *protocol.None) (*protocol.None, error) {
		c.ToldFull.Store(true)
		return &protocol.None{}, nil
	})
	protocol.Code.Handle(server, func(ctx context.Context, request *protocol.CodeRequest) (*protocol.CodeReply, error) {
		return protocol.Code.Call(ctx, relay.Peer, request)
	})
	identity, err := certs.Load(certs.Beside(r.Path), relay.Name, relay.Role)
	if err != nil {
		r.t.Fatal(err)
	}
	listener := clocktest.Listen(r.t)
	go server.Serve(r.t.Context(), listener, identity)

	nodes := slices.Clone(r.File.Nodes)
	nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Name == relay.Name })].Addr = listener.Addr().String()
	r.Stop(name)
	r.startAs(name, func(ctx context.Context, env *node.Env) error {
		env.Network.SetNodes(nodes)
		return r.hostRole(name)(ctx, env)
	})
	return server
}

// RefuseReplays has history give hosts none of their results, as if it had dropped them.
func (r *Rig) RefuseReplays() {
	for _, n := range r.File.WithRole(cluster.History) {
		r.Ready(n.Name) // by then it has its own handler
		protocol.Replay.Handle(r.envs[n.Name].Server, func(context.Context, *protocol.ReplayRequest) (*protocol.OutcomesReply, error) {
			return nil, rpc.Errorf(rpc.Pruned, "not today")
		})
	}
}

// KeepApart restarts a group's hosts so that they never reach each other again. Each must then run every entry itself, however slow it is.
func (r *Rig) KeepApart(g entry.Group) {
	r.t.Helper()
	r.apart[g] = true
	for _, m := range r.Operator.Hosts(g) {
		r.Stop(m.Name)
		r.StartHost(m.Name)
		r.Ready(m.Name)
	}
}

// CutOff ends for good a host's calls to a group.
func (r *Rig) CutOff(name string, g entry.Group) { cutOff(r.envs[name], g) }

func cutOff(env *node.Env, g entry.Group) {
	for _, m := range env.Network.Hosts(g) {
		m.Peer.Close()
	}
}
