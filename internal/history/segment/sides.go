package segment

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
)

// A Side is what two objects of one log show of each other. After a fork, or once a log has gone back
// and run on, it has two sides, which have the same name and other blocks under the same numbers.
type Side int

const (
	Unlinked  Side = iota // nothing in the one refers to the other
	SameSide              // the one that ends first is part of the other's past
	OtherSide             // they must never be part of one history
)

func sideIf(same bool) Side {
	if same {
		return SameSide
	}
	return OtherSide
}

// An Object is an open segment or merged index, with its name.
type Object struct {
	Ref
	*File
}

// Compare asks the object that ends later about the other's last block, whose hashes vouch for all blocks before it.
//
// Segments that overlap or meet are compared by a batch's hash, which covers everything. Indexes, and segments with a
// short gap between them, are compared by a block's hash. That covers only the blocks' times, but sides that ran one after the other differ in those.
func Compare(ctx context.Context, earlier, later Object) (Side, error) {
	if earlier.LastBlock > later.LastBlock {
		earlier, later = later, earlier
	}
	number := earlier.LastBlock
	if earlier.Level > 0 {
		return compareWithIndex(ctx, later, earlier)
	} else if later.Level > 0 {
		return compareWithIndex(ctx, earlier, later)
	}
	own, err := earlier.Block(ctx, number)
	if err != nil {
		return Unlinked, err
	}
	switch nearest, err := later.Block(ctx, max(number, later.FirstBlock)); {
	case err != nil:
		return Unlinked, err
	case nearest.Number == number:
		return sideIf(nearest.Hash == own.Hash), nil
	case nearest.Number == number+1:
		return sideIf(nearest.Parent == own.Hash && nearest.First == own.Last+1), nil
	}
	return later.SideOf(ctx, number, own.Ancestry.Hash())
}

func compareWithIndex(ctx context.Context, o, index Object) (Side, error) {
	number := min(o.LastBlock, index.LastBlock)
	hash, known, err := o.hashOf(ctx, number)
	if !known {
		return Unlinked, err
	}
	return index.SideOf(ctx, number, hash)
}

// SideOf compares the object with a block that has this number and hash, if that is among its own, or shortly before a segment's.
func (o Object) SideOf(ctx context.Context, number uint64, hash common.Hash) (Side, error) {
	if o.Level == 0 || number < o.FirstBlock || number > o.LastBlock {
		own, known, err := o.hashOf(ctx, number)
		if !known {
			return Unlinked, err
		}
		return sideIf(own == hash), nil
	}
	found, err := o.File.Last(ctx, InBlock(hash), number)
	if err != nil {
		return Unlinked, err
	}
	return sideIf(found == number), nil
}

// hashOf returns that of one of a segment's blocks, or of one that the ancestry of its first reaches.
func (o Object) hashOf(ctx context.Context, number uint64) (_ common.Hash, known bool, _ error) {
	if o.Level > 0 || number == 0 || number > o.LastBlock {
		return common.Hash{}, false, nil
	}
	b, err := o.Block(ctx, max(number, o.FirstBlock))
	if err != nil {
		return common.Hash{}, false, err
	} else if b.Number == number {
		return b.Ancestry.Hash(), true, nil
	}
	first, hashes := b.Ancestry.Hashes()
	if number < first || number-first >= uint64(len(hashes)) {
		return common.Hash{}, false, nil
	}
	return hashes[number-first], true, nil
}
