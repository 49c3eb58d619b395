package node_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestOnlyWhatMayBeANodeOfTheNetworkCountsAsRunning(t *testing.T) {
	if clocktest.Run(t, TestOnlyWhatMayBeANodeOfTheNetworkCountsAsRunning) {
		return
	}
	n := nodetest.New(t, cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1})
	own := n.Start("sequencer-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }).Self
	otherChain, otherInstance := *n.File, *n.File
	otherChain.ChainID++
	otherInstance.Instance = "another"
	web, secureWeb := clocktest.NewServer(t, nil), &httptest.Server{Listener: clocktest.Listen(t), Config: new(http.Server)}
	secureWeb.StartTLS()
	defer secureWeb.Close()
	paused := clocktest.Listen(t)

	for name, c := range map[string]struct {
		file    *cluster.File
		addr    string
		refused bool
	}{
		"the node":                   {n.File, own.Addr, true},
		"a paused process":           {n.File, paused.Addr().String(), true},
		"another network's node":     {&otherChain, own.Addr, false},
		"another dev network's node": {&otherInstance, own.Addr, false},
		"a web server":               {n.File, web.Listener.Addr().String(), false},
		"a web server with TLS":      {n.File, secureWeb.Listener.Addr().String(), false},
		"nobody":                     {n.File, n.File.WithRole(cluster.Host)[0].Addr, false},
	} {
		err := node.CheckStopped(t.Context(), n.Sockets, c.file, cluster.Node{Name: own.Name, Addr: c.addr})
		if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), c.addr) {
			t.Errorf("%s listens, and the check says: %v", name, err)
		}
	}
}
