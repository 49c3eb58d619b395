package runner

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
)

// A replica takes no part of a result on the runner's word. It gets the whole outcome, works out its digest, and cuts out the
// group's part by the log's placement. A relay then compares the digest with the settlement's, and the record and the payer
// with the entry's. Whatever fails one of these steps, the replica runs itself.

// Share returns what a runner tells of an Encoded result: the same, but with the whole outcome. It may use the buffer.
func Share(buffer *[]byte, r *protocol.Result, whole *entry.Outcome) []byte {
	if isWhole(r.Outcome, whole) {
		return r.Encoded
	}
	shared := *r
	shared.Outcome = whole
	*buffer = stored.AppendResult((*buffer)[:0], &shared)
	return slices.Clone(*buffer)
}

func isWhole(kept, whole *entry.Outcome) bool {
	return len(kept.Changes) == len(whole.Changes) && len(kept.Code) == len(whole.Code)
}

// Unpack returns what a page says of a group's entries after a position, in log order. It leaves out results that can't be right.
// The others count only once a relay has matched their Sums.
func Unpack(page []protocol.Stretch, after entry.Position, g entry.Group, placed *placement.Map) (told []schedule.Told, _ error) {
	var digested []byte
	for _, s := range page {
		plain, err := packing.Decompress(nil, s.Data, limits.FrameBytes)
		if err != nil {
			return nil, err
		}
		in := packing.Read(plain)
		told = slices.Grow(told, countItems(in))
		for in.Left() > 0 {
			t := schedule.Told{Position: entry.Position(in.Number())}
			encoded := in.Bytes()
			if err := stored.Result(encoded, &t.Result); err != nil {
				return nil, err
			}
			if t.Result.Outcome == nil || t.Result.Record.Position != t.Position {
				return nil, packing.ErrMalformed
			}
			if t.Result.Encoded = encoded; t.Position > after && cut(&t, g, placed, &digested) {
				told, after = append(told, t), t.Position
			}
		}
		if err := in.Close(); err != nil {
			return nil, err
		}
	}
	return told, nil
}

// cut sums up a result, and leaves only the group's part of it. It reports false if the result has anything that the sum would not vouch for.
func cut(t *schedule.Told, g entry.Group, placed *placement.Map, buffer *[]byte) bool {
	r, whole := &t.Result, t.Result.Outcome
	*buffer = whole.AppendDigested((*buffer)[:0])
	if hasMoves := len(r.Moved)+len(r.Owners) > 0; hasMoves || xxhash.Sum64(*buffer) != whole.Digest || !hasTrueGroups(whole, placed) {
		return false
	}
	t.Sum = protocol.SumOf(&r.Record, r.Payer, whole.Digest)
	if kept := whole.Keep(g); !isWhole(kept, whole) {
		r.Outcome, r.Encoded = kept, nil
	}
	return true
}

// hasTrueGroups checks what the digest leaves out: which group hosts each change and each event.
func hasTrueGroups(o *entry.Outcome, placed *placement.Map) bool {
	hosts := func(g entry.Group, address common.Address) bool {
		host, _ := placed.At(address, o.Position)
		return g == host
	}
	return !slices.ContainsFunc(o.Changes, func(c entry.Change) bool { return !hosts(c.Group, c.Key.Address) }) &&
		!slices.ContainsFunc(o.Logs, func(log entry.Log) bool { return !hosts(log.Group, log.Address) })
}

// Sums returns those of the results, for a relay to match.
func Sums(told []schedule.Told) []protocol.ResultSum {
	sums := make([]protocol.ResultSum, len(told))
	for i := range told {
		sums[i] = protocol.ResultSum{Position: told[i].Position, Sum: told[i].Sum}
	}
	return sums
}

// KeepMatched deletes the results whose Sums a relay has not matched.
func KeepMatched(told []schedule.Told, matched []bool) []schedule.Told {
	kept := told[:0]
	for i := range min(len(told), len(matched)) {
		if matched[i] {
			kept = append(kept, told[i])
		}
	}
	return kept
}

func countItems(in packing.Reader) (n int) {
	for ; in.Left() > 0; n++ {
		_, _ = in.Number(), in.Bytes()
	}
	return n
}
