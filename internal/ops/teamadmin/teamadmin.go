// Package teamadmin is the operator's side of changing teams on a live network.
package teamadmin

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// confirmWait is how long gateways get to learn of a change. They ask twice a second.
const confirmWait = 3 * time.Second

// sealWait is how long history gets to seal a change.
const sealWait = 10 * time.Second

// NewKey returns an API key. The network keeps only its digest, so it can't be shown again.
func NewKey() string { return "weft_" + rand.Text() }

// KeyID names a key in lists, without giving it away.
func KeyID(digest common.Hash) string { return hex.EncodeToString(digest[:4]) }

// List returns every team with its account.
func List(ctx context.Context, n *peers.Network) (*protocol.TeamsReply, error) {
	reply, _, err := peers.AskLeader(ctx, n, protocol.Teams, &protocol.TeamsRequest{})
	return reply, err
}

// Keys returns the digests of a team's keys: all of them, or the one with an ID.
func Keys(ctx context.Context, n *peers.Network, team, id string) ([]common.Hash, error) {
	all, err := List(ctx, n)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(all.Teams, func(t protocol.Team) bool { return t.Name == team })
	if i < 0 {
		return nil, fmt.Errorf("there is no team %q", team)
	}
	keys := slices.DeleteFunc(all.Teams[i].Keys, func(digest common.Hash) bool { return id != "" && id != KeyID(digest) })
	if id != "" && len(keys) == 0 {
		return nil, fmt.Errorf("team %s has no key with the ID %q: \"weft team list\" shows the IDs", team, id)
	}
	return keys, nil
}

// Change puts a change in the log, and waits until it is in force at every gateway.
// It returns the gateways that did not confirm that in time: each takes the change
// up as soon as it reaches the leader, and one that starts accepts no key before then.
// To revoke keys, use Revoke.
func Change(ctx context.Context, n *peers.Network, change *protocol.TeamChange) (unconfirmed []string, err error) {
	changed, _, err := peers.AskLeader(ctx, n, protocol.ChangeTeam, change)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	_ = n.UpdateNodes(ctx) // failing that, the cluster file's gateways are asked
	return awaitGateways(ctx, n, changed.Version), nil
}

// ErrLeaseLeft means that keys are revoked in the log, but that Revoke was cut short.
var ErrLeaseLeft = fmt.Errorf("the keys are revoked, but a gateway that is cut off may honour them for up to %v more", protocol.Lease)

// Revoke revokes some of a team's keys. Once it has succeeded no gateway honours them, or any key that was
// revoked before: each has confirmed that, or its lease has run out. It returns the gateways that were waited out.
func Revoke(ctx context.Context, n *peers.Network, team string, keys []common.Hash) (lapsed []string, err error) {
	changed, _, err := peers.AskLeader(ctx, n, protocol.ChangeTeam, &protocol.TeamChange{Name: team, RevokedKeys: keys})
	if err != nil {
		return nil, err
	}
	// A lease that rests on an earlier reading of the teams began before now.
	leases, cancel := context.WithTimeout(ctx, protocol.Lease+protocol.LeaseMargin)
	defer cancel()
	roster, _, err := peers.AskLeader(leases, n, protocol.ChangeNodes, &protocol.ChangeRequest{})
	if err == nil {
		n.SetNodes(roster.Nodes)
	}
	if lapsed = awaitGateways(leases, n, changed.Version); err == nil && lapsed == nil && wait.For(leases, unlistedLease(roster)) {
		return nil, nil
	}
	if <-leases.Done(); ctx.Err() != nil {
		return nil, ErrLeaseLeft
	}
	return lapsed, nil
}

// unlistedLease returns how much may be left of the lease of a gateway that has been removed, or given another address.
func unlistedLease(r *protocol.Roster) time.Duration {
	if r.Version == 0 {
		return 0
	}
	return protocol.Lease + protocol.LeaseMargin - time.Duration(r.AgeMs)*time.Millisecond
}

// Seal returns once history has all changes so far, where a recovery finds them. A network without history can't be recovered.
func Seal(ctx context.Context, n *peers.Network) error {
	ctx, cancel := context.WithTimeout(ctx, sealWait)
	defer cancel()
	if len(n.History()) == 0 {
		return nil
	}
	head, err := n.Latest(ctx)
	if err != nil {
		return err
	}
	for answered := true; answered && wait.For(ctx, entry.BlockInterval); {
		health.AskAll(n.History(), protocol.SealThrough, &protocol.BlockRequest{Number: head.Block})
		stores := health.AskAll(n.History(), protocol.Sealed, &protocol.None{})
		for _, store := range stores {
			if store.Confirmed && store.EndBlock >= head.Block {
				return nil
			}
		}
		answered = len(stores) > 0
	}
	return fmt.Errorf("no history node has sealed block %d yet", head.Block)
}

// awaitGateways returns those that have not reached a version of the teams when the context ends.
func awaitGateways(ctx context.Context, n *peers.Network, version uint64) (unconfirmed []string) {
	gateways := n.WithRole(cluster.Gateway)
	late := make(chan string, len(gateways))
	for _, gateway := range gateways {
		go func() {
			for ; ctx.Err() == nil; wait.For(ctx, 20*time.Millisecond) {
				if health, err := protocol.Health.Call(ctx, gateway.Peer, &protocol.None{}); err == nil && health.TeamsVersion >= version {
					late <- ""
					return
				}
			}
			late <- gateway.Name
		}()
	}
	for range gateways {
		if name := <-late; name != "" {
			unconfirmed = append(unconfirmed, name)
		}
	}
	slices.Sort(unconfirmed)
	return unconfirmed
}
