package host

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/protocol"
)

const (
	largestKept  = 5
	measureAfter = 10 * time.Second
)

var contractBytes = prometheus.NewDesc("weft_host_contract_bytes", "About what the keys of one of the host's largest contracts take on its disk.", []string{"address"}, nil)

// largest has the host's largest contracts. They are measured only while somebody looks.
type largest struct {
	mu         sync.Mutex
	sizes      []protocol.ContractSize
	bytes      atomic.Pointer[uint64] // of the whole state
	measuredAt time.Time
}

// reportLargest adds the largest contracts to the host's health and metrics.
func (h *host) reportLargest() {
	l := new(largest)
	h.env.OnHealth(func(health *protocol.HealthReply) {
		health.Largest, health.StateBytes = l.get(h.replica.Load()), l.bytes.Load()
	})
	h.env.OnScrape(func(metrics chan<- prometheus.Metric) {
		for _, size := range l.get(h.replica.Load()) {
			metrics <- prometheus.MustNewConstMetric(contractBytes, prometheus.GaugeValue, float64(size.Bytes), size.Address.Hex())
		}
	})
}

// get returns the last measurement at once, and starts another if that is old.
func (l *largest) get(r *replica) []protocol.ContractSize {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r != nil && time.Since(l.measuredAt) > measureAfter {
		l.measuredAt = time.Now()
		go func() {
			sizes, _ := r.store.Largest() // the store reports its own damage
			bytes, err := r.store.Bytes()
			l.mu.Lock()
			defer l.mu.Unlock()
			l.sizes = sizes[:min(len(sizes), largestKept)]
			if err == nil {
				l.bytes.Store(&bytes)
			}
		}()
	}
	return l.sizes
}
