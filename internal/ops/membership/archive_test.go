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
