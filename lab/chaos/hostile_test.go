//go:build slow

package chaos

import "testing"

// The bystanders must be served within seconds, which says something of the nodes only if no other test takes their cores.
func TestASeedWithTheHostileClient(t *testing.T) {
	runSeeds(t, []Config{{Load: Load{Seed: 5, Hostile: true}, Rounds: 1}})
}
