package chaos

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheJudgesOwnTimeIsNotTheNetworks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		began, limit := time.Now(), newTimeLimit(patience, cancel)
		time.Sleep(patience / 3)
		resume := limit.pause()
		time.Sleep(time.Hour)
		resume()
		<-ctx.Done()
		if had := time.Since(began) - time.Hour; had != patience {
			t.Errorf("the network had %v, and not %v", had, patience)
		}
	})
}
