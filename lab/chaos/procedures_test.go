package chaos

import "testing"

func TestOrdinaryRunsDrawEveryProcedure(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(20) {
		name, _ := lastProcedure(Config{Load: Load{Seed: seed + 1}, Rounds: procedureRounds})
		drawn[name] = true
	}
	for name := range procedures {
		if !drawn[name] {
			t.Errorf("none of the first 20 seeds draws %s", name)
		}
	}
}
