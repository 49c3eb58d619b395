package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A creditor is a team or, for the keys that have no owner, a contract. Only one field is set.
type creditor struct {
	team     uint16
	contract common.Address
}

// A credit is all that has ever been cleared of a creditor's keys while this group hosted them. It never falls, not even when they move.
type credit struct {
	position entry.Position // of its last change
	bytes    int64
}

func (c creditor) key() []byte {
	return append(binary.BigEndian.AppendUint16([]byte{creditSpace}, c.team), c.contract[:]...)
}

func (c credit) encode() []byte {
	return binary.BigEndian.AppendUint64(appendPosition(nil, c.position), uint64(c.bytes))
}

// credit counts one cleared key.
func (o *owners) credit(who creditor, at entry.Position) {
	total, changed := o.applying.credits[who]
	if !changed {
		total = o.credits[who]
	}
	o.applying.credits[who] = credit{at, total.bytes + entry.KeyBytes}
}

func (s *Store) loadCredits() error {
	return s.iterate([]byte{creditSpace}, []byte{creditSpace + 1}, func(it *pebble.Iterator) error {
		for ok := it.First(); ok; ok = it.Next() {
			key, value := it.Key()[1:], it.Value()
			if len(key) != 2+common.AddressLength || len(value) != 16 {
				return errMalformed
			}
			total := credit{entry.Position(binary.BigEndian.Uint64(value)), int64(binary.BigEndian.Uint64(value[8:]))}
			s.owners.credits[creditor{binary.BigEndian.Uint16(key), common.Address(key[2:])}] = total
			s.owners.lastCredit = max(s.owners.lastCredit, total.position)
		}
		return nil
	})
}

// LastCredit returns the position of the last result that earned a credit, or 0.
func (s *Store) LastCredit() entry.Position {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.owners.lastCredit
}

// Credits returns the totals that have changed after a position. Of more than the limit it returns those that
// changed first, but it never parts the totals of one position.
func (s *Store) Credits(after entry.Position, limit int) *protocol.CreditReport {
	type total struct {
		creditor
		credit
	}
	var changed []total
	s.writing.Lock()
	for who, c := range s.owners.credits {
		if c.position > after {
			changed = append(changed, total{who, c})
		}
	}
	s.writing.Unlock()
	slices.SortFunc(changed, func(a, b total) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.team, b.team), a.contract.Cmp(b.contract))
	})
	report := &protocol.CreditReport{Group: s.group, After: after, Through: after}
	for i, t := range changed {
		if i >= limit && t.position > report.Through {
			break
		}
		if report.Through = t.position; t.team != entry.NoPayer {
			report.Teams = append(report.Teams, protocol.TeamBytes{Team: t.team, Bytes: t.bytes})
		} else {
			report.Contracts = append(report.Contracts, entry.ContractBytes{Contract: t.contract, Bytes: t.bytes})
		}
	}
	return report
}
