package relay

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/relay/logstore"
)

const (
	// Claims are counted in a sample of the entries, so that looking costs the same at any load.
	sampleEntries = 1000
	sampleClaims  = 64
	listLength    = 8

	// For one account, about so many bytes of entries are searched, and so many of those that name it are decoded.
	searchedBytes, decodedBytes = 32 << 20, 1 << 20
	mostKeyUses                 = 32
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

func (r *Relay) contention(_ context.Context, request *protocol.ContentionRequest) (*protocol.ContentionReply, error) {
	began := time.Now()
	batches, blocks := r.recent.lastSecond()
	var entries []entry.PackedEntry
	voids := map[entry.Position]bool{}
	for _, b := range batches {
		entries = append(entries, b.Entries...)
		for _, s := range b.Settled {
			if s.Verdict() == entry.Void {
				voids[s.Position()] = true
			}
		}
	}
	reply := contentionOf(request.Address, entries, voids, float64(entry.BlocksPerSecond)/float64(max(blocks, 1)))
	reply.WorkMicros = uint32(time.Since(began).Microseconds())
	return reply, nil
}

// contentionOf counts each entry as so much of a rate. An entry's claims have their addresses as they are, so a search of its bytes misses none.
func contentionOf(address common.Address, entries []entry.PackedEntry, voids map[entry.Position]bool, each float64) *protocol.ContentionReply {
	entries, searchedOneIn := thinOut(entries, searchedBytes)
	entries = slices.DeleteFunc(entries, func(e entry.PackedEntry) bool { return !bytes.Contains(e, address[:]) })
	entries, decodedOneIn := thinOut(entries, decodedBytes)
	each *= searchedOneIn * decodedOneIn

	reply, uses := &protocol.ContentionReply{IsSample: searchedOneIn*decodedOneIn > 1}, map[entry.Key]protocol.KeyUse{}
	var e entry.Entry
	for _, packed := range entries {
		if packed.UnpackInto(&e, &entry.BlockInfo{}) != nil || !slices.ContainsFunc(e.Claims, func(c entry.Claim) bool { return c.Address == address }) {
			continue
		}
		if reply.Rate += each; voids[e.Position] {
			reply.VoidRate += each
		}
		for i := range e.Claims {
			if c := &e.Claims[i]; c.Address == address && c.Kind != entry.Logs {
				uses[c.Key] = withClaim(uses[c.Key], c, each)
			}
		}
	}
	maps.DeleteFunc(uses, func(_ entry.Key, use protocol.KeyUse) bool { return use.Writes+use.Waits == 0 })
	keys := slices.SortedFunc(maps.Values(uses), func(a, b protocol.KeyUse) int {
		return cmp.Or(cmp.Compare(b.Waits, a.Waits), cmp.Compare(b.Writes, a.Writes), cmp.Compare(a.Key.Kind, b.Key.Kind), a.Key.Slot.Cmp(b.Key.Slot))
	})
	reply.Keys = keys[:min(len(keys), mostKeyUses)]
	return reply
}

func withClaim(use protocol.KeyUse, c *entry.Claim, each float64) protocol.KeyUse {
	if use.Key = c.Key; c.Write {
		use.Writes += each
	} else {
		use.Reads += each
	}
	if c.Writer != 0 {
		use.Waits += each
	}
	return use
}

// thinOut keeps about so many bytes of entries, in their list's memory, and says how many each then stands for.
// It goes by a hash of their places, since every nth could fall in step with the traffic.
func thinOut(entries []entry.PackedEntry, mostBytes int) (kept []entry.PackedEntry, oneIn float64) {
	size := 0
	for _, e := range entries {
		size += len(e)
	}
	stride, kept := uint64(size/mostBytes+1), entries[:0]
	for i, e := range entries {
		if entry.Mix(0, uint64(i))>>32%stride == 0 {
			kept = append(kept, e)
		}
	}
	return kept, float64(max(len(entries), 1)) / float64(max(len(kept), 1))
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
