package sim

import (
	"slices"
	"testing"
)

// Each run ends with a replay on go-ethereum, which applies authorizations by its own count of nonces.
func TestAnAuthorizationRacesItsAuthoritysOwnTransaction(t *testing.T) {
	t.Parallel()
	unreached := []string{
		"authorization uses a nonce", "authorization is skipped", "valid authorization is void", "retry has other valid authorizations",
		"sender has delegated", "refusal: nonce too low", "lane returns a transaction that waits for an authorization",
		"submission has assumed other delegations", "submission waits for a nonce that is held",
	}
	for seed := uint64(1); seed <= 12 || len(unreached) > 0 && seed < 200 && !t.Failed(); seed++ {
		w := newWorld(seed, nil)
		w.script = func() {
			w.planFaults()
			w.clients.planWallets(500 * ms)
			w.planMoves()
		}
		report := w.run()
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		unreached = slices.DeleteFunc(unreached, func(what string) bool { return report.Marks[what] > 0 })
	}
	if len(unreached) > 0 {
		t.Errorf("no seed reached %q", unreached)
	}
}
