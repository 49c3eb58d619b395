//go:build slow

package membership

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
)

func TestTheLastArchiveHostStaysOnceHistoryCannotBuildAnother(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1})
	add := func(name string) {
		o.must(o.Add(o.ctx, []cluster.Node{{Name: name, Role: cluster.Host, Archive: true}}, "", true))
	}
	add("archive-0")
	o.must(o.Remove(o.ctx, "archive-0", false))
	add("archive-1")
	add("archive-2")

	file, err := cluster.Load(o.net.ClusterFile)
	o.must(err)
	file.History.DroppedBeforeBlock = 2
	o.must(file.Save(o.net.ClusterFile))
	o.do(launch.Kill, "history-0")
	o.do(launch.Start, "history-0")
	o.must(o.net.WaitReady(o.ctx, "history-0"))
	o.must(o.Remove(o.ctx, "archive-1", false))
	o.refused(o.Remove(o.ctx, "archive-2", false), "old state")
	o.must(o.Remove(o.ctx, "archive-2", true))
}

func TestTwoArchiveHostsThatCountOnEachOtherDoNotBothGo(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1})
	for _, name := range []string{"archive-0", "archive-1"} {
		o.must(o.Add(o.ctx, []cluster.Node{{Name: name, Role: cluster.Host, Archive: true}}, "", true))
	}
	o.do(launch.Kill, "history-0")
	late := &protocol.ChangeRequest{Remove: "archive-0"}
	o.must(o.checkArchive(o.ctx, late))
	o.must(o.Remove(o.ctx, "archive-1", false))
	_, err := ask(o.ctx, o.Editor, protocol.ChangeNodes, late)
	o.refused(err, "removed meanwhile")
}

func TestTheLastArchiveHostDoesNotLeaveItsMachine(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1})
	const name = "archive-0"
	o.must(o.Add(o.ctx, []cluster.Node{{Name: name, Role: cluster.Host, Archive: true}}, "", true))
	o.do(launch.Kill, "history-0")
	before, err := o.File.Node(name)
	o.must(err)

	elsewhere := before
	elsewhere.Addr, elsewhere.Ops = "192.0.2.1:7000", "192.0.2.1:7001"
	request := &protocol.ChangeRequest{Remove: name, Add: []cluster.Node{elsewhere}} // as Replace makes it, which would then wait for the node
	o.refused(o.change(o.ctx, request), "old state")

	o.must(o.Replace(o.ctx, name, cluster.Node{Name: name}, "", false)) // other ports, and the same disk
	if after, _ := o.File.Node(name); after.Addr == before.Addr {
		t.Errorf("it is still at %s", after.Addr)
	}
	request.Force = true
	o.must(o.change(o.ctx, request))
	request.Force = false
	o.must(o.change(o.ctx, request)) // the command may be repeated
}

func TestTwoArchiveHostsThatCountOnEachOtherDoNotBothChangeMachines(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1})
	toMachine := func(name, machine string) *protocol.ChangeRequest {
		o.must(o.Add(o.ctx, []cluster.Node{{Name: name, Role: cluster.Host, Archive: true}}, "", true))
		n, err := o.File.Node(name)
		o.must(err)
		n.Addr, n.Ops = machine+":7000", machine+":7001"
		return &protocol.ChangeRequest{Remove: name, Add: []cluster.Node{n}}
	}
	first, late := toMachine("archive-0", "192.0.2.1"), toMachine("archive-1", "192.0.2.2")
	o.do(launch.Kill, "history-0")
	o.must(o.checkArchive(o.ctx, late))
	late.Known = &protocol.Roster{Version: o.File.Version, Nodes: o.File.Nodes}
	o.must(o.change(o.ctx, first))
	_, err := ask(o.ctx, o.Editor, protocol.ChangeNodes, late)
	o.refused(err, "has changed since")
	o.refused(o.change(o.ctx, late), "could be lost") // as the command begins again
}
