package store

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The records. An epoch is a stretch of positions, named by the one before it;
// "last" is the highest position that a record speaks of.
//
//	c hash                    code
//	h epoch l address last    the packs in which the address logged, in one spill
//	h epoch v key last        the key's changes in one spill: position and value before
//	h epoch z key             the key became zero
//	k team contract           a total of credit: position and bytes
//	n key                     the newest version: position and value
//	o key                     the key's owner, unless that is the usual one
//	r last                    a pack: the tally so far, then a few results
//	s                         the head
//	t                         the proof of a batch that covers the head
//	t c                       who has computed the results: see Checks
//	u contract                its usual owner, and whether a key has had another
//
// Results and the proof begin with their version: see package stored. The other records have had
// one layout in every version, so another layout needs another letter.
//
// So the present costs one point lookup, a changed key two records for each spill,
// and everything that expires lies in two spans that a range deletion removes.
const (
	codeSpace    = 'c'
	historySpace = 'h'
	creditSpace  = 'k'
	newestSpace  = 'n'
	ownerSpace   = 'o'
	packSpace    = 'r'
	usualSpace   = 'u'

	logSpace     = 'l'
	versionSpace = 'v'
	zeroSpace    = 'z'
)

var (
	checksKey    = []byte{'t', 'c'} // beside the head, so that a spill's table spans no more keys
	headKey      = []byte{'s'}
	proofKey     = []byte{'t'}
	zero         common.Hash
	errMalformed = errors.New("malformed record")
)

const maxKeyBytes = common.AddressLength + 1 + common.HashLength

func appendKey(b []byte, k *entry.Key) []byte {
	b = append(append(b, k.Address[:]...), byte(k.Kind))
	if k.Kind == entry.Storage {
		b = append(b, k.Slot[:]...)
	}
	return b
}

func parseKey(b []byte) (k entry.Key) {
	b = b[copy(k.Address[:], b):]
	k.Kind = entry.Kind(b[0])
	copy(k.Slot[:], b[1:])
	return k
}

func appendPosition(b []byte, p entry.Position) []byte {
	return binary.BigEndian.AppendUint64(b, uint64(p))
}

func codeKey(hash common.Hash) []byte            { return append([]byte{codeSpace}, hash[:]...) }
func newestKey(b []byte, k *entry.Key) []byte    { return appendKey(append(b, newestSpace), k) }
func packKey(b []byte, p entry.Position) []byte  { return appendPosition(append(b, packSpace), p) }
func epochKey(b []byte, e entry.Position) []byte { return appendPosition(append(b, historySpace), e) }

func ownerKey(b []byte, k *entry.Key) []byte    { return appendKey(append(b, ownerSpace), k) }
func contractOwnersKey(a common.Address) []byte { return append([]byte{usualSpace}, a[:]...) }

func versionsKey(b []byte, epoch entry.Position, k *entry.Key, last entry.Position) []byte {
	return appendPosition(appendKey(append(epochKey(b, epoch), versionSpace), k), last)
}

func logsKey(b []byte, epoch entry.Position, address common.Address, last entry.Position) []byte {
	return appendPosition(append(append(epochKey(b, epoch), logSpace), address[:]...), last)
}

func splitHistoryKey(key []byte) (epoch entry.Position, space byte, rest []byte) {
	return entry.Position(binary.BigEndian.Uint64(key[1:])), key[9], key[10:]
}

// A head describes the stored prefix. It is immutable once readers can see it.
type head struct {
	started    bool
	position   entry.Position
	oldest     entry.Position
	lastResult entry.Position
	tally      protocol.Tally
	epochs     []entry.Position // ascending, never empty

	// The last result's block says which side of the log the state is of, also once the result is pruned.
	lastBlock     uint64
	lastBlockHash common.Hash

	// The database is as of position spilled. The results since are in memory.
	spilled entry.Position
	packs   []pack
	open    pack

	// tallies has those after each of the last few results. The audit asks for such a tally every second, and a pack is slow to decode.
	tallies []tallied
}

type tallied struct {
	position entry.Position
	protocol.Tally
}

