//go:build slow

package e2e

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/keep"
)

// A site is a network as docs/operators.md makes it, behind a load balancer. Its machines are loopback addresses.
type site struct {
	t           *testing.T
	binary      string
	clusterFile string
	machines    []string
	controls    []*launch.Control // of each machine
	url         string            // the load balancer's
}

// layOut runs "weft init", with its defaults but for the flags.
func layOut(t *testing.T, flags ...string) *site {
	keep.IfFailed(t)
	dir := t.TempDir()
	binary, err := devnet.Build(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	s := &site{t: t, binary: binary, clusterFile: filepath.Join(dir, "cluster", cluster.FileName)}
	// No other network has these addresses, so the default ports are free.
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(256))
	for i := range 5 {
		s.machines = append(s.machines, fmt.Sprint(subnet, i+1))
	}
	list := filepath.Join(dir, "machines.txt")
	if err := os.WriteFile(list, []byte(strings.Join(s.machines, "\n")), 0o644); err != nil {
		t.Fatal(err)
	}
	run(t, nil, append([]string{binary, "init", list, "--out", filepath.Dir(s.clusterFile), "--trusted-proxy", "127.0.0.1"}, flags...)...)
	return s
}

// start runs each machine's nodes from that machine's own files, as "weft up" does, and then the load balancer.
func (s *site) start() {
	for _, machine := range s.machines {
		launcher, err := launch.Lock(launch.Config{
			Binary: s.binary, Machine: machine, Dir: s.t.TempDir(),
			ClusterFile: filepath.Join(filepath.Dir(s.clusterFile), "machines", machine, cluster.FileName),
			OnCrash:     func(p launch.Process) { s.t.Errorf("%s has crashed:\n%s", p.Name, p.LogTail(20)) },
		})
		if err != nil {
			s.t.Fatal(err)
		}
		s.t.Cleanup(launcher.Stop)
		control, err := launcher.Start()
		if err != nil {
			s.t.Fatal(err)
		}
		s.controls = append(s.controls, control)
	}
	for _, control := range s.controls {
		if err := control.WaitReady(s.t.Context(), launch.All); err != nil {
			s.t.Fatal(err)
		}
	}
	file, err := cluster.Load(s.clusterFile)
	if err != nil {
		s.t.Fatal(err)
	}
	s.url = startBalancer(s.t, file.URLs())
}

// operate runs one of the operator's commands, and returns its standard output.
func (s *site) operate(args ...string) string {
	s.t.Helper()
	var remarks bytes.Buffer
	cmd := exec.CommandContext(s.t.Context(), s.binary, append(args, "--cluster", s.clusterFile)...)
	cmd.Stderr = &remarks
	output, err := cmd.Output()
	if err != nil {
		s.t.Fatalf("weft %v: %v\n%s", args, err, &remarks)
	}
	return strings.TrimSpace(string(output))
}

// addArchive gives a group an archive host, and waits until that has caught up.
func (s *site) addArchive(group int) {
	name, machine := fmt.Sprint("archive-", group), group%len(s.machines)
	s.operate("node", "add", name, "--role", "host", "--group", fmt.Sprint(group), "--archive", "--machine", s.machines[machine], "--wait=false")
	if _, err := s.controls[machine].Do(s.t.Context(), launch.Start, name); err != nil {
		s.t.Fatal(err)
	}
	if err := s.controls[machine].WaitReady(s.t.Context(), name); err != nil {
		s.t.Fatal(err)
	}
}

// startBalancer gives each request, and each WebSocket, to the next gateway in turn.
func startBalancer(t *testing.T, gateways []string) string {
	var requests atomic.Int64
	transport := &http.Transport{MaxIdleConnsPerHost: 64}
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			gateway, _ := url.Parse(gateways[int(requests.Add(1))%len(gateways)]) // the cluster file's URLs are valid
			r.SetURL(gateway)
			r.SetXForwarded()
		},
		Transport: transport,
		ErrorLog:  log.New(io.Discard, "", 0), // the client hears of it
	})
	t.Cleanup(transport.CloseIdleConnections)
	t.Cleanup(server.Close)
	return server.URL
}
