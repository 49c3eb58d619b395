package history

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/history/catalog"
)

type metrics struct {
	storeUp, writing                             prometheus.Gauge
	receipts, delegated                          prometheus.Counter
	entries, sealedBytes, copied, contradictions prometheus.Counter

	running, building, indexing, storing atomic.Int64 // for how long the writer's stages have worked
}

func newMetrics(h *historian) *metrics {
	opts := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Name: "weft_history_" + name, Help: help}
	}
	gauge := func(name, help string) prometheus.Gauge {
		return h.env.Metrics.NewGauge(prometheus.GaugeOpts(opts(name, help)))
	}
	counter := func(name, help string) prometheus.Counter {
		return h.env.Metrics.NewCounter(prometheus.CounterOpts(opts(name, help)))
	}
	watch := func(name, help string, value func() uint64) {
		h.env.Metrics.NewGaugeFunc(prometheus.GaugeOpts(opts(name, help)), func() float64 { return float64(value()) })
	}
	watch("sealed_block", "The last block in the store.", func() uint64 { return h.catalog.End().LastBlock })
	watch("sealed_position", "The last position in the store.", func() uint64 { return uint64(h.catalog.End().Last) })
	watch("indexes", "The indexes that one lookup reads.", func() uint64 { return uint64(h.catalog.Indexes()) })
	watch("damaged_objects", "Objects in which a read has found damage.", func() uint64 { return uint64(len(h.catalog.Damaged())) })
	watch("missing_blocks", "Blocks that the store should have, and lacks.", func() uint64 { return blocksIn(h.catalog.Gaps()) })
	watch("unindexed_blocks", "Blocks that no index covers. While there are any, an unknown hash gets an error, not null.",
		func() uint64 { return blocksIn(h.catalog.Unindexed()) })
	m := &metrics{
		storeUp:        gauge("store_up", "Whether the store answers, and holds this network's history."),
		writing:        gauge("writing", "Whether this node is the one that seals."),
		receipts:       counter("receipts_total", "Outcomes that it has given to gateways."),
		delegated:      counter("delegated_total", "Those of its entries that other nodes ran, because it was behind."),
		entries:        counter("entries_total", "Entries that this node has run for sealing."),
		sealedBytes:    counter("sealed_bytes_total", "The size of the segments that this node has sealed."),
		copied:         counter("copied_segments_total", "Segments that it has copied from other nodes."),
		contradictions: counter("contradictions_total", "Times that a receipt differed from the one in its settlement, which stops sealing. It should stay at 0."),
	}
	for name, busy := range map[string]*atomic.Int64{"run": &m.running, "build": &m.building, "index": &m.indexing, "store": &m.storing} {
		h.env.MeasureLoop(name, func() time.Duration { return time.Duration(busy.Load()) })
	}
	return m
}

func blocksIn(gaps []catalog.Gap) (blocks uint64) {
	for _, gap := range gaps {
		blocks += gap.Last - gap.First + 1
	}
	return blocks
}

func one(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}
