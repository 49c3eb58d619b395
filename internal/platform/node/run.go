package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/process"
	"weft.dev/weft/internal/platform/roster"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/sockets"
)

// A Role is the work of one kind of node. See Env.
type Role func(context.Context, *Env) error

// Prepare makes this process the named node's, and returns what Serve needs to run it.
// WEFT_LOG sets the level of its log: debug, info, warn or error.
func Prepare(ctx context.Context, clusterFile, name, dir string) (Config, error) {
	file, err := cluster.Load(clusterFile)
	if err != nil {
		return Config{}, err
	}
	self, err := file.Node(name)
	if err != nil {
		return Config{}, err
	}
	var level slog.Level
	if text := os.Getenv("WEFT_LOG"); text != "" {
		if err := level.UnmarshalText([]byte(text)); err != nil {
			return Config{}, fmt.Errorf("WEFT_LOG: %w", err)
		}
	}
	synchronised, err := process.SynchronisedSource()
	if err != nil {
		return Config{}, err
	}
	log := slog.New(slog.NewTextHandler(newLogWriter(os.Stderr), &slog.HandlerOptions{Level: level}))
	slog.SetDefault(log)
	process.Tune(ctx, self, file)
	interrupted, _ := signal.NotifyContext(context.Background(), os.Interrupt) // for as long as the process lives
	keys := certs.Beside(clusterFile)
	return Config{Self: self, Cluster: file, Certs: keys, FS: vfs.Default, Sockets: sockets.TCP, Dir: dir, Log: log, Memo: memo.Path(keys, name), ClockSynchronised: synchronised, Hurry: interrupted, Stolen: process.StolenTime}, nil
}

// A Config is what Serve makes an Env from.
type Config struct {
	Self    cluster.Node
	Cluster *cluster.File
	Certs   string // the folder of certificates, on the real disk
	FS      vfs.FS
	Sockets sockets.Network // sockets.TCP if nil
	Dir     string
	Log     *slog.Logger
	// Inspect, if set, looks at a folder that an older release has labelled, before anything in it is changed. It must change nothing either.
	// It returns compat.ErrUnknown, and no other error, if the role's data has a shape that this binary does not know.
	Inspect func(*Env) error
	// LogOfData, if set, returns the log that the role's data names, or 0. It is asked only if nothing else in the folder says, and must change nothing.
	LogOfData func(*Env) uint64
	// Memo, if set, is the memo.Path. Without it, each start is like one after a loss of power.
	Memo string
	// ClockError, if set, is added to the wall clock.
	ClockError func() time.Duration
	// Sleep is for tests, which freeze a node with it. The meter then sleeps by it, and finds that the process uses no CPU time.
	Sleep func(time.Duration)
	// Stolen, if set, is process.StolenTime.
	Stolen func() time.Duration
	// ClockSynchronised gives the answer of Env.ClockIsSynchronised. Without it, that is no.
	ClockSynchronised func() bool
	// Confirms is for tests. Questions on these topics count as answered once they have been open for so long.
	Confirms map[protocol.Topic]time.Duration
	// Hurry cuts the task of Env.BeforeStop short when it ends. If it is nil, there is no such task.
	// Prepare has it end on SIGINT, so only SIGTERM drains a node.
	Hurry context.Context
}

// Serve runs a node without touching anything that belongs to the whole process.
// When it returns, the node's ports and folder are free again.
// While the node is in quarantine the role does not run, and afterwards it starts afresh.
func Serve(ctx context.Context, c Config, role Role) error {
	for {
		if err := serveOnce(ctx, c, role); !errors.Is(err, roster.ErrQuarantineChanged) {
			return err
		}
	}
}

