package node_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

func idle(ctx context.Context, _ *node.Env) error {
	<-ctx.Done()
	return ctx.Err()
}

func expectPage(t *testing.T, addr, path string, status int, text string) {
	t.Helper()
	response, err := http.Get("http://" + addr + path)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != status || !strings.Contains(string(body), text) {
		t.Errorf("%s: got %d %q, want %d with %q", path, response.StatusCode, body, status, text)
	}
}

func TestOpsPort(t *testing.T) {
	if clocktest.Run(t, TestOpsPort) {
		return
	}
	env := nodetest.New(t, cluster.Shape{}).Start("host-0-0", idle)
	env.SetNotReady("copying a snapshot")
	expectPage(t, env.Self.Ops, "/livez", 200, "ok")
	expectPage(t, env.Self.Ops, "/readyz", 503, "copying a snapshot")
	env.SetReady()
	expectPage(t, env.Self.Ops, "/readyz", 200, "ok")
	expectPage(t, env.Self.Ops, "/metrics", 200, "weft_node_ready 1")
	expectPage(t, env.Self.Ops, "/debug/pprof/goroutine?debug=1", 200, "goroutine profile")
}

func TestCertificatesDecideWhoMayCall(t *testing.T) {
	if clocktest.Run(t, TestCertificatesDecideWhoMayCall) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	c.Start("sequencer-0", idle)
	c.Stop("sequencer-0") // its ports and folder must be free at once
	env := c.Start("sequencer-0", idle)
	protocol.Submit.Handle(env.Server, func(context.Context, *protocol.SubmitRequest) (*protocol.SubmitReply, error) {
		return &protocol.SubmitReply{}, nil
	})
	strangers := nodetest.New(t, cluster.Shape{Gateways: 1})
	strangers.File.Nodes = c.File.Nodes
	impostor := c.Dial("gateway-0")
	impostor.SetNodes([]cluster.Node{{Name: "host-0-0", Role: cluster.Sequencer, Addr: env.Self.Addr}})
	for caller, test := range map[string]struct {
		peer *rpc.Peer
		want rpc.Code
	}{
		"a gateway":                  {c.Dial("gateway-0").Member("sequencer-0").Peer, 0},
		"the operator":               {c.Dial(certs.Operator).Member("sequencer-0").Peer, rpc.Denied},
		"another network's gateway":  {strangers.Dial("gateway-0").Member("sequencer-0").Peer, rpc.Unreachable},
		"one who wants another node": {impostor.Member("host-0-0").Peer, rpc.Unreachable},
	} {
		if _, err := protocol.Submit.Call(t.Context(), test.peer, &protocol.SubmitRequest{}); rpc.CodeOf(err) != test.want {
			t.Errorf("%s: got %v, want code %d", caller, err, test.want)
		}
	}
}

func TestFolderIsLocked(t *testing.T) {
	if clocktest.Run(t, TestFolderIsLocked) {
		return
	}
	c := nodetest.New(t, cluster.Shape{})
	env := c.Start("host-0-0", idle)
	second := node.Config{Self: c.File.Nodes[0], Cluster: c.File, Certs: certs.Beside(c.Path), Sockets: clocktest.Sockets(), FS: env.FS, Dir: env.Dir, Log: env.Log}
	if err := node.Serve(t.Context(), second, idle); err == nil || !strings.Contains(err.Error(), "another node") {
		t.Errorf("got %v", err)
	}
}
