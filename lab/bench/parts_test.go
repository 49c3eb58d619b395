package bench

import (
	"testing"
	"time"

	"weft.dev/weft/lab/workload"
)

func TestAPartIsNotBlamedForItsSendersEarlierTransaction(t *testing.T) {
	records := []record{
		{part: 0, previous: -1, waitMicros: 900_000, confirmed: true, hasReceipt: true},
		{part: 1, previous: 0, at: 100 * time.Millisecond, waitMicros: 810_000, confirmed: true, hasReceipt: true},
	}
	parts, waits := workload.Parts("peak"), waitsByPart(records, "peak")
	if slow, behind := waits[parts[0]].Max, waits[parts[1]].Max; slow != 900 || behind != 10 {
		t.Errorf("the slow part waited %v ms, and the part behind it %v", slow, behind)
	}
}

func TestABurstIsTimedApartFromTheOthers(t *testing.T) {
	records := []record{
		{previous: -1, waitMicros: 10_000, confirmed: true},
		{previous: 0, waitMicros: 30_000, confirmed: true},
		{previous: 1, at: time.Millisecond, waitMicros: 20_000, confirmed: true},
	}
	if b := waitsOfBursts(records); b.Within.Count != 1 || b.Within.Max != 30 || b.Others.Max != 20 {
		t.Errorf("the waits are %+v", b)
	}
	if b := waitsOfBursts(records[:1]); b != nil {
		t.Errorf("a load without a burst has %+v", b)
	}
}
