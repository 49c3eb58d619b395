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
