package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/lab/fault"
)

// fullDisks takes a group's hosts into their reserve, and then past their floor. One command must bring the group to other machines.
func fullDisks(s *stage) {
	const size, inReserve, pastFloor = 1 << 30, 80 << 20, 8 << 20
	g := s.r.IntN(groups)
	hosts, folders := s.group(g), map[string]string{}
	for _, name := range hosts {
		folders[name] = launch.NodeFolder(s.sites[s.machineOf(name)].config.Dir, name)
	}
	s.persist(s.client("filler", true), s.r, s.fresh().sign(s.r, s.tieOnce(g)), s.one(s.r), 0)
	leave := func(free int64) {
		for name, dir := range folders {
			taken := size - free - fault.FolderBytes(dir)
			s.board.Set([]string{name}, func(c *fault.Condition) { c.DiskBytes, c.TakenBytes = size, taken })
		}
	}
	f := s.down(g)
	f.What, f.FillsDisks = fmt.Sprintf("the disks of group %d fill, and a balance takes it to other machines", g), true
	s.edit(f, func(ctx context.Context, e *membership.Editor) error {
		leave(inReserve)
		s.awaitAdding(g, false)
		s.checkWhatGoesOn(g)
		leave(pastFloor)
		s.wait(short + 4*time.Second) // so that the log no longer continues what is durable
		if err := e.Balance(ctx, membership.Bytes, false); err != nil {
			return err
		}
		s.introduce(e.File.Nodes)
		s.record.note("K23", !slices.ContainsFunc(s.group(g), func(name string) bool { return folders[name] != "" }), "after the balance, the group has %v", s.group(g))
		s.awaitAdding(g, true)
		return errors.Join(s.checkWhole(e.File.Nodes), s.awaitRoster(ctx, e, func(r *protocol.Roster) bool {
			return r.Fleet.Find(func(m protocol.MachineState) bool { return len(m.Leftovers) > 0 }) == nil
		}))
	})
	for name, dir := range folders {
		_, err := os.Stat(dir)
		s.record.note("K23", errors.Is(err, fs.ErrNotExist), "the folder of %s is still there", name)
	}
}

// awaitAdding pays new addresses of a group, which adds to its state, until that is taken or else refused for lack of room.
func (s *stage) awaitAdding(g int, isTaken bool) {
	c, r := s.client("filler", true), s.random()
	for deadline := time.Now().Add(patience); s.ctx.Err() == nil; s.wait(200 * time.Millisecond) {
		payer, payee := s.take(r), s.fresh().address
		for groupOf(payee) != g {
			payee = s.fresh().address
		}
		if !payer.funded {
			continue
		}
		answer := s.submit(c, pick(r, s.gateways), payer.sign(r, payment(payer.address, payee, 1)))
		if answer.found() {
			s.giveBack(payer)
		}
		isRight := isTaken && answer.found() || !isTaken && answer.says("the disks of group")
		if isRight || time.Now().After(deadline) {
			s.record.note("K23", isRight, "a payment to a new address should be taken: %v, but %v", isTaken, answer)
			return
		}
	}
}

// checkWhatGoesOn has a new sender of a full group change a slot there that is filled already.
func (s *stage) checkWhatGoesOn(g int) {
	r, sender := s.random(), s.fresh()
	for groupOf(sender.address) != g {
		sender = s.fresh()
	}
	answer := s.submit(s.client("filler", true), pick(r, s.gateways), sender.sign(r, s.tieOnce(g)))
	s.record.note("K23", answer.found(), "it adds nothing to the full group, but %v", answer)
}

func (s *stage) tieOnce(g int) intent {
	return invoke(s.knots[g], "tie", 0, 99, common.Address{}, 0, 0).reaching(s.knots[g])
}

// judgeFullRefusal wants the group that is named to have been full.
func (j *judge) judgeFullRefusal(c *Call) {
	var group int
	_, err := fmt.Sscanf(c.Error.Message, "the disks of group %d are full", &group)
	wasFull := slices.ContainsFunc(j.inForce(c.Began-aftermath, c.Ended), func(f *Fault) bool { return f.FillsDisks && f.Group == group })
	j.right("S6", c.Ended, err == nil && wasFull, "that group had room: %v", c)
}
