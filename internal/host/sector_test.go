package host_test

import (
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/sector/sectortest"
)

func TestAHostWithABadSectorInItsCatalogRebuilds(t *testing.T) {
	if clocktest.Run(t, TestAHostWithABadSectorInItsCatalogRebuilds) {
		return
	}
	r := hosttest.New(t, 2, 600)
	r.Run(100)
	r.Ready(first)
	r.Stop(first)
	r.SetFS(first, sectortest.Spoil(t, r.FS(first), nodetest.Dir+"/state/MANIFEST-"))
	r.StartHost(first)
	r.Ready(first)
	r.Check()
}
