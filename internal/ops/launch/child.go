package launch

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// stopPatience is how long a node gets to stop by itself.
const stopPatience = 10 * time.Second

// drainPatience is as long as systemd gives a service.
const drainPatience = 90 * time.Second

// A State is what a node's process is doing.
type State string

const (
	Running State = "running"
	Paused  State = "paused"
	Stopped State = "stopped"
	Crashed State = "crashed" // it ended without the launcher's asking
)

// A Process describes a node.
type Process struct {
	Name  string       `json:"name"`
	Role  cluster.Role `json:"role"`
	Group *entry.Group `json:"group"` // nil unless it is a host
	PID   int          `json:"pid"`   // 0 if it is down
	Dir   string       `json:"dir"`
	State State        `json:"state"`
	Exit  string       `json:"exit,omitempty"` // how it crashed
	Log   string       `json:"log"`
	Ops   string       `json:"ops"`
	RPC   string       `json:"rpc,omitempty"`
}

// LogTail returns the last lines of the node's log.
func (p Process) LogTail(lines int) string {
	data, _ := os.ReadFile(p.Log) // no log, no lines
	all := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

// A child is one life of a node. A nil child is one that never ran.
type child struct {
	node   cluster.Node
	cmd    *exec.Cmd
	ended  chan struct{}
	doomed atomic.Bool // its end is no crash
	paused bool
	began  time.Time
	// dismissed says that Keep has asked it to stop.
	dismissed bool
}

func (l *Launcher) describe(n cluster.Node, c *child) Process {
	p := Process{
		Name: n.Name, Role: n.Role, State: Stopped, Ops: n.Ops, RPC: n.RPC,
		Dir: NodeFolder(l.config.Dir, n.Name), Log: filepath.Join(l.config.Dir, "logs", n.Name+".log"),
	}
	if n.Role == cluster.Host {
		p.Group = &n.Group
	}
	switch alive := c.alive(); {
	case alive && c.paused:
		p.PID, p.State = c.cmd.Process.Pid, Paused
	case alive:
		p.PID, p.State = c.cmd.Process.Pid, Running
	case c != nil && !c.doomed.Load():
		p.State, p.Exit = Crashed, c.cmd.ProcessState.String()
	}
	return p
}

func (l *Launcher) spawn(n cluster.Node) error {
	p := l.describe(n, nil)
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(l.config.Binary, "run", "--cluster", l.config.ClusterFile, "--name", n.Name, "--dir", p.Dir)
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = append(os.Environ(), l.config.Env...), log, log, childAttributes()
	if err := Spawn(cmd); err != nil {
		return err
	}
	c := &child{node: n, cmd: cmd, began: time.Now(), ended: make(chan struct{})}
	l.children[n.Name] = c
	go func() {
		_ = cmd.Wait() // ProcessState says how it went
		close(c.ended)
		if p := l.describe(n, c); p.State == Crashed && l.config.OnCrash != nil {
			l.config.OnCrash(p)
		}
	}()
	return nil
}

func (c *child) alive() bool {
	if c == nil {
		return false
	}
	select {
	case <-c.ended:
		return false
	default:
		return true
	}
}

// signal can fail only if the process has ended, which alive will tell.
func (c *child) signal(s syscall.Signal) { _ = c.cmd.Process.Signal(s) }

func (c *child) kill() {
	if c != nil {
		c.doomed.Store(true)
		c.signal(syscall.SIGKILL)
	}
}

func (c *child) wait() {
	if c != nil {
		<-c.ended
	}
}

func (c *child) setPaused(paused bool) {
	if !c.alive() {
		return
	}
	if c.paused = paused; paused {
		c.signal(syscall.SIGSTOP)
	} else {
		c.signal(syscall.SIGCONT)
	}
}

// terminate ends a node. Unless drain is set, a gateway does not wait for its clients to turn elsewhere.
func (c *child) terminate(drain bool) {
	if !c.alive() {
		return
	}
	c.doomed.Store(true)
	patience := stopPatience
	if drain {
		patience = drainPatience
	} else {
		c.signal(syscall.SIGINT)
	}
	c.signal(syscall.SIGTERM)
	c.signal(syscall.SIGCONT)
	defer time.AfterFunc(patience, c.kill).Stop()
	c.wait()
}
