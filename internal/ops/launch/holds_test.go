package launch

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
)

// A crashingMachine has one node, whose program ends at once.
type crashingMachine struct {
	*testing.T
	*Launcher
	node cluster.Node
}

func newCrashingMachine(t *testing.T) *crashingMachine {
	dir := t.TempDir()
	file := cluster.File{ChainID: 1, Groups: 1, RetentionSeconds: 1, Nodes: []cluster.Node{
		{Name: "host-0-0", Role: cluster.Host, Addr: "127.0.0.1:1", Ops: "127.0.0.1:2"},
		{Name: "sequencer-0", Role: cluster.Sequencer, Addr: "127.0.0.2:1", Ops: "127.0.0.2:4"},
		{Name: "gateway-0", Role: cluster.Gateway, Addr: "127.0.0.2:2", RPC: "127.0.0.2:3", Ops: "127.0.0.2:5"},
	}}
	m := &crashingMachine{T: t, node: file.Nodes[0]}
	config := Config{Binary: "false", ClusterFile: filepath.Join(dir, cluster.FileName), Dir: dir, Machine: "127.0.0.1"}
	m.must(errors.Join(file.Save(config.ClusterFile), os.MkdirAll(NodeFolder(dir, m.node.Name), 0o755)))
	m.boot(config)
	return m
}

func (m *crashingMachine) must(err error) {
	if m.Helper(); err != nil {
		m.Fatal(err)
	}
}

func (m *crashingMachine) boot(config Config) {
	var err error
	m.Launcher, err = Lock(config)
	m.must(err)
	m.Cleanup(m.Launcher.Stop)
}

func (m *crashingMachine) reboot() {
	m.Stop()
	m.boot(m.config)
}

func (m *crashingMachine) act(action Action) {
	_, err := m.do(action, m.node.Name)
	m.must(err)
}

// isRestarted reports whether Keep starts the node, long after it has ended.
func (m *crashingMachine) isRestarted() bool {
	if c := m.children[m.node.Name]; c != nil {
		c.wait()
		c.began = time.Time{}
	}
	started, _, err := m.Keep([]cluster.Node{m.node})
	m.must(err)
	m.children[m.node.Name].wait()
	return len(started) > 0
}

func TestANodeThatIsKilledOrPausedBetweenTwoLivesStaysAsItIs(t *testing.T) {
	for _, c := range [][2]Action{{Kill, Start}, {Kill, Restart}, {Wipe, Start}, {Pause, Resume}, {Pause, Start}} {
		t.Run(string(c[0]+"-"+c[1]), func(t *testing.T) {
			m := newCrashingMachine(t)
			for range 2 {
				if !m.isRestarted() {
					t.Fatal("a node that crashes is not started again")
				}
			}
			m.act(c[0])
			for _, when := range []string{"at first", "after a reboot"} {
				if m.isRestarted() {
					t.Fatalf("%s, it is started again", when)
				}
				if unready := m.Unready(t.Context(), []cluster.Node{m.node}); len(unready) > 0 {
					t.Fatalf("%s, it is reported to the healer", when)
				}
				m.reboot()
			}
			m.act(c[1])
			for _, when := range []string{"at first", "after a reboot"} {
				if !m.isRestarted() {
					t.Fatalf("%s, it is still held", when)
				}
				m.reboot()
			}
		})
	}
}

func TestAResumeDoesNotUndoAKill(t *testing.T) {
	m := newCrashingMachine(t)
	m.act(Kill)
	m.act(Pause)
	if m.act(Resume); m.isRestarted() {
		t.Fatal("it is started again")
	}
}

// Its repair may have begun before the kill, or its machine may be drained.
func TestTheFolderOfAKilledNodeStaysThoughItIsReplaced(t *testing.T) {
	m := newCrashingMachine(t)
	m.act(Kill)
	m.reboot()
	dir := NodeFolder(m.config.Dir, m.node.Name)
	isGone, err := m.Delete(m.node.Name, always)
	if _, missing := os.Stat(dir); isGone || err == nil || missing != nil {
		t.Fatalf("deleting it gave %v, %v, and the folder %v", isGone, err, missing)
	}
	m.must(os.RemoveAll(dir))
	if isGone, err := m.Delete(m.node.Name, always); !isGone || err != nil || len(m.Held()) > 0 {
		t.Fatalf("once the operator has deleted it: %v, %v, and these are held: %v", isGone, err, m.Held())
	}
}

func TestAMachineRunsItsNodesThoughItCanNotWriteItsContact(t *testing.T) {
	m := newCrashingMachine(t)
	path := filepath.Join(m.config.Dir, contactFile)
	m.must(os.Mkdir(path, 0o755)) // which fails the write, as a full disk does
	if _, err := m.Listen(); err != nil || !m.isRestarted() {
		t.Fatalf("its node does not run: %v", err)
	}
	m.must(os.Remove(path))
	for _, err := Attach(m.config.Dir); err != nil; _, err = Attach(m.config.Dir) {
		time.Sleep(10 * time.Millisecond)
	}
	m.Stop()
	if info, err := os.Stat(path); err != nil || info.Size() == 0 {
		t.Errorf("the file has given up its room: %v", err)
	}
	if _, err := Attach(m.config.Dir); err == nil {
		t.Error("a launcher that has stopped is found")
	}
}
