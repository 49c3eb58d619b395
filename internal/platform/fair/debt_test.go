package fair

import (
	"testing"
	"time"
)

func TestADebtAddsUpAndIdlenessEarnsNothing(t *testing.T) {
	var d Debt
	d.Add(time.Second, 3*time.Second)
	d.Add(2*time.Second, time.Second)
	if owed := d.Owed(2 * time.Second); owed != 3*time.Second {
		t.Errorf("%v is owed, of 4s of which 1s has been paid", owed)
	}
	if owed := d.Owed(time.Hour); owed != 0 {
		t.Errorf("%v is owed after an hour", owed)
	}
	d.Add(time.Hour, time.Second)
	if owed := d.Owed(time.Hour); owed != time.Second {
		t.Errorf("%v is owed for work of 1s after an idle hour", owed)
	}
}
