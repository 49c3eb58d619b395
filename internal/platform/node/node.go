// Package node runs a role. It gives the role an Env, and does what all nodes do: it opens the ports, reports health and metrics,
// asks the operator, and remembers how far it has seen the log.
//
// A role begins only once the folder is known to be the node's own (package ownership), and ends when the node leaves the roster (package roster).
package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/roster"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/sockets"
)

// An Env is a role's surroundings. A role is a function
//
//	func Run(ctx context.Context, env *node.Env) error
//
// that adds its handlers to Server and returns when the context ends or it cannot go on.
type Env struct {
	Self    cluster.Node
	Cluster *cluster.File   // as at the start: Network has the current list of nodes
	FS      vfs.FS          // the one seam for the disk
	Sockets sockets.Network // and the one for connections
	Dir     string          // the node's own folder, in FS
	Home    string          // the cluster file's folder, on the real disk
	Server  *rpc.Server
	Network *peers.Network
	Log     *slog.Logger
	Metrics promauto.Factory // names start with weft_
	TagSeed uint64           // for entry.Key.Tag. All nodes of a network have the same, and no client knows it
	// Imported is the shared part of the import, if the network has one and the node needs it. Roles read it through Genesis.
	Imported *genesis.Part

	authority  string // see ownership.Home
	memoPath   string
	logOfData  func(*Env) uint64
	clockError func() time.Duration
	sleep      func(time.Duration)  // see Config.Sleep
	stolen     func() time.Duration // see Config.Stolen
	roster     roster.Keeper
	logTime    logTimeEstimate
	notary     notaryBook
	passed     passedHeads
	questions  questions
	wrongGroup error                 // the cluster file and the certificate disagree on a host's group; overrides trouble and state
	trouble    atomic.Pointer[error] // overrides state
	draining   atomic.Bool           // overrides trouble and state
	state      atomic.Pointer[string]
	standoff   atomic.Pointer[standoff]
	conditions atomic.Pointer[[]func() string]
	mu         sync.Mutex
	progress   float64
	describers []func(*protocol.HealthReply)
	drain      func(context.Context)
	private    privateMetrics
	loops      serialLoops

	clockSynchronised func() bool // see Config

	hashGenesis sync.Once
	genesis     string
}

// Wall returns what the node's wall clock shows at a moment, as the time since 1970. Durations never depend on it.
func (e *Env) Wall(now time.Time) time.Duration {
	if e.clockError != nil {
		now = now.Add(e.clockError())
	}
	return time.Duration(now.UnixNano())
}

// FollowRules says that the node has something that was made under this version of the log's rules,
// and must be called before it hands that out. Callers that do not know them are refused from then on.
func (e *Env) FollowRules(v compat.Version) { e.Server.RequireRules(v) }

// Stop ends the role's context, as if the role had failed with this error.
func (e *Env) Stop(why error) { e.roster.Stop(why) }

// BeforeStop gives the role a last task, for when the node is asked to stop. While that runs, the node says that it
// is not ready, and all else goes on. The task must return when its context ends: see Config.Hurry.
func (e *Env) BeforeStop(drain func(context.Context)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.drain = drain
}

// runDrain does the task of BeforeStop, if there is one and hurry is not nil.
func (e *Env) runDrain(hurry context.Context) {
	e.mu.Lock()
	drain := e.drain
	e.mu.Unlock()
	if drain != nil && hurry != nil {
		e.draining.Store(true)
		e.Log.Info(e.NotReady())
		drain(hurry)
	}
}

// SetReady says that the node does its job.
func (e *Env) SetReady() { e.SetNotReady("") }

// SetNotReady says why the node does not, in words for an operator.
func (e *Env) SetNotReady(why string) { e.state.Store(&why) }

// SetBroken is SetNotReady for a fault. It also logs the reason, unless that is the one given last.
func (e *Env) SetBroken(why string) {
	if last := e.state.Swap(&why); last == nil || *last != why {
		e.Log.Error("the node can't do its job", "why", why)
	}
}

// ReadyUnless adds a condition to the node's readiness, from now on. The function says why it does not hold, or nothing.
// It is called whenever somebody asks, so its answer is never stale, and it must not wait for a disk or another node.
func (e *Env) ReadyUnless(why func() string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	all := []func() string{why}
	if earlier := e.conditions.Load(); earlier != nil {
		all = slices.Concat(*earlier, all)
	}
	e.conditions.Store(&all)
}

// NotReady returns the reason given last, or that of a condition, or nothing if the node is ready.
func (e *Env) NotReady() string {
	if e.draining.Load() {
		return "stopping, once it has finished what it has taken"
	}
	if e.wrongGroup != nil {
		return e.wrongGroup.Error()
	}
	if err := e.trouble.Load(); err != nil {
		return (*err).Error()
	}
	if why := e.state.Load(); why == nil {
		return "starting"
	} else if *why != "" {
		return *why
	}
	if conditions := e.conditions.Load(); conditions != nil {
		for _, unless := range *conditions {
			if why := unless(); why != "" {
				return why
			}
		}
	}
	return ""
}

// ClockIsSynchronised reports whether a source of time outside the machine, such as NTP, vouches for its wall clock.
func (e *Env) ClockIsSynchronised() bool {
	return e.clockSynchronised != nil && e.clockSynchronised()
}
