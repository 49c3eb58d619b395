package main

import (
	"context"
	"fmt"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/membership"
)

// regrouping splits a group, and removes first the old group and then the new. So the removed number is once below other groups', and once the highest.
func regrouping(s *stage) {
	old, added := entry.Group(s.r.IntN(groups)), entry.Group(groups)
	s.regroup(fmt.Sprintf("group %d is split", old), func(ctx context.Context, e *membership.Editor) error { return e.SplitGroup(ctx, old, nil, false) })
	for _, g := range []entry.Group{old, added} {
		s.regroup(fmt.Sprintf("group %d is removed", g), func(ctx context.Context, e *membership.Editor) error {
			return e.RemoveGroups(ctx, []entry.Group{g}, nil, false)
		})
	}
	s.strike(minor(s.gateways[0].name), killed, 1) // it must learn of the removals anew
}

// regroup interrupts a command and runs it again, while the leader fails.
func (s *stage) regroup(what string, command func(context.Context, *membership.Editor) error) {
	m, after, interruptAfter := pick(s.r, []mishap{killed, paused, cutOff}), 2*s.r.Float64(), time.Duration(s.r.IntN(2000))*time.Millisecond
	together(func() {
		s.edit(Fault{What: what, Class: tolerated, Move: true}, func(ctx context.Context, e *membership.Editor) error {
			interrupted, cancel := context.WithTimeout(ctx, interruptAfter)
			defer cancel()
			if command(interrupted, e) == nil {
				return nil
			}
			return command(ctx, e)
		})
	}, func() { s.rest(after); s.strike(minor(s.leader()...), m, 2) })
	s.rest(4)
}
