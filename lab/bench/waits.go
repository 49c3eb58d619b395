package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
)

// Millis is a time in milliseconds. It is infinite for a call that failed, which JSON shows as null.
type Millis float64

func millis(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

func (m Millis) infinite() bool { return math.IsInf(float64(m), 1) }

func (m Millis) String() string {
	if m.infinite() {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m.infinite() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', -1, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		*m = Millis(math.Inf(1))
		return nil
	}
	return json.Unmarshal(text, (*float64)(m))
}

// Waits sums up how long some calls took. A failed call counts as infinitely slow.
type Waits struct {
	Count  int    `json:"count"`
	Failed int    `json:"failed"`
	P50    Millis `json:"p50Ms"`
	P99    Millis `json:"p99Ms"`
	P999   Millis `json:"p999Ms"`
	Max    Millis `json:"maxMs"`
}

func (w Waits) String() string {
	return fmt.Sprintf("p50 %v ms, p99 %v ms, p99.9 %v ms, max %v ms, %d failed", w.P50, w.P99, w.P999, w.Max, w.Failed)
}

// sample holds every wait, so that its percentiles are exact.
type sample struct {
	micros []uint32
	failed int
}

func (s *sample) add(micros uint32, failed bool) {
	if failed {
		s.failed++
	} else {
		s.micros = append(s.micros, micros)
	}
}

func (s *sample) longerThan(limit time.Duration) (n int) {
	for _, micros := range s.micros {
		if int64(micros) > limit.Microseconds() {
			n++
		}
	}
	return n
}

func (s *sample) summary() Waits {
	count := len(s.micros) + s.failed
	if count == 0 {
		return Waits{}
	}
	slices.Sort(s.micros)
	within := func(perMille int) Millis {
		rank := (count*perMille + 999) / 1000
		if rank > len(s.micros) {
			return Millis(math.Inf(1))
		}
		return Millis(s.micros[rank-1]) / 1000
	}
	return Waits{count, s.failed, within(500), within(990), within(999), within(1000)}
}
