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

// Compare asks the object that ends later about the other's last batch, whose hash covers all of the log before it.
//
// Only a batch's hash gives SameSide, so that takes objects that overlap or meet.
// Another tenure gives OtherSide across a gap of any length. The same tenure shows nothing, since a release's fork keeps it.
func Compare(ctx context.Context, earlier, later Object) (Side, error) {
	if earlier.LastBlock > later.LastBlock {
		earlier, later = later, earlier
	}
	end := &earlier.footer
	if seq := min(end.Seq, later.footer.Seq); later.SideOfBatch(seq, end.Tenures.At(seq)) == OtherSide {
		return OtherSide, nil
	}
	return later.SideOfEnd(ctx, earlier.LastBlock, end.Hash)
}

// SideOfBatch compares the object with a batch that has this Seq and Tenure, unless that is beyond its end.
func (f *File) SideOfBatch(seq, tenure uint64) Side {
	own := f.footer.Tenures.At(seq)
	if seq > f.footer.Seq || own == 0 || tenure == 0 {
		return Unlinked
	}
	return sideIf(own == tenure)
}

// SideOfEnd compares the object with a block that has this number, and this hash of its last batch, if that is among its own or just before them.
func (o Object) SideOfEnd(ctx context.Context, number, hash uint64) (side Side, err error) {
	switch {
	case hash == 0 || number > o.LastBlock || number+1 < o.FirstBlock:
		return Unlinked, nil
	case number < o.FirstBlock:
		var parent uint64
		if parent, err = o.parent(ctx); parent != 0 {
			side = sideIf(parent == hash)
		}
	case number == o.LastBlock && o.footer.Hash != 0:
		side = sideIf(o.footer.Hash == hash)
	case o.Level > 0:
		var found []uint64
		found, _, err = o.Search(ctx, lastBatch(hash), number, number, 1)
		side = sideIf(len(found) > 0)
	default:
		var b *Block
		b, err = o.Block(ctx, number)
		side = sideIf(b.Hash == hash)
	}
	if err != nil {
		return Unlinked, err
	}
	return side, nil
}

// SideOfHash compares the file with a batch that has this hash, anywhere in the block with this number.
// It is Unlinked if the file lacks that block, or if version 1 sealed the block and the hash is not that of its last batch.
func (f *File) SideOfHash(ctx context.Context, number, hash uint64) (Side, error) {
	for _, t := range []Term{lastBatch(hash), earlierBatch(hash), allBatches} {
		if found, err := f.Last(ctx, t, number); err != nil {
			return Unlinked, err
		} else if found == number {
			return sideIf(t != allBatches), nil
		}
	}
	return Unlinked, nil
}

// parent returns the hash of the batch before the file's first, or zero if it is an index that lacks that hash.
func (f *File) parent(ctx context.Context) (uint64, error) {
	if f.footer.Parent != 0 || len(f.footer.Blocks) == 0 {
		return f.footer.Parent, nil
	}
	first, err := f.Block(ctx, f.footer.Blocks[0].Key)
	return first.Parent, err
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
