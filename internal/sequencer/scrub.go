package sequencer

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/roster"
	"weft.dev/weft/internal/sequencer/table"
)

const (
	scrubStep = 250 * time.Millisecond // for each megabyte
	scrubRest = 20 * time.Second
)

// scrubTable looks for damage in the table. One that can't be mended from memory stays in use, but the node is not
// ready. It ends once all the other sequencers are, since at its next start it gives the table up and takes theirs.
func (s *sequencer) scrubTable() error {
	var damage atomic.Pointer[string]
	damage.Store(new(string))
	s.Env.ReadyUnless(func() string { return *damage.Load() })
	for pause := scrubRest; wait.For(s.Ctx, pause); {
		began := time.Now()
		err := s.table.Scrub(s.Ctx, scrubStep)
		pause = min(max(10*time.Since(began), scrubRest), 30*scrubRest)
		switch {
		case s.Ctx.Err() != nil:
		case err == nil:
			damage.Store(new(string))
		case !errors.Is(err, table.ErrDamaged):
			s.Env.Log.Warn("a scrub could not read all of the table", "error", err)
		default:
			damage.Store(new(fmt.Sprintf("%v; it goes on until all the other sequencers are ready", err)))
			s.Env.Log.Error("the table is damaged", "error", err)
			others := s.Env.Network.Others(s.Env.Network.WithRole(cluster.Sequencer))
			if ready, _ := roster.CaughtUp(others, 0); ready == len(others) && ready >= 2 {
				return err
			}
			pause = scrubRest
		}
	}
	return nil
}
