package submit

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// A guide lets calls guess from what the pool knows, and share its pages of slots.
type guide struct{ *Pipeline }

func (g guide) Guess(k entry.Key) (common.Hash, bool) { return g.pool.Guess(k) }

func (g guide) Load(client string, address common.Address) {
	g.post(func() { g.pool.Load(client, address) })
}
