// Package compare holds each settlement of a group's entries against the host's own result, and says who is to blame
// for a difference. A receipt may come from a run outside any host, and this is what checks such a run.
//
// A Comparer does no I/O. Its caller gives it each entry with Expect, in log order. It then passes on the host's
// result with Ran and the settlement with Settled, in either order, and calls Compare now and then. It fetches
// the settlements that Awaited names, and calls Forget as the log is pruned.
//
// One wrong result spreads: later entries take its outputs as their inputs, perhaps at other nodes.
// Those differ too, but only the node where the difference began is blamed.
package compare

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// maxRemembered bounds the entries that wait to be compared, and the positions that are known to differ.
const maxRemembered = 200_000

// A Difference is a settlement that does not agree with the host's result.
type Difference struct {
	Position entry.Position
	Time     uint64       // of its block, in Unix seconds
	Suspect  entry.NodeID // 0 if this host can't blame anybody
	WrongRun bool         // the suspect had the same inputs, and got another result
}

// A Finding says what a settlement shows about the host's result.
type Finding uint8

const (
	Awaited Finding = iota // they have yet to be compared
	// Unconfirmed means that the settlement is no second computation of all of the result, or that there will be no comparison.
	Unconfirmed
	// Confirmed means that the settlement's source has run the entry itself, on the same inputs and with the same outcome.
	Confirmed
	Differs
)

// A Result is what the host has found for an entry.
type Result struct {
	Outcome *entry.Outcome
	Sums    *entry.Checksums // the outcome's, if the caller has them
	// Corrected has, by claim, the host's own value of each key for which it ran on another that it was told.
	Corrected map[int]common.Hash
}

// A pair is an entry with the two accounts of it, as far as they have come.
type pair struct {
	entry *entry.Entry
	note  *entry.Settlement

	ran       bool
	sums      entry.Checksums
	digest    uint64
	inputs    []byte
	corrected map[int]common.Hash
}

// A Comparer is not safe for concurrent use.
type Comparer struct {
	// Self is the host. A settlement that passes on its own answer confirms nothing.
	Self entry.NodeID
	// Found, unless it is nil, is called by Compare for each entry that has both accounts. It may be called again for one that differs.
	Found func(entry.Position, Finding)

	group     entry.Group
	last      entry.Position // of the entries expected
	pairs     map[entry.Position]*pair
	awaited   []*pair // in log order; it has all that lack their settlement
	complete  []*pair // those that have both accounts
	differing map[entry.Position]bool
	// This span, or zeros, covers the entries since the last Agreed that no other node's settlement will confirm.
	firstUnconfirmed, lastUnconfirmed entry.Position
}

// New returns the comparer of one of a group's hosts.
func New(group entry.Group) *Comparer {
	return &Comparer{group: group, pairs: map[entry.Position]*pair{}, differing: map[entry.Position]bool{}}
}

// Expect takes the group's next entry, and ignores one that it has had.
// It reports false if there is no room, so that the entry will not be compared.
func (c *Comparer) Expect(e *entry.Entry) bool {
	if e.Position <= c.last || e.IsStep() { // nobody gets a receipt for a step of a move
		return true
	}
	c.last = e.Position
	if len(c.pairs) >= maxRemembered {
		c.noteUnconfirmed(e.Position)
		return false
	}
	p := &pair{entry: e}
	c.pairs[e.Position] = p
	c.awaited = append(c.awaited, p)
	return true
}

// Settled takes a settlement from the log. It ignores one that it does not await.
func (c *Comparer) Settled(note *entry.Settlement) {
	p := c.pairs[note.Position]
	if p == nil || p.note != nil {
		return
	}
	p.note = note
	if p.ran {
		c.complete = append(c.complete, p)
	}
}

// Ran takes the host's result for an entry, once. It returns Awaited, or Unconfirmed if the entry is not expected.
func (c *Comparer) Ran(r Result) Finding {
	o := r.Outcome
	p := c.pairs[o.Position]
	if p == nil {
		return Unconfirmed
	}
	if r.Sums == nil {
		r.Sums = new(o.Checksums())
	}
	p.ran, p.sums, p.digest, p.inputs, p.corrected = true, *r.Sums, o.Digest, o.Inputs, r.Corrected
	if p.note != nil {
		c.complete = append(c.complete, p)
	}
	return Awaited
}

// Accepted is called in place of Ran for an entry that another replica has run and compared.
func (c *Comparer) Accepted(position entry.Position) {
	if p := c.pairs[position]; p != nil {
		p.note = cmp.Or(p.note, &unwanted)
		delete(c.pairs, position)
	}
}

// unwanted stands in for a settlement that is no longer awaited.
var unwanted entry.Settlement

// Awaited returns the first few of the positions after one whose settlements have not come.
func (c *Comparer) Awaited(after entry.Position, limit int) []entry.Position {
	c.awaited = slices.DeleteFunc(c.awaited, func(p *pair) bool { return p.note != nil })
	var positions []entry.Position
	for _, p := range c.awaited {
		if len(positions) == limit {
			break
		}
		if p.entry.Position > after {
			positions = append(positions, p.entry.Position)
		}
	}
	return positions
}

