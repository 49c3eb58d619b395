package node

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/process"
	"weft.dev/weft/internal/platform/rpc"
)

// registerMetrics adds what every node reports, whatever its role.
func registerMetrics(env *Env, registry *prometheus.Registry) {
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	process.RegisterMetrics(registry)
	registry.MustRegister(process.Scraped(env.loops.collect))
	env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_node_ready", Help: "1 if the node does its job."},
		func() float64 {
			if env.NotReady() != "" {
				return 0
			}
			return 1
		})
	env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_node_forked", Help: "1 if the node has stopped because its log differs from another's."},
		func() float64 {
			if trouble := env.trouble.Load(); trouble != nil && errors.Is(*trouble, entry.ErrFork) {
				return 1
			}
			return 0
		})
	env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_node_questions", Help: "Questions that wait for the operator's answer."},
		func() float64 { return float64(len(env.Questions())) })
	env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_node_awaits_third_machine", Help: "1 while work waits because two machines' results differ, and no third decides."},
		func() float64 { return float64(min(len(env.Standoff()), 1)) })
	env.Metrics.NewGauge(prometheus.GaugeOpts{Name: "weft_node_newest_rules", Help: "The newest version of the log's rules that the binary knows."}).Set(float64(compat.Rules.Newest))
	env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_wire_connections", Help: "Connections from other nodes."},
		func() float64 { return float64(env.Server.Connections()) })
	env.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: "weft_wire_sent_bytes_total", Help: "Bytes sent to other nodes."},
		func() float64 { return float64(rpc.Traffic.Sent.Load()) })
	env.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: "weft_wire_received_bytes_total", Help: "Bytes received from other nodes."},
		func() float64 { return float64(rpc.Traffic.Received.Load()) })
	env.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: "weft_wire_rejections_total", Help: "Messages without a reply that another node would not take."},
		func() float64 { return float64(rpc.Rejections.Load()) })

	disk := prometheus.Labels{"disk": mountOf(env.Dir)}
	env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_node_disk_bytes", Help: "The size of the file system that holds the node's folder.", ConstLabels: disk},
		func() float64 { return float64(env.Disk().Bytes) })
	env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_node_disk_free_bytes", Help: "What the node can still write to that file system.", ConstLabels: disk},
		func() float64 { return float64(env.Disk().Free) })

	calls := prometheus.NewDesc("weft_wire_calls_total", "Calls made to other nodes.", []string{"method"}, nil)
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for method, n := range rpc.Calls {
			metrics <- prometheus.MustNewConstMetric(calls, prometheus.CounterValue, float64(n), method)
		}
	}))
}

// privateMetrics are those that tell of one team or one contract. Anybody may reach the ops port, so a scrape gets them only with the node's token.
type privateMetrics struct {
	token    string // see certs.MetricsToken
	registry *prometheus.Registry
}

// servedWith serves the public metrics to anybody, and these too to those who show the token.
// A scrape without it still succeeds, or an old list of targets would make every node seem down.
func (p privateMetrics) servedWith(public prometheus.Gatherer) http.HandlerFunc {
	page := func(hidden float64, metrics ...prometheus.Gatherer) http.Handler {
		notice := prometheus.NewRegistry()
		promauto.With(notice).NewGauge(prometheus.GaugeOpts{
			Name: "weft_node_private_metrics_hidden", Help: "1 if the scrape lacked the node's token, and so has nothing about teams or contracts.",
		}).Set(hidden)
		// A compressor would be one of the largest things in an idle host's memory.
		return promhttp.HandlerFor(append(prometheus.Gatherers{notice}, metrics...), promhttp.HandlerOpts{DisableCompression: true})
	}
	forAnybody, forOperator := page(1, public), page(0, public, p.registry)
	return func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.URL.Query().Get("token")), []byte(p.token)) == 1 {
			forOperator.ServeHTTP(w, r)
		} else {
			forAnybody.ServeHTTP(w, r)
		}
	}
}

// serveOps serves metrics, profiles and health until the context ends.
func serveOps(ctx context.Context, listener net.Listener, env *Env, registry *prometheus.Registry) {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", env.private.servedWith(registry))
	mux.HandleFunc("GET /livez", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if why := env.NotReady(); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		if !env.Cluster.OpenProfiles {
			handler = onlyLocal(handler)
		}
		mux.Handle("/debug/pprof/"+path, handler)
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		env.Log.Error("the ops port has stopped", "err", err)
	}
}

// onlyLocal keeps a page from other machines. Profiles show what a node is doing, and slow it while they are taken.
func onlyLocal(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if peer, _ := netip.ParseAddrPort(r.RemoteAddr); !peer.Addr().IsLoopback() {
			http.Error(w, "profiles are served only at localhost, unless the cluster file sets openProfiles", http.StatusForbidden)
			return
		}
		handler(w, r)
	}
}

// OnScrape adds metrics whose labels are known only when they are collected, such as teams and contracts. They are privateMetrics.
func (e *Env) OnScrape(collect func(chan<- prometheus.Metric)) {
	e.private.registry.MustRegister(process.Scraped(collect))
}
