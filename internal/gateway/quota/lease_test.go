package quota

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// withKey returns a network of one meter, and its grant for the key "key".
func withKey(t *testing.T) (*network, *Meter, *identity.Grant) {
	n := newNetwork(1, cluster.NoQuota)
	n.change(t, protocol.TeamChange{Name: "a", Add: true, NewKeys: []common.Hash{protocol.KeyDigest("key")}})
	grant, err := n.meters[0].Grant(t.Context(), "key")
	if err != nil {
		t.Fatal(err)
	}
	return n, n.meters[0], grant
}

// No timer has run meanwhile, as after a suspension.
func TestAKeyStopsWorkingWhenTheLeaseEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, m, grant := withKey(t)
		if n.ms += protocol.Lease.Milliseconds() - 1; !grant.Holds() {
			t.Error("the lease has ended early")
		}
		if n.ms++; grant.Holds() {
			t.Error("an open connection is still served")
		}
		for _, key := range []string{"key", "one that may have been added since"} {
			if _, err := m.Grant(t.Context(), key); !errors.Is(err, identity.ErrKeysUnconfirmed) {
				t.Errorf("%s: %v", key, err)
			}
		}
	})
}

func TestAnIdleConnectionEndsWithTheLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, m, grant := withKey(t)
		n.ms += protocol.Lease.Milliseconds()
		go m.watchLease(t.Context())
		if time.Sleep(protocol.LeaseMargin); !errors.Is(context.Cause(grant.Valid), identity.ErrKeysUnconfirmed) {
			t.Errorf("the grant has ended with %v", context.Cause(grant.Valid))
		}
	})
}

func TestAReplyThatWasLongOnItsWayGivesNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, m, _ := withKey(t)
		askedAt, reply := m.uptime(), n.registry.Read(&protocol.TeamsRequest{}, n.ms)
		n.ms += protocol.Lease.Milliseconds()
		m.update(reply)
		m.renew(askedAt)
		if _, err := m.Grant(t.Context(), "key"); err == nil {
			t.Error("the key works")
		}
	})
}

func TestARequestThatWaitsForTheLeaseGetsTheLogsAnswer(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n, m, _ := withKey(t)
			n.ms += time.Hour.Milliseconds()
			works := make(chan bool)
			go func() {
				grant, err := m.Grant(t.Context(), "key")
				works <- err == nil && grant.Holds()
			}()
			if synctest.Wait(); revoked {
				n.registry.Change(&protocol.TeamChange{Name: "a", RevokedKeys: []common.Hash{protocol.KeyDigest("key")}}, n.ms)
			}
			if n.sync(m); <-works == revoked {
				t.Errorf("revoked is %v, and so is whether the key works", revoked)
			}
		})
	}
}

func TestANetworkWithoutTeamsNeedsNoLease(t *testing.T) {
	n := newNetwork(1, cluster.NoQuota)
	n.ms += time.Hour.Milliseconds()
	if grant, err := n.meters[0].Grant(t.Context(), "any"); grant != nil || err != nil {
		t.Errorf("got %v, %v", grant, err)
	}
}
