package recovery

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/backup"
)

// A Target is where the operator wants the log to end: with the last block that has no later position, or that is before a time.
// History keeps no hash of a part of a block, so only whole blocks are kept. At most one field is set.
type Target struct {
	Position entry.Position
	Time     time.Time
}

// ParseTarget takes a position, or a time with its zone.
func ParseTarget(text string) (Target, error) {
	if position, err := strconv.ParseUint(text, 10, 64); err == nil && position > 0 {
		return Target{Position: entry.Position(position)}, nil
	}
	if t, err := time.Parse(time.RFC3339, text); err == nil && t.Unix() > 0 {
		return Target{Time: t}, nil
	}
	return Target{}, fmt.Errorf("%q is neither a position, such as 81234, nor a time with its zone, such as 2027-01-10T09:30:00Z", text)
}

func (t Target) IsZero() bool { return t.Position == 0 && t.Time.IsZero() }

func (t Target) String() string {
	if t.Position > 0 {
		return fmt.Sprint("position ", t.Position)
	}
	return t.Time.UTC().Format(time.RFC3339)
}

// excludes is true of a block and of all after it. A block's time is in whole seconds, so none of the target's own second is kept.
func (t Target) excludes(b *segment.Block) bool {
	if t.Position > 0 {
		return b.Last > t.Position
	}
	return int64(b.Time) >= t.Time.Unix()
}

// cut leaves out what follows the target, once the plan has a block that does. It reports whether it has done that now.
func (p *plan) cut(ctx context.Context) (changed bool, _ error) {
	if p.Until.IsZero() || p.isCut {
		return false, nil
	}
	segments := p.sealed.Segments(0)
	first, beyond := 0, len(segments) // the first segment that ends with an excluded block lies between these
	for first < beyond {
		middle := (first + beyond) / 2
		last := &segment.Block{Last: segments[middle].Last}
		if p.Until.Position == 0 {
			var err error
			if last, err = p.sealed.Block(ctx, segments[middle].LastBlock); err != nil {
				return false, fmt.Errorf("looking for %v: %w. Give a position instead", p.Until, err)
			}
		}
		if p.Until.excludes(last) {
			beyond = middle
		} else {
			first = middle + 1
		}
	}
	if first == len(segments) {
		return false, nil
	}
	whole := segments[first]
	start, err := p.startOfSegment(ctx, whole)
	if err != nil {
		return false, fmt.Errorf("reading %s, which has %v: %w", whole.Name(), p.Until, err)
	}
	isAfterGap := first == 0 || segments[first-1].LastBlock+1 < whole.FirstBlock
	if start.Blocks() == 0 && isAfterGap {
		return false, fmt.Errorf("history has no block that ends at %v: the first that it has after that is block %d", p.Until, whole.FirstBlock)
	}
	p.isCut = true
	p.all.DropEndingAfter(whole.FirstBlock + start.Blocks() - 1)
	if start.Blocks() == 0 {
		return true, nil
	}
	ref, data := start.Finish()
	ref.Log = whole.Log // these blocks are as they were
	return true, p.sealed.Put(ctx, ref, data)
}

// startOfSegment returns a draft with those of a segment's blocks that the target keeps.
func (p *plan) startOfSegment(ctx context.Context, ref segment.Ref) (*segment.Builder, error) {
	data, err := backup.ReadSegment(ctx, p.all, ref)
	if err != nil {
		return nil, err
	}
	file, err := segment.Open(ctx, &backup.WholeSegment{Data: data, Pages: map[int64][]byte{}}, ref.Bytes)
	if err != nil {
		return nil, err
	}
	draft := segment.NewBuilder()
	for number := ref.FirstBlock; ; number++ {
		block, err := file.Block(ctx, number)
		if err != nil {
			return nil, err
		}
		if isOfVersion1 := len(block.Batches) == 0; isOfVersion1 || p.Until.excludes(block) { // a new segment would vouch for that release's receipts
			return draft, nil
		}
		code, err := file.Code(ctx, number)
		var records []*segment.Record
		for at := block.First; at <= block.Last && err == nil; at++ {
			var r *segment.Record
			r, err = file.Record(ctx, at)
			records = append(records, r)
		}
		if err != nil {
			return nil, err
		}
		block.Teams = file.Teams() // a recovery keeps every change of the teams, however late
		draft.Add(block, records, code)
	}
}

// notReached is the error for a target that nothing follows. To go on would hide that transactions before it are lost.
func (p *plan) notReached(ctx context.Context) error {
	end := p.sealed.End()
	reaches := fmt.Sprint("position ", end.Last)
	if last, err := p.sealed.Block(ctx, end.LastBlock); err == nil {
		reaches += ", of " + Target{Time: time.Unix(int64(last.Time), 0)}.String()
	}
	return fmt.Errorf("nothing here follows %v: the log ends at %s. Give more survivors with --log, or leave --until out to keep all of it", p.Until, reaches)
}
