//go:build slow

package chaos

import "testing"

func TestTheOthersGoOnWhileDisksHang(t *testing.T) {
	runSeeds(t, []Config{{Load: Load{Seed: 1}, Rounds: 2, Faults: []string{"hanging-disk"}}})
}

func TestTheOthersGoOnDuringPartialCuts(t *testing.T) {
	runSeeds(t, []Config{{Load: Load{Seed: 2}, Rounds: 2, Faults: []string{"partial-cut"}}})
}

func TestAGroupReturnsFromALongOutageUnderLoad(t *testing.T) {
	runSeeds(t, []Config{{Load: Load{Seed: 1}, Rounds: 1, Faults: []string{longOutage}}})
}
