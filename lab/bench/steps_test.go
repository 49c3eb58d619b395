package bench

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/probe"
)

func TestStepsAreThoseOfTheLoadAtAllGateways(t *testing.T) {
	var nodes []cluster.Node
	var steps []*prometheus.HistogramVec
	for range 2 {
		registry := prometheus.NewRegistry()
		options := prometheus.HistogramOpts{Name: probe.MetricSteps, Buckets: []float64{0.001, 0.002, 0.004, 0.008}}
		steps = append(steps, promauto.With(registry).NewHistogramVec(options, []string{"step", "route"}))
		server := httptest.NewServer(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
		defer server.Close()
		nodes = append(nodes, cluster.Node{Ops: strings.TrimPrefix(server.URL, "http://")})
	}
	observe := func(gateway int, step string, count int, seconds float64) {
		for range count {
			steps[gateway].WithLabelValues(step, "lane").Observe(seconds)
		}
	}
	observe(0, "order", 500, 0.007)
	observe(0, "hold", 500, 0.007)
	before := scrapeAll(t.Context(), nodes)
	observe(0, "order", 80, 0.0015)
	observe(1, "order", 15, 0.003)
	observe(1, "order", 5, 60)

	got := fmt.Sprint(measureSteps(before, scrapeAll(t.Context(), nodes)))
	if want := "[lane order, 100: p50 1.6 ms, p90 3.3 ms, p99 8.0 ms]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestMachinesTellWhereTheirTimeWent(t *testing.T) {
	nodes := []cluster.Node{{Addr: "a:1", Role: cluster.Relay}, {Addr: "a:3", Role: cluster.Host}}
	at := func(seconds float64) []probe.Metrics {
		m := probe.Metrics{
			probe.MetricMachineCPU: seconds, probe.MetricStolen: seconds / 20,
			probe.MetricSpent + " programs": seconds / 2, probe.MetricSpent + " kernel": seconds / 5, probe.MetricSpent + " disk": seconds / 10,
		}
		return []probe.Metrics{m, m}
	}
	var got strings.Builder
	measureMachines(nodes, at(100), at(300)).printSpent(&got)
	if want := "spent      a [relay host]: programs 50%, kernel 20%, disk 10%, stolen 5%\n"; got.String() != want {
		t.Errorf("got %q, want %q", got.String(), want)
	}
}
