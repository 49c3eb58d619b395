package segment

import (
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/model/version1"
)

// This file decodes each item by the version in its object's trailer. A field that a conversion does not name is zero in old data.
// The pages of the index have had one layout so far, so objects of both versions can be merged.

// An item is what a page or a footer holds. Its bytes have passed a checksum, so an error is compat.ErrUnknown.
type item interface {
	decode(plain []byte, v compat.Version) error
}

func (b *Block) decode(plain []byte, v compat.Version) error {
	if v != compat.Version1 {
		return stored.Whole(b.UnmarshalMsg(plain))
	}
	return stored.From1(plain, b, func(old *version1.SegmentBlock) Block {
		return Block{
			Number: old.Number, Time: old.Time, Ancestry: entry.Ancestry(old.Ancestry), First: entry.Position(old.First), Last: entry.Position(old.Last),
			Seq: old.Seq, Hash: old.Hash, Rules: compat.Version(old.Rules), Parent: old.Parent,
		}
	})
}

func (r *Record) decode(plain []byte, v compat.Version) error {
	if v != compat.Version1 {
		return stored.Whole(r.UnmarshalMsg(plain))
	}
	return stored.From1(plain, r, func(old *version1.SegmentRecord) Record {
		return Record{
			Entry: new(stored.EntryFrom1(old.Entry)), Inputs: old.Inputs, Verdict: entry.Verdict(old.Verdict), GasUsed: old.GasUsed,
			Logs: stored.Each(old.Logs, stored.LogFrom1), Output: old.Output, Growth: stored.GrowthFrom1(&old.Growth),
		}
	})
}

func (c *codes) decode(plain []byte, v compat.Version) error {
	if v != compat.Version1 {
		return stored.Whole(c.UnmarshalMsg(plain))
	}
	return stored.From1(plain, c, func(old *version1.SegmentCode) codes { return codes{Code: old.Code} })
}

func (f *footer) decode(plain []byte, v compat.Version) error {
	if v != compat.Version1 {
		return stored.Whole(f.UnmarshalMsg(plain))
	}
	pages := func(old []version1.SegmentPage) []page {
		return stored.Each(old, func(p *version1.SegmentPage) page {
			return page{Key: p.Key, Value: p.Value, Offset: p.Offset, Bytes: p.Bytes}
		})
	}
	return stored.From1(plain, f, func(old *version1.SegmentFooter) footer {
		return footer{
			Blocks: pages(old.Blocks), Code: pages(old.Code), Records: pages(old.Records), Index: pages(old.Index), Postings: old.Postings,
			Seq: old.Seq, Hash: old.Hash, Tenures: stored.Each(old.Tenures, stored.TenureFrom1),
		}
	})
}
