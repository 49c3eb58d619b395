package cluster

import (
	"math"
	"reflect"
	"testing"
	"time"
)

func TestAHugeSettingDoesNotOverflow(t *testing.T) {
	const decade = 10 * 365 * 24 * time.Hour
	for _, seconds := range []int{9_223_372_036, 9_999_999_999, 18_446_744_074, math.MaxInt} {
		if f := (File{RetentionSeconds: seconds}); f.Retention() < decade || 2*f.Retention() < decade || f.SealInterval() != time.Minute {
			t.Errorf("a retention of %d s is %v", seconds, f.Retention())
		}
	}
	if bytes := (HistorySettings{BacklogMiB: 1 << 44}).BacklogBytes(); bytes < 1<<50 {
		t.Errorf("a backlog of 2^44 MiB is %d bytes", bytes)
	}

	var huge Limits
	for _, field := range reflect.ValueOf(&huge).Elem().Fields() {
		if most := reflect.ValueOf(math.MaxInt); most.CanConvert(field.Type()) {
			field.Set(most.Convert(field.Type()))
		}
	}
	for name, field := range reflect.ValueOf(huge.WithDefaults()).Fields() {
		if float := reflect.TypeFor[float64](); field.CanConvert(float) {
			if n := field.Convert(float).Float(); n < 1<<32 || n > math.MaxInt>>20 {
				t.Errorf("%s is %v", name.Name, field)
			}
		}
	}

	f := example()
	for i := range f.Nodes {
		f.Nodes[i].Addr, f.Nodes[i].Ops = "127.0.0.1:1"+f.Nodes[i].Addr[1:2], "127.0.0.1:2"+f.Nodes[i].Ops[1:2]
	}
	if f.SimulatedRTTMicros = 1; f.Validate() != nil {
		t.Fatal(f.Validate())
	}
	if f.SimulatedRTTMicros = math.MaxInt64; f.Validate() == nil {
		t.Error("an endless round trip is valid")
	}
}
