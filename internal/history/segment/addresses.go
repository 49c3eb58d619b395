package segment

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// This file has the part of the index that finds an address's transactions. Segments lack some of that before compat.IndexedRecipients.

// claimed leads to the positions of the transactions that claimed a key of an address, or were sent to it and failed. It may lack those that Sender or Logger leads to.
func claimed(address common.Address) Term { return term(251, xxhash.Sum64(address[:])) }

// created leads to the positions of the transactions that may have given an address its code.
func created(address common.Address) Term { return term(250, xxhash.Sum64(address[:])) }

// TermsOf returns terms that together lead to every record that has a relation to an address.
func TermsOf(relation protocol.Relation, address common.Address) []Term {
	switch topic := common.BytesToHash(address[:]); relation {
	case protocol.MovesTokens:
		return []Term{Topic(1, topic), Topic(2, topic), Topic(3, topic)}
	case protocol.MayCreate:
		return []Term{created(address)}
	}
	return []Term{Sender(address), Logger(address), claimed(address)}
}

// Has reports whether the record is a transaction with a relation to an address.
func (r *Record) Has(relation protocol.Relation, address common.Address) bool {
	switch {
	case r.Verdict == entry.Void:
		return false
	case relation == protocol.MovesTokens:
		return slices.ContainsFunc(r.Logs, func(log entry.Log) bool { return protocol.IsTransferOf(address, &log) })
	case relation == protocol.MayCreate:
		return slices.ContainsFunc(r.Entry.Claims, func(c entry.Claim) bool { return c.Address == address && r.mayCreate(&c) })
	}
	if to := r.unclaimedRecipient(); to != nil && *to == address {
		return true
	}
	return r.hasClaimOn(address)
}

// hasClaimOn holds for the sender too.
func (r *Record) hasClaimOn(address common.Address) bool {
	return r.Entry.Sender == address || slices.ContainsFunc(r.Entry.Claims, func(c entry.Claim) bool { return c.Address == address })
}

// unclaimedRecipient returns nil unless the record is a call that failed before it looked at its recipient, as one does that has expired or lacks funds.
func (r *Record) unclaimedRecipient() *common.Address {
	if r.Verdict != entry.Reverted {
		return nil
	}
	var tx types.Transaction
	if tx.UnmarshalBinary(r.Entry.Raw) != nil || tx.To() == nil || r.hasClaimOn(*tx.To()) {
		return nil
	}
	return tx.To()
}

func (r *Record) mayCreate(c *entry.Claim) bool {
	return c.Kind == entry.Code && c.Write && r.Verdict == entry.Committed
}

// claimTerms posts the terms of the record's claims, some perhaps more than once.
func (r *Record) claimTerms(post func(Term)) {
	if r.Verdict == entry.Void {
		return
	}
	// posted has the hashes of the addresses that have a posting already. Addresses with the same hash have the same terms.
	// A transaction may have thousands, so only a few are remembered.
	const remembered = 16
	posted := append(make([]uint64, 0, remembered), xxhash.Sum64(r.Entry.Sender[:]))
	isNew := func(address *common.Address) bool {
		hash := xxhash.Sum64(address[:])
		if slices.Contains(posted, hash) {
			return false
		}
		posted = append(posted[:min(len(posted), remembered-1)], hash)
		return true
	}
	for i := range r.Logs {
		isNew(&r.Logs[i].Address)
	}
	if to := r.unclaimedRecipient(); to != nil {
		post(claimed(*to))
	}
	for i := range r.Entry.Claims {
		c := &r.Entry.Claims[i]
		if isNew(&c.Address) {
			post(claimed(c.Address))
		}
		if r.mayCreate(c) {
			post(created(c.Address))
		}
	}
}

// An AddressIndex has the postings that segments may lack before compat.IndexedRecipients.
type AddressIndex struct{ postings []Posting }

// Add takes a record.
func (x *AddressIndex) Add(r *Record) {
	post := func(t Term) { x.postings = append(x.postings, Posting{t, uint64(r.Entry.Position)}) }
	if !r.Entry.Rules.Has(compat.IndexedAddresses) {
		r.claimTerms(post)
	} else if to := r.unclaimedRecipient(); to != nil {
		post(claimed(*to))
	}
}

// Postings is how many the index has so far.
func (x *AddressIndex) Postings() int { return len(x.postings) }

// Finish returns an object in the format of a merged index, given the first and the last of the segments that it covers.
func (x *AddressIndex) Finish(ctx context.Context, first, last *File) (_ []byte, err error) {
	var data bytes.Buffer
	w := &fileWriter{out: &data}
	w.endWith(last.End())
	if w.footer.Parent, err = first.parent(ctx); err != nil {
		return nil, err
	}
	slices.SortFunc(x.postings, Posting.Compare)
	next, stop := iter.Pull(slices.Values(x.postings))
	defer stop()
	w.index(uint64(len(x.postings)), next)
	err = w.close()
	return data.Bytes(), err
}

// SearchBack is Search from last down. It returns, in order, all the values from through to last.
// That is first, unless there are more than the limit or than one page holds.
func (f *File) SearchBack(ctx context.Context, t Term, first, last uint64, limit int) (values []uint64, through uint64, err error) {
	pages, from, to := f.footer.Index, Posting{t, first}, Posting{t, last}
	after := sort.Search(len(pages), func(i int) bool { return pages[i].start().Compare(to) > 0 })
	if after == 0 {
		return nil, first, nil
	}
	p := pages[after-1]
	plain, err := f.page(ctx, p)
	for c := (cursor{p.start(), plain}); c.next() && c.Compare(to) <= 0; {
		if c.Compare(from) >= 0 {
			values = append(values, c.Value)
		}
	}
	if mayHaveEarlier := p.start().Compare(from) > 0; err == nil && (mayHaveEarlier || len(values) > limit) {
		values = values[max(len(values)-limit, 0):]
		first = values[0]
	}
	return values, first, err
}
