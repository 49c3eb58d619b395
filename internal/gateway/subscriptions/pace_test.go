package subscriptions

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

// fetchesAt saves entries of a watched group at even gaps, and returns how often that group was asked.
func fetchesAt(t *testing.T, gap time.Duration, entries int) (fetches int) {
	synctest.Test(t, func(t *testing.T) {
		l, grown := newFakeLog(), make(chan struct{}, 1)
		h := l.newHub(1<<30, 1<<20)
		h.config.Grown = grown
		s := subscribe(t, h, l, "a", protocol.Filter{Addresses: []common.Address{addressIn(0)}})
		defer s.Close()
		for range entries {
			time.Sleep(gap)
			l.emit(entry.Log{Address: addressIn(0)})
			wait.Signal(grown)
			synctest.Wait()
		}
		fetches = l.fetches[0]
	})
	return fetches
}

func TestOnAQuietLogEachEntryIsFetchedAtOnce(t *testing.T) {
	if fetches := fetchesAt(t, 7*time.Millisecond, 100); fetches != 100 {
		t.Errorf("%d fetches for 100 entries", fetches)
	}
}

func TestOnABusyLogRoundsKeepTheirBeat(t *testing.T) {
	const gap, entries = 200 * time.Microsecond, 5000
	if fetches, beats := fetchesAt(t, gap, entries), int(gap*entries/roundInterval); fetches > entries/pagePositions+beats+2*quietBurst {
		t.Errorf("%d fetches in %d beats", fetches, beats)
	}
}
