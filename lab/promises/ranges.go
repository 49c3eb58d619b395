package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/sequencer/mover"
)

// rangeMoves goes beyond the fault model, since a group may lose all its disks. Waits are judged only once the moves have ended.
func rangeMoves(s *stage) {
	s.copyDisks(s.names(nil)...)
	var added []cluster.Node
	for i := range 2 {
		added = append(added, cluster.Node{Name: fmt.Sprint("host-4-", i), Role: cluster.Host, Group: entry.Group(groups)})
	}
	s.edit(Fault{What: "a group is added", Class: tolerated}, func(ctx context.Context, e *membership.Editor) error { return e.Add(ctx, added, "", true) })
	s.copyDisks(s.group(groups)...)
	operator := s.dial()
	defer operator.Close()
	s.during(Fault{What: "ranges move", Class: severe, Move: true}, func() {
		moving, stop := context.WithCancel(s.ctx)
		var movers sync.WaitGroup
		for range 3 {
			r := fork(s.r)
			movers.Go(func() { s.moveAtRandom(moving, r) })
		}
		for range 12 {
			g := s.r.IntN(groups + 1)
			hosts := s.group(g)
			switch s.r.IntN(6) {
			case 0:
				s.strike(major(hosts...), pick(s.r, []mishap{killed, paused, powerless}), 14)
			case 1:
				s.strike(major(hosts...), pick(s.r, []mishap{wiped, rolledBack}), 1) // history has it all
			case 2:
				s.strike(major(hosts[:len(hosts)-1]...), pick(s.r, []mishap{wiped, rolledBack}), 1)
			case 3:
				s.strike(major(slices.Concat(s.leader(), hosts)...), pick(s.r, withoutLoss), 2)
			case 4:
				s.strike(major(slices.Concat(s.role(cluster.History, cluster.Relay), hosts)...), pick(s.r, []mishap{killed, powerless}), 4)
			default:
				s.strike(major(hosts...), s.cutFrom("the log", cluster.Sequencer, cluster.Relay), 4)
			}
			s.rest(3)
		}
		stop()
		movers.Wait()
		ctx, cancel := context.WithTimeout(s.ctx, patience)
		defer cancel()
		for {
			moves, err := operator.Moves(ctx)
			if err != nil || len(moves) == 0 {
				s.operated("L9", err, "the end of all moves")
				fmt.Fprintf(s.out, "%8s  the moves have made %d placements\n", seconds(s.record.now()), len(operator.Placement().Placements()))
				break
			}
			s.rest(0.2)
		}
	})
}

// moveAtRandom asks for moves until the context ends, and cancels a third. Many are refused, since they overlap another.
func (s *stage) moveAtRandom(ctx context.Context, r *rand.Rand) {
	operator := s.dial()
	defer operator.Close()
	for ctx.Err() == nil {
		var span entry.Range
		if r.IntN(2) == 0 {
			a := pick(r, []common.Address{s.pool, s.mints[0], s.mints[1], s.tokenA})
			span = entry.Range{First: a, Last: a}
		} else {
			first := r.IntN(8)
			span.First[0] = byte(first * 32)
			for i := range span.Last {
				span.Last[i] = 0xff
			}
			span.Last[0] = byte(min(first+r.IntN(3), 7)*32 + 31)
		}
		request := &protocol.MoveRequest{Range: span, To: entry.Group(r.IntN(groups + 1))}
		if err := mover.Request(ctx, operator, request); err == nil && r.IntN(3) == 0 {
			s.wait(time.Duration(r.IntN(300)) * time.Millisecond)
			request.Cancel = true
			_ = mover.Request(ctx, operator, request) // it may be too late
		}
		s.wait(time.Duration(r.IntN(600)) * time.Millisecond)
	}
}
