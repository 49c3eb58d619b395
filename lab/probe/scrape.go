package probe

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"weft.dev/weft/internal/model/cluster"
)

// The metrics of any node's process.
const (
	MetricCPU         = "process_cpu_seconds_total"
	MetricMemory      = "process_resident_memory_bytes"
	MetricStarted     = "process_start_time_seconds"
	MetricSent        = "weft_wire_sent_bytes_total"
	MetricWritten     = "weft_node_written_bytes_total"
	MetricLoopBusy    = "weft_node_loop_busy_seconds_total"
	MetricConnections = "weft_wire_connections"
)

// The metrics of any node's machine.
const (
	MetricCores      = "weft_machine_cores"
	MetricMachineCPU = "weft_machine_cpu_seconds_total"
	MetricStolen     = "weft_machine_stolen_seconds_total"
	MetricSpent      = "weft_machine_spent_seconds_total"
)

// MetricSteps is a gateway's histogram of the time that transactions take in each step.
const MetricSteps = "weft_gateway_step_seconds"

// Metrics is one node's counters and gauges, each summed over its labels.
// Each series of MetricLoopBusy and MetricSpent also has an entry of its own: the name, a space, and its label.
// So has each bucket of MetricSteps: the name, the route, the step and the upper bound.
type Metrics map[string]float64

// Scrape reads a node's metrics from its ops port. It returns nil for a node that does not answer soon.
func Scrape(ctx context.Context, node cluster.Node) Metrics {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Ops+"/metrics", nil)
	if err != nil {
		return nil
	}
	request.Close = true
	request.Header.Set("Accept-Encoding", "identity") // a compressor would add to the node's memory
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil
	}
	m := Metrics{}
	for name, family := range families {
		for _, metric := range family.Metric {
			m[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			series := name
			for _, label := range metric.Label {
				series += " " + label.GetValue()
			}
			switch name {
			case MetricLoopBusy, MetricSpent:
				m[series] = metric.GetCounter().GetValue()
			case MetricSteps:
				for _, bucket := range metric.GetHistogram().GetBucket() {
					m[fmt.Sprint(series, " ", bucket.GetUpperBound())] = float64(bucket.GetCumulativeCount())
				}
			}
		}
	}
	return m
}
