package node_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestAnOldFolderIsLeftAloneWhileAnOlderNodeAnswers(t *testing.T) {
	if clocktest.Run(t, TestAnOldFolderIsLeftAloneWhileAnOlderNodeAnswers) {
		return
	}
	const name, path = "sequencer-0", nodetest.Dir + "/label"
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := nodetest.New(t, cluster.Shape{})
	must(c.Start(name, idle).Learn(&protocol.Roster{Log: 1, Nodes: c.File.Nodes}))
	c.Stop(name)
	label := func() []byte {
		file, err := c.FS(name).Open(path)
		must(err)
		defer file.Close()
		data, err := io.ReadAll(file)
		must(err)
		return data
	}
	c.LabelAsRelease3(name)
	old, stop := label(), c.AnswerAsRelease3("host-0-0")

	self, _ := c.File.Node(name)
	config := node.Config{
		Self: self, Cluster: c.File, Certs: certs.Beside(c.Path), FS: c.FS(name), Dir: nodetest.Dir, Sockets: c.Sockets,
		Log: slog.New(slog.DiscardHandler), Inspect: func(*node.Env) error { return nil },
	}
	ended := make(chan error, 1)
	go func() {
		ended <- node.Serve(t.Context(), config, func(context.Context, *node.Env) error { return nil })
	}()
	time.Sleep(time.Minute)
	if len(ended) > 0 || !bytes.Equal(label(), old) {
		t.Fatalf("it has not waited, and its label is %s", label())
	}
	stop()
	if must(<-ended); bytes.Equal(label(), old) {
		t.Error("it has not taken the folder over")
	}
}