func serveOnce(ctx context.Context, c Config, role Role) error {
	identity, err := certs.Load(c.Certs, c.Self.Name, c.Self.Role)
	if err != nil {
		return err
	}
	tagSeed, err := certs.SharedSeed(c.Certs)
	if err != nil {
		return err
	}
	token, err := certs.MetricsToken(c.Certs, c.Cluster, c.Self)
	if err != nil {
		return err
	}
	if err := c.Folder().Make(); err != nil {
		return err
	}
	lock, err := c.Folder().Lock()
	if err != nil {
		return fmt.Errorf("is another node using %s? %w", c.Dir, err)
	}
	defer lock.Close()
	c.Sockets = cmp.Or(c.Sockets, sockets.TCP)
	listener, err := Listen(c.Sockets, c.Self.Addr)
	if err != nil {
		return err
	}
	defer listener.Close()
	ops, err := Listen(c.Sockets, c.Self.Ops)
	if err != nil {
		return err
	}

	registry := prometheus.NewRegistry()
	env := &Env{
		Self: c.Self, Cluster: c.Cluster, FS: c.FS, Sockets: c.Sockets, Dir: c.Dir, Home: filepath.Dir(c.Certs), Log: c.Log, clockError: c.ClockError, sleep: c.Sleep, stolen: c.Stolen, memoPath: c.Memo, logOfData: c.LogOfData,
		TagSeed: tagSeed,
		Server:  &rpc.Server{Delay: c.Cluster.SimulatedDelay()},
		Network: peers.New(c.Cluster, c.Self.Name, identity).Over(c.Sockets),
		Metrics: promauto.With(registry), private: privateMetrics{token, prometheus.NewRegistry()}, authority: certs.HashAuthority(c.Certs),
	}
	env.clockSynchronised, env.questions.answered = c.ClockSynchronised, c.Confirms
	env.roster.Node = roster.Node{
		Self: c.Self, Cluster: c.Cluster, Server: env.Server, Network: env.Network, Log: c.Log, Folder: env.folder(), Home: env.home(),
		NotReady: env.NotReady, Trouble: &env.trouble, RelayHearsLeader: env.passed.areRecent,
	}
	defer env.Network.Close()
	if err := certs.CheckGroup(identity, c.Self); err != nil {
		env.wrongGroup = fmt.Errorf("this node's cluster file may be damaged: %w", err)
		c.Log.Error(env.wrongGroup.Error())
	}
	env.Server.Terms = env.Network.Terms(c.Self)
	registerMetrics(env, registry)
	started := time.Now()
	serveHealth(env, env.Server, started)

	askedToStop := ctx
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(askedToStop, func() {
		env.runDrain(c.Hurry)
		cancel()
	})()
	var serving sync.WaitGroup
	defer serving.Wait()
	defer cancel()
	serving.Go(func() { serveOps(ctx, ops, env, registry) })

	c.Log.Info("starting", "name", c.Self.Name, "addr", c.Self.Addr, "ops", c.Self.Ops, "dir", c.Dir)
	identity = announcing(identity, c.Cluster) // for serving only: the peers have theirs
	err = env.play(ctx, role, c.Inspect, func(ctx context.Context) { env.Server.Serve(ctx, listener, identity) })
	// To exit would look like a crash, and have the node started again.
	if errors.Is(err, roster.ErrRemoved) {
		c.Log.Warn(err.Error())
		env.trouble.Store(&roster.ErrRemoved)
		<-ctx.Done()
	} else if errors.Is(err, entry.ErrFork) {
		listener.Close()
		env.reportFork(ctx, err, identity, started)
	} else if err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return fmt.Errorf("%s: %w", c.Self.Name, err)
	}
	c.Log.Info("stopped")
	return nil
}

// reportFork answers nothing but Health until the context ends. Which side of a fork is right is for an operator to say.
func (e *Env) reportFork(ctx context.Context, fork error, identity *tls.Config, started time.Time) {
	fork = fmt.Errorf("stopped, because %w; see \"A fork\" in docs/upgrades.md", fork)
	e.Log.Error(fork.Error())
	e.trouble.Store(&fork)
	go e.showProof(ctx) // it may be the sequencers that have left the true log
	e.mu.Lock()
	e.describers = []func(*protocol.HealthReply){func(health *protocol.HealthReply) { health.Forked = true }}
	e.mu.Unlock()
	if listener, err := Listen(e.Sockets, e.Self.Addr); err == nil {
		server := &rpc.Server{Delay: e.Server.Delay}
		serveHealth(e, server, started)
		server.Serve(ctx, listener, identity)
	}
	<-ctx.Done()
}

// play runs the role and its server for as long as the node is on the roster.
func (e *Env) play(ctx context.Context, role Role, inspect func(*Env) error, serve func(context.Context)) error {
	folder := e.folder()
	known, err := folder.OpenLabel()
	if err == nil {
		err = e.awaitOlderNodes(ctx, &known)
	}
	var log uint64
	if err == nil {
		log, err = folder.CheckStores(known.Log, e.logOfOldData)
	}
	if err == nil {
		err = folder.CheckVersion()
	}
	if err == nil && inspect != nil {
		err = folder.RaiseLabel(func() error { return inspect(e) })
	}
	if err != nil {
		return err
	}
	var servers sync.WaitGroup
	defer servers.Wait()
	member, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	e.roster.Begin(known, log, stop)
	if known.Quarantines.Holds(e.Self.Name) {
		role = waitInQuarantine
	}
	// A host that never learns the log's name writes no label and copies no state, so its folder is still of use once the file is mended.
	learns := e.wrongGroup == nil || known.Log != 0
	e.roster.Serve(member, &servers, learns)
	serveNotary(e)
	if e.Self.Role == cluster.Relay {
		e.passHeads()
	}
	if e.Self.Role == cluster.Sequencer {
		e.serveSearches(member)
	}
	serveAnswers(e)
	defer e.questions.withdrawAll()
	e.keepProof(member, &servers)
	servers.Go(func() { serve(member) })
	if learns {
		e.roster.Watch(member, &servers)
	}
	if member.Err() == nil {
		err = role(member, e)
	}
	if member.Err() != nil && ctx.Err() == nil {
		return context.Cause(member)
	}
	return err
}

// Listen listens for those who were told the address: on loopback if that is
// what it names, and otherwise on every interface.
func Listen(network sockets.Network, addr string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	if host != "localhost" && !net.ParseIP(host).IsLoopback() {
		addr = ":" + port
	}
	return network.Listen(addr)
}

// Dial returns the operator's view of the network that a cluster file describes.
func Dial(clusterFile string) (*peers.Network, error) {
	file, err := cluster.Load(clusterFile)
	if err != nil {
		return nil, err
	}
	identity, err := certs.Load(certs.Beside(clusterFile), certs.Operator, cluster.Operator)
	if err != nil {
		return nil, err
	}
	return peers.New(file, certs.Operator, identity), nil
}
