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

func TestOrdinaryRunsDrawEveryLastingFault(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(20) {
		config := Config{Load: Load{Seed: seed + 1}, Rounds: procedureRounds}
		name, _ := lastFault(config)
		if drawn[name] = true; (retentionOf(config) > 0) != (name == longOutage) {
			t.Errorf("seed %d draws %s, and has a retention of %v", config.Seed, name, retentionOf(config))
		}
	}
	for name := range lastingFaults {
		if !drawn[name] {
			t.Errorf("none of the first 20 seeds draws %s", name)
		}
	}
}
