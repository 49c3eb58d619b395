package node

import (
	"context"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// This file gives a role its node's roster.Keeper.

// Roster returns the newest roster that the node knows, and a channel that closes when there is a newer.
func (e *Env) Roster() (protocol.Roster, <-chan struct{}) { return e.roster.Current() }

// Learn is roster.Keeper's.
func (e *Env) Learn(r *protocol.Roster) error { return e.roster.Learn(r) }

// Believes is roster.Keeper's.
func (e *Env) Believes(ctx context.Context, r *protocol.Roster) bool {
	return e.roster.Believes(ctx, r)
}

// Meet is roster.Keeper's.
func (e *Env) Meet(ctx context.Context, other *peers.Member) { e.roster.Meet(ctx, other) }

// SeekRoster is roster.Keeper's Seek.
func (e *Env) SeekRoster(ctx context.Context, learn func(*protocol.Roster)) {
	e.roster.Seek(ctx, learn)
}

// RequireLease is roster.Keeper's.
func (e *Env) RequireLease() { e.roster.RequireLease() }

// AwaitLog waits until the node knows which log it follows. Only then may it take
// anything from others, or it could not tell later where its data came from.
func (e *Env) AwaitLog(ctx context.Context) error {
	for {
		r, changed := e.Roster()
		if r.Log != 0 {
			return nil
		}
		e.SetNotReady("waiting for the sequencers to name their log")
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
