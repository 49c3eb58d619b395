package node_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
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
	line, _, _ := bytes.Cut(label(), []byte("\n"))
	line = append(bytes.Replace(line, fmt.Appendf(nil, `"Format":%d`, compat.Written), []byte(`"Format":2`), 1), '\n')
	old := fmt.Appendf(line, "%08x\n", crc32.ChecksumIEEE(line[:len(line)-1]))
	file, err := c.FS(name).Create(path, vfs.WriteCategoryUnspecified)
	must(err)
	_, err = file.Write(old)
	must(err)
	must(file.Close())

	host, _ := c.File.Node("host-0-0")
	identity, err := certs.Load(certs.Beside(c.Path), host.Name, host.Role)
	must(err)
	listener, err := node.Listen(c.Sockets, host.Addr)
	must(err)
	go greetAsRelease3(tls.NewListener(listener, identity))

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
	listener.Close()
	if must(<-ended); bytes.Equal(label(), old) {
		t.Error("it has not taken the folder over")
	}
}

// greetAsRelease3 sends each caller that release's hello: wire 2 to 3, and rules 1 to 3.
func greetAsRelease3(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			_, _ = conn.Write([]byte{0, 0, 0, 4, 12: 254, 2, 3, 1, 3})
			_, _ = io.Copy(io.Discard, conn)
		}()
	}
}
