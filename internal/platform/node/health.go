package node

import (
	"context"
	"runtime/metrics"
	"time"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/release"
	"weft.dev/weft/internal/platform/rpc"
)

// OnHealth adds to the node's answers to protocol.Health, from now on. The
// function is called only while somebody looks, and must not wait.
func (e *Env) OnHealth(describe func(*protocol.HealthReply)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.describers = append(e.describers, describe)
}

// SetProgress says how much of a rebuild is done, from 0 to 1. Set 0 when it ends.
func (e *Env) SetProgress(done float64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.progress = done
}

type standoff struct {
	what  string
	until time.Time
}

// NoteStandoff says that work here waits for a third machine, because two differ. That holds for a while, unless it is said again.
func (e *Env) NoteStandoff(what string, holdsFor time.Duration) {
	if e.Standoff() == "" {
		e.Log.Error("two machines differ, and wait for a third", "what", what)
	}
	e.standoff.Store(&standoff{what, time.Now().Add(holdsFor)})
}

// Standoff returns what NoteStandoff has said, while that holds.
func (e *Env) Standoff() string {
	if s := e.standoff.Load(); s != nil && time.Now().Before(s.until) {
		return s.what
	}
	return ""
}

func serveHealth(env *Env, server *rpc.Server, started time.Time) {
	protocol.Health.Handle(server, func(context.Context, *protocol.None) (*protocol.HealthReply, error) {
		memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
		metrics.Read(memory)
		reply := &protocol.HealthReply{
			NotReady:    env.NotReady(),
			Questions:   env.Questions(),
			Standoff:    env.Standoff(),
			Addrs:       env.Self.Addrs(),
			Release:     release.Version(),
			Rules:       compat.Rules.Span,
			Wire:        compat.Wire.Span,
			UptimeMs:    time.Since(started).Milliseconds(),
			WaitedMs:    server.Report().Waited.Milliseconds(),
			MemoryBytes: memory[0].Value.Uint64() - memory[1].Value.Uint64(),
		}
		disk := env.Disk()
		reply.DiskBytes, reply.FreeBytes = disk.Bytes, disk.Free
		reply.DiskWarning = env.Cluster.DiskWarningPercent > 0 && reply.DiskPercent() >= env.Cluster.DiskWarningPercent
		env.mu.Lock()
		describers := env.describers
		reply.Progress = env.progress
		env.mu.Unlock()
		for _, describe := range describers {
			describe(reply)
		}
		return reply, nil
	})
}
