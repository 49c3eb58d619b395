package sim

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A source is the dryrun.Source of a gateway. If that does not know of a move yet, the old group seems silent.
type source struct{ *gateway }

func (s source) groupOf(k entry.Key, at entry.Position) entry.Group {
	g, _ := s.w.log.placements[s.head.Placements].At(k.Address, at)
	return g
}

func (s source) Witness(_ context.Context, wants []protocol.Want) ([]dryrun.Answer, error) {
	if answers := s.gather(wants, entry.Forever, (*host).witness); answers != nil {
		return answers, nil
	}
	return nil, dryrun.Blocked{Group: s.groupOf(wants[0].Key, entry.Forever)}
}

func (s source) Read(_ context.Context, at entry.Position, keys []entry.Key) ([]dryrun.Answer, error) {
	wants := make([]protocol.Want, len(keys))
	for i, k := range keys {
		wants[i] = protocol.Want{Key: k, After: at}
	}
	for ; ; s.sleep(4 * pollEvery) {
		if answers := s.gather(wants, at, (*host).read); answers != nil {
			return answers, nil
		}
	}
}

// gather asks each key's group. It returns nil if the first key's is silent.
func (s source) gather(wants []protocol.Want, at entry.Position, answer func(*host, []protocol.Want) ([]entry.Witness, status)) []dryrun.Answer {
	answers := make([]dryrun.Answer, len(wants))
	var asked []entry.Group
	for _, want := range wants {
		g := s.groupOf(want.Key, at)
		if slices.Contains(asked, g) {
			continue
		}
		asked = append(asked, g)
		var share []protocol.Want
		var indices []int
		for i, want := range wants {
			if s.groupOf(want.Key, at) == g {
				share, indices = append(share, want), append(indices, i)
			}
		}
		witnesses, _ := askGroup(s.node, g, func(h *host) ([]entry.Witness, status) { return answer(h, share) })
		for i, witness := range witnesses {
			answers[indices[i]] = dryrun.Answer{Witness: witness, Found: true}
		}
		if !answers[0].Found {
			return nil
		}
	}
	return answers
}

func (s source) Code(_ context.Context, address common.Address, hash common.Hash) ([]byte, error) {
	g := s.groupOf(entry.Key{Address: address}, entry.Forever)
	code, _ := ask(s.node, s.w.groups[g], func(h *host) ([]byte, status) { return h.ownCode(hash) })
	if code == nil {
		code, _ = ask(s.node, s.w.sequencers, relay(0, func(protocol.Head) []byte { return s.w.log.code[hash] }))
	}
	if code == nil {
		return nil, dryrun.Blocked{Group: g}
	}
	return code, nil
}
