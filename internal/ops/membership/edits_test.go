//go:build slow

package membership

import (
	"strings"
	"sync"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/launch"
)

func (o *operator) savedFile() *cluster.File {
	o.t.Helper()
	file, err := cluster.Load(o.path)
	o.must(err)
	return file
}

func (o *operator) editFile(edit func(*cluster.File)) {
	o.t.Helper()
	file := o.savedFile()
	edit(file)
	o.must(file.Save(o.path))
}

func TestACommandKeepsASettingThatWasEditedWhileItRan(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 1, Replicas: 1})
	o.editFile(func(f *cluster.File) { f.Limits.RequireKey = true })
	o.must(o.Remove(o.ctx, "gateway-1", false))
	if f := o.savedFile(); !f.Limits.RequireKey || f.Shape().Gateways != 1 {
		t.Errorf("the file has %+v, and %v", f.Limits, f.Shape())
	}
}

func TestACommandUndoesNoEditOfANode(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 1, Replicas: 1})
	original := o.savedFile()
	for why, edit := range map[string]func(*cluster.File){
		"the clients of gateway-0": func(f *cluster.File) { f.Nodes[1].RPC = "127.0.0.1:1" },
		"gateway-0 in zone":        func(f *cluster.File) { f.Nodes[1].Zone = "east" },
	} {
		o.editFile(edit)
		o.refused(o.Remove(o.ctx, "gateway-1", false), why)
		o.must(original.Save(o.path))
	}
	o.must(o.Remove(o.ctx, "gateway-1", false))
}

func TestAGatewayIsReadyAtANewPortOnlyOnceItServesThat(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1})
	moved := o.File.WithRole(cluster.Gateway)[0]
	var err error
	moved.RPC, err = o.dev.Reserve(o.ctx)
	o.must(err)
	o.dev = nil // so that nobody restarts it
	o.must(o.change(o.ctx, &protocol.ChangeRequest{Remove: moved.Name, Add: []cluster.Node{moved}}))
	for why := "unknown"; !strings.Contains(why, moved.RPC); why = o.notReady(o.ctx, moved.Name) {
		if why == "" || o.ctx.Err() != nil {
			t.Fatalf("nothing serves %s, and the command would say %q", moved.RPC, why)
		}
	}
	o.do(launch.Kill, moved.Name)
	o.do(launch.Start, moved.Name)
	o.must(o.awaitReady(o.ctx, moved.Name))
}

func TestACommandUndoesNoEditThatWasMadeWhileItWaitedForALeader(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 1, Replicas: 1})
	o.do(launch.Pause, "sequencer-0")
	o.out = onWords{"", sync.OnceFunc(func() { // it says that it waits
		o.editFile(func(f *cluster.File) { f.Nodes[1].Zone = "east" })
		o.do(launch.Resume, "sequencer-0")
	})}
	o.refused(o.Remove(o.ctx, "gateway-1", false), "gateway-0 in zone")
}

func TestACommandSwallowsNoEditOfTheAnonymousQuota(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 1, Replicas: 1})
	o.path, o.dev = o.copyFiles(t.TempDir()), nil
	o.must(deploy.Refresh(o.path))
	quota := o.File.AnonymousQuota()
	quota.GasPerSecond = 12_345_678
	o.editFile(func(f *cluster.File) { f.Anonymous = &quota })
	o.must(o.change(o.ctx, &protocol.ChangeRequest{Remove: "gateway-1"}))
	list, err := ask(o.ctx, o.Editor, protocol.Teams, &protocol.TeamsRequest{})
	o.must(err)
	if got := list.Teams[0].Quota; got != quota {
		t.Errorf("the log has the quota %+v, and every file %+v", got, quota)
	}
}