// A pack is the tally so far, and then a few results. It is plain while it is open.
type pack struct {
	last              entry.Position
	loggers           []common.Address
	plain, compressed []byte
}

func (h *head) epoch() entry.Position { return h.epochs[len(h.epochs)-1] }

// epochsFrom returns the epochs that may hold positions from p on.
func (h *head) epochsFrom(p entry.Position) []entry.Position {
	epochs := h.epochs
	for len(epochs) > 1 && epochs[1] < p {
		epochs = epochs[1:]
	}
	return epochs
}

func (h *head) encode() []byte {
	b := append(binary.BigEndian.AppendUint64(appendTally(nil, h.tally), h.lastBlock), h.lastBlockHash[:]...)
	for _, p := range append([]entry.Position{h.position, h.oldest, h.lastResult}, h.epochs...) {
		b = appendPosition(b, p)
	}
	return b
}

func (h *head) decode(b []byte) error {
	ps, err := parsePositions(nil, b[min(len(b), tallyBytes+8+common.HashLength):])
	if err != nil || len(ps) < 4 {
		return errMalformed
	}
	*h = head{started: true, position: ps[0], oldest: ps[1], lastResult: ps[2], tally: parseTally(b), epochs: ps[3:], spilled: ps[0]}
	h.lastBlock, h.lastBlockHash = binary.BigEndian.Uint64(b[tallyBytes:]), common.Hash(b[tallyBytes+8:])
	return nil
}

const tallyBytes = 24

func appendTally(b []byte, t protocol.Tally) []byte {
	for _, n := range [...]uint64{t.Results, t.State, t.Outcomes} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

func parseTally(b []byte) protocol.Tally {
	return protocol.Tally{Results: binary.BigEndian.Uint64(b), State: binary.BigEndian.Uint64(b[8:]), Outcomes: binary.BigEndian.Uint64(b[16:])}
}

func parsePositions(positions []entry.Position, b []byte) ([]entry.Position, error) {
	if len(b)%8 != 0 {
		return nil, errMalformed
	}
	for ; len(b) > 0; b = b[8:] {
		positions = append(positions, entry.Position(binary.BigEndian.Uint64(b)))
	}
	return positions, nil
}

// appendItem and cutItem encode the element of every list: a position and some bytes.
func appendItem(b []byte, p entry.Position, body []byte) []byte {
	b = binary.AppendUvarint(b, uint64(p))
	return append(binary.AppendUvarint(b, uint64(len(body))), body...)
}

func cutItem(b []byte) (p entry.Position, body, rest []byte, err error) {
	position, n := binary.Uvarint(b)
	if n <= 0 {
		return 0, nil, nil, errMalformed
	}
	size, m := binary.Uvarint(b[n:])
	if m <= 0 || size > uint64(len(b)-n-m) {
		return 0, nil, nil, errMalformed
	}
	b = b[n+m:]
	return entry.Position(position), b[:size], b[size:], nil
}

// A version is a key's value and the position that wrote it.
type version struct {
	position entry.Position
	value    common.Hash
}

func (v *version) append(b []byte) []byte {
	return appendItem(b, v.position, common.TrimLeftZeroes(v.value[:]))
}

func (v *version) decode(b []byte) error {
	position, digits, _, err := cutItem(b)
	*v = version{position, common.BytesToHash(digits)}
	return err
}

// Weight is what a key adds to the state's digest.
func Weight(k *entry.Key, value *common.Hash) uint64 {
	if *value == zero {
		return 0
	}
	var b [maxKeyBytes + common.HashLength]byte
	return xxhash.Sum64(append(appendKey(b[:0], k), value[:]...))
}

// count adds a result to a tally. The genesis counts only for its state.
func count(t *protocol.Tally, r *protocol.Result) {
	if r.Record.Position > 0 {
		t.Results++
		t.Outcomes += r.Outcome.Digest
	}
	changes := Effects(r)
	for i := range changes {
		if c := &changes[i]; c.Before != c.After {
			t.State += Weight(&c.Key, &c.After) - Weight(&c.Key, &c.Before)
		}
	}
}
