package division

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A census has at most so many calls and loose contracts, and so many keys of one call.
	mostCalls, mostLoose, mostKeys = 4096, 64, 64

	// A call costs its node about callLoad µs, and keyLoad for each key.
	callLoad, keyLoad = 20, 8
)

// A key of a census has its contract's hash in the high half, then a hash of the whole key, and a bit that says whether it is written.
type key uint64

func contractOf(address *common.Address) uint32 {
	return uint32(entry.Mix(0, binary.LittleEndian.Uint64(address[12:])) >> 32)
}

func keyOf(c *entry.Claim, contract uint32) key {
	hash := entry.Mix(uint64(contract)<<8|uint64(c.Kind), binary.LittleEndian.Uint64(c.Slot[24:]))
	k := key(contract)<<32 | key(hash>>33<<1)
	if c.Write {
		k |= 1
	}
	return k
}

func (k key) contract() uint32 { return uint32(k >> 32) }
func (k key) hash() uint32     { return uint32(k) >> 1 }
func (k key) isWritten() bool  { return k&1 != 0 }

// A Tally gathers a node's next census. Its zero value is ready, and it is safe for concurrent use.
type Tally struct {
	isOn  atomic.Bool // there is more than one seat
	calls atomic.Int32

	mu     sync.Mutex
	census protocol.Census
}

// Note takes an offer. isLoose says whether no prediction follows a contract's values.
func (t *Tally) Note(o *protocol.Offered, nonce uint64, family protocol.Family, isLoose func(common.Address) bool) {
	if !t.isOn.Load() || t.calls.Load() >= mostCalls {
		return
	}
	call := protocol.Call{Family: family, Sender: contractOf(&o.Sender), IsEarly: o.Next < nonce, Load: uint16(callLoad + keyLoad*min(len(o.Keys), 4096))}
	keys, loose := make([]uint64, 0, mostKeys), make([]uint32, 0, 8)
	var last *entry.Claim
	var contract uint32
	var isOfLoose, writesLoose, writesOther bool
	for i := range o.Keys {
		c := &o.Keys[i]
		if c.AsOf == entry.Forever && !c.Write {
			continue
		}
		if last == nil || last.Address != c.Address {
			last, contract = c, contractOf(&c.Address)
			if isOfLoose = isLoose(c.Address); isOfLoose {
				loose = append(loose, contract)
			}
		}
		if mayWrite := c.Write || !o.Run.Succeeded; mayWrite {
			writesLoose, writesOther = writesLoose || isOfLoose, writesOther || !isOfLoose
		}
		if !isOfLoose && len(keys) < mostKeys {
			keys = append(keys, uint64(keyOf(c, contract)))
		}
	}
	if call.IsLight = writesLoose && !writesOther; call.IsLight {
		keys = keys[:0]
	}
	call.Keys = uint16(len(keys))

	t.mu.Lock()
	defer t.mu.Unlock()
	census := &t.census
	census.Calls, census.Keys = append(census.Calls, call), append(census.Keys, keys...)
	for _, contract := range loose {
		if len(census.Loose) < mostLoose && !slices.Contains(census.Loose, contract) {
			census.Loose = append(census.Loose, contract)
		}
	}
	t.calls.Add(1)
}

func (t *Tally) setOn(isOn bool) {
	if t.isOn.Load() != isOn { // a store would make the cores share a line of memory
		t.isOn.Store(isOn)
		t.take()
	}
}

func (t *Tally) hasCalls() bool { return t.calls.Load() > 0 }

func (t *Tally) take() *protocol.Census {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken := t.census
	t.census = protocol.Census{Calls: make([]protocol.Call, 0, len(taken.Calls)), Keys: make([]uint64, 0, len(taken.Keys))}
	t.calls.Store(0)
	return &taken
}
