package relay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	// Claims are counted in a sample of the entries, so that looking costs the same at any load.
	sampleEntries = 1000
	sampleClaims  = 64
	listLength    = 8
)

func (r *Relay) activity(_ context.Context, request *protocol.ActivityRequest) (*protocol.ActivityReply, error) {
	reply := &protocol.ActivityReply{NextBlocks: r.recent.nextBlocks(request.Hosts)}
	batches, blocks := r.recent.lastSecond()
	each := float64(entry.BlocksPerSecond) / float64(max(blocks, 1))
	var entries []entry.PackedEntry
	for _, b := range batches {
		entries = append(entries, b.Entries...)
		for _, s := range b.Settled {
			if s.Verdict() == entry.Void {
				reply.VoidRate += each
			}
		}
	}
	reply.Rate = each * float64(len(entries))
	for _, e := range entries {
		for g := range e.Groups() {
			for int(g) >= len(reply.GroupRates) {
				reply.GroupRates = append(reply.GroupRates, 0)
			}
			reply.GroupRates[g] += each
		}
	}
	reply.Contracts, reply.Keys = hottest(entries, each)
	for _, e := range slices.Backward(entries[max(0, len(entries)-listLength):]) {
		reply.Latest = append(reply.Latest, protocol.Sighting{Position: e.Position(), Hash: e.Hash(), Groups: slices.Collect(e.Groups())})
	}
	return reply, nil
}

// hottest returns the contracts whose code is claimed most, and the keys that are written most.
func hottest(entries []entry.PackedEntry, each float64) (contracts, keys []protocol.Heat) {
	code, writes := heats{}, heats{}
	var e entry.Entry
	stride := len(entries)/sampleEntries + 1
	for i := 0; i < len(entries); i += stride {
		if entries[i].UnpackInto(&e, &entry.BlockInfo{}) != nil {
			continue
		}
		for _, c := range e.Claims[:min(len(e.Claims), sampleClaims)] {
			if c.Kind == entry.Code && c.Value != [32]byte{} {
				code.add(&c, each*float64(stride))
			} else if c.Write && c.Kind != entry.Logs {
				writes.add(&c, each*float64(stride))
			}
		}
	}
	return code.top(), writes.top()
}

type heats map[entry.Key]protocol.Heat

func (h heats) add(c *entry.Claim, rate float64) {
	h[c.Key] = protocol.Heat{Key: c.Key, Group: c.Group, Rate: h[c.Key].Rate + rate}
}

func (h heats) top() []protocol.Heat {
	all := slices.SortedFunc(maps.Values(h), func(a, b protocol.Heat) int {
		return cmp.Or(cmp.Compare(b.Rate, a.Rate), a.Key.Address.Cmp(b.Key.Address), a.Key.Slot.Cmp(b.Key.Slot))
	})
	return all[:min(len(all), listLength)]
}

// lastSecond returns the batches of the last sealed blocks that are whole in memory, and how many blocks those are.
func (m *recent) lastSecond() (batches []*logstore.Batch, blocks uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	list := m.batches.list
	if len(list) == 0 || list[0].Header.Block == m.head.Block {
		return nil, 0
	}
	blocks = min(entry.BlocksPerSecond, m.head.Block-list[0].Header.Block-1)
	start := func(block uint64) int {
		return sort.Search(len(list), func(i int) bool { return list[i].Header.Block >= block })
	}
	return slices.Clone(list[start(m.head.Block-blocks):start(m.head.Block)]), blocks
}

func (m *recent) nextBlocks(hosts []protocol.HostProgress) []uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	blocks := make([]uint64, len(hosts))
	for i, host := range hosts {
		if next := m.share(host.Group).after(host.Position); len(next) > 0 {
			blocks[i] = next[0].batch.Header.Block
		}
	}
	return blocks
}
