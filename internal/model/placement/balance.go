package placement

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// A Weight is what a group has of something that should be even, such as bytes or entries a second.
type Weight struct {
	Group  entry.Group
	Total  float64
	IsFull bool // so it is given nothing
	// Contracts has the part of some heavy contracts. The rest is taken to be spread evenly over the addresses that are not pinned.
	Contracts map[common.Address]float64
}

// A Gift is a range that one group should give to another.
type Gift struct {
	Range    entry.Range
	From, To entry.Group
	Weight   float64 // an estimate
}

// tolerance is how far above the mean a group may be.
const tolerance = 1.25

// Halves returns the upper half of each holding of a group that is not pinned.
func (m *Map) Halves(g entry.Group) (halves []entry.Range) {
	for _, r := range m.Holdings(g) {
		if r.Share.IsSet() && r.First != r.Last {
			halves = append(halves, topOf(r, widthOf(r)/2))
		}
	}
	return halves
}

// Half returns gifts of about half of a group's weight, without their recipient. A contract of well over half stays, and the rest goes.
func (m *Map) Half(w Weight) (gifts []Gift) {
	half, least := w.Total/2, w.Total/100
	for spare, wanted := m.stockOf(w), half; wanted >= least; {
		r, weight := spare.take(least, wanted, wanted+(tolerance-1)*half)
		if weight == 0 {
			break
		}
		wanted, gifts = wanted-weight, append(gifts, Gift{Range: r, From: w.Group, Weight: weight})
	}
	return gifts
}

func widthOf(r entry.Range) float64 {
	width, _ := new(big.Int).Sub(r.Last.Big(), r.First.Big()).Float64()
	return width
}

// topOf returns the end of a range, of at most about a width.
func topOf(r entry.Range, width float64) entry.Range {
	if width < widthOf(r) {
		count, _ := big.NewFloat(max(width, 1)).Int(nil)
		r.First = after(common.BigToAddress(count.Sub(r.Last.Big(), count)))
	}
	return r
}

// Even plans gifts from each group that is well above the mean to the lightest groups. No gift is lighter than least, or has anything pinned.
func (m *Map) Even(weights []Weight, least float64) (gifts []Gift) {
	weights = slices.SortedStableFunc(slices.Values(weights), func(a, b Weight) int { return cmp.Compare(b.Total, a.Total) })
	mean := 0.0
	for _, w := range weights {
		mean += w.Total / float64(len(weights))
	}
	for i := range weights {
		heavy := &weights[i]
		if heavy.Total <= tolerance*mean || slices.ContainsFunc(gifts, func(g Gift) bool { return g.To == heavy.Group }) {
			continue
		}
		for spare := m.stockOf(*heavy); heavy.Total-mean >= least; {
			light := heavy
			for j := range weights {
				if weights[j].Total < light.Total && !weights[j].IsFull {
					light = &weights[j]
				}
			}
			// A whole contract may take the light group past the mean, but not so far that it would have to give the contract away again.
			r, weight := spare.take(least, min(heavy.Total-mean, mean-light.Total), min(tolerance*mean, heavy.Total-least)-light.Total)
			if weight == 0 {
				break
			}
			heavy.Total, light.Total, gifts = heavy.Total-weight, light.Total+weight, append(gifts, Gift{r, heavy.Group, light.Group, weight})
		}
	}
	return gifts
}

// A stock is what a group can give: its heavy contracts, and the ranges between those. The heaviest come first.
type stock []Gift

func (m *Map) stockOf(w Weight) (s stock) {
	spread, width := w.Total, 0.0
	var heavy []common.Address
	for address, weight := range w.Contracts {
		spread, heavy = spread-weight, append(heavy, address)
	}
	slices.SortFunc(heavy, common.Address.Cmp)
	var between []entry.Range
	for _, r := range m.Holdings(w.Group) {
		if !r.Share.IsSet() {
			width += widthOf(r) * float64(m.groups)
			continue
		}
		width += widthOf(r)
		cut := spans{{first: r.First}}
		for _, address := range heavy {
			if r.Contains(address) {
				s = append(s, Gift{Range: entry.Range{First: address, Last: address, Share: r.Share}, Weight: w.Contracts[address]})
				if cut = cut.cut(address); address != r.Last {
					cut = cut.cut(after(address))
				}
			}
		}
		for i := range cut {
			piece, _ := cut.rangeOf(i, r.Share).Within(r)
			between = append(between, piece)
		}
	}
	for _, r := range between {
		if r.First != r.Last {
			s = append(s, Gift{Range: r, Weight: max(spread, 0) * widthOf(r) / width})
		}
	}
	slices.SortStableFunc(s, func(a, b Gift) int { return cmp.Compare(b.Weight, a.Weight) })
	return s
}

// take returns a contract that weighs up to most, or a part of a range that weighs up to wanted. It returns 0 if there is none of at least least.
func (s stock) take(least, wanted, most float64) (entry.Range, float64) {
	for i, lot := range s {
		switch isContract := lot.Range.First == lot.Range.Last; {
		case lot.Weight < least || isContract && lot.Weight > most || !isContract && wanted < least:
		case isContract || lot.Weight <= wanted:
			s[i].Weight = 0
			return lot.Range, lot.Weight
		default:
			top := topOf(lot.Range, widthOf(lot.Range)*wanted/lot.Weight)
			s[i].Range.Last, s[i].Weight = before(top.First), lot.Weight-wanted
			return top, wanted
		}
	}
	return entry.Range{}, 0
}