// Compare finishes with the entries that have both accounts. It returns how many there were, and those that differ.
func (c *Comparer) Compare() (compared int, differences []Difference) {
	slices.SortFunc(c.complete, func(a, b *pair) int { return cmp.Compare(a.entry.Position, b.entry.Position) })
	var postponed []*pair
	for _, p := range c.complete {
		finding := p.finding()
		if c.Found != nil {
			c.Found(p.entry.Position, finding)
		}
		if finding == Differs || !p.isSecondRun(c.Self) {
			c.noteUnconfirmed(p.entry.Position)
		}
		if finding == Differs {
			if dependsOn(p.entry, func(source entry.Position) bool { return c.pairs[source] != nil }) {
				postponed = append(postponed, p) // the difference may have begun there
				continue
			}
			differences = append(differences, c.blame(p))
			if len(c.differing) < maxRemembered {
				c.differing[p.entry.Position] = true
			}
		}
		delete(c.pairs, p.entry.Position)
		compared++
	}
	c.complete = postponed
	return compared, differences
}

// Forget gives up on the entries before a position that are still not settled, and returns how many there were.
func (c *Comparer) Forget(before entry.Position) (abandoned int) {
	for len(c.awaited) > 0 && c.awaited[0].entry.Position < before {
		if p := c.awaited[0]; p.note == nil {
			delete(c.pairs, p.entry.Position)
			c.noteUnconfirmed(p.entry.Position)
			abandoned++
		}
		c.awaited = c.awaited[1:]
	}
	maps.DeleteFunc(c.differing, func(p entry.Position, _ bool) bool { return p < before })
	return abandoned
}

func (c *Comparer) noteUnconfirmed(p entry.Position) {
	c.firstUnconfirmed, c.lastUnconfirmed = min(cmp.Or(c.firstUnconfirmed, p), p), max(c.lastUnconfirmed, p)
}

// Agreed says that another replica has the same results up to a position.
func (c *Comparer) Agreed(p entry.Position) {
	if p >= c.lastUnconfirmed {
		c.firstUnconfirmed, c.lastUnconfirmed = 0, 0
	}
}

// Confirmed returns how far other nodes' settlements agree with the results of all the entries expected after a position.
func (c *Comparer) Confirmed(after entry.Position) entry.Position {
	through := entry.Forever
	if after < c.lastUnconfirmed {
		through = max(c.firstUnconfirmed-1, after)
	}
	for p := range c.pairs {
		if p > after {
			through = min(through, p-1)
		}
	}
	return through
}

// isSecondRun reports whether a settlement whose checksums match tells of another node's run, and of no other outcome.
func (p *pair) isSecondRun(self entry.NodeID) bool {
	isOwnAnswer := p.note.Answerer != 0 && p.note.Answerer == self
	return !isOwnAnswer && (p.note.Digest == 0 || p.note.Digest == p.digest)
}

func (p *pair) finding() Finding {
	sameInputs := len(p.note.Inputs) == 0 || bytes.Equal(p.note.Inputs, p.inputs)
	switch {
	case !sameInputs || len(p.corrected) > 0 || !p.sums.Match(p.note):
		return Differs
	case p.note.Answerer != 0 || p.note.IsBare() || p.note.Writes == 0 || p.note.Digest != p.digest:
		return Unconfirmed
	}
	return Confirmed
}

// dependsOn reports whether any of the entries that e takes an input from passes the test.
func dependsOn(e *entry.Entry, test func(entry.Position) bool) bool {
	return test(e.Previous) || slices.ContainsFunc(e.Claims, func(claim entry.Claim) bool { return test(claim.Writer) })
}

// blame finds the suspect for a pair that does not agree.
func (c *Comparer) blame(p *pair) Difference {
	e, note := p.entry, p.note
	d := Difference{Position: e.Position, Time: e.Time}
	runner := cmp.Or(note.Answerer, note.Source) // it found the inputs, and ran the entry on them
	theirs, known := e.UnpackInputs(note.Inputs)
	ours, _ := e.UnpackInputs(p.inputs)
	// Whether the sender's previous attempt was void is an input too, and a settlement does not state it.
	previousExplains := e.Previous != 0 && (note.Verdict == entry.Void) != (p.sums.Verdict == entry.Void)
	resultDiffers := !p.sums.Match(note)

	switch {
	case !known || ours == nil || note.IsBare() || previousExplains: // so the inputs can't be compared
		inherited := dependsOn(e, func(source entry.Position) bool { return c.differing[source] })
		if resultDiffers && !inherited && len(p.corrected) == 0 {
			d.Suspect = runner
		}
	case slices.Equal(theirs, ours) && resultDiffers:
		d.Suspect, d.WrongRun = runner, true
	case c.hasWrongInput(p, theirs, ours):
		d.Suspect = runner
	}
	return d
}

// hasWrongInput reports whether a settlement misstates one of the group's own keys, whose last writer was settled rightly.
// The host has the values of other groups' keys only from hearsay, so it blames nobody for those.
func (c *Comparer) hasWrongInput(p *pair, theirs, ours []common.Hash) bool {
	for i, claim := range p.entry.Claims {
		own, corrected := p.corrected[i]
		if !corrected {
			own = ours[i]
		}
		if claim.Group == c.group && theirs[i] != own && !c.differing[claim.Writer] {
			return true
		}
	}
	return false
}
