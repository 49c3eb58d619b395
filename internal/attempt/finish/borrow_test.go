package finish_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/sequencer/feed"
)

// fallBehind has a node place a chain, none of which it finishes within that time.
func (d *node) fallBehind(links int, by time.Duration) []*finish.Attempt {
	d.runTakes = by
	chain := d.callUnpredicted(links)
	d.pass(roundTrips)
	d.runTakes = 0
	return chain
}

func (n *network) areAllSettled() {
	n.Helper()
	for i, o := range n.outcomes {
		if note := n.notes[o.Position]; note == nil || !o.Checksums().Match(note) {
			n.Fatalf("position %d is settled as %+v", i+1, note)
		}
	}
}

// Bug 373.
func TestADeadNodesBacklogTakesARoundTripForEachPageAndNoHost(t *testing.T) {
	const links = 5000
	n := start(t, 1, 2)
	dead, reader := n.nodes[0], n.nodes[1]
	dead.fallBehind(links, time.Hour)
	dead.paused = true
	a := reader.call(0, nil)
	n.pass(100*time.Millisecond + 10*roundTrips)
	reader.logs(a, links+1)
	if n.areAllSettled(); reader.Counts.FromHosts > 0 || reader.pages > links/500 {
		t.Errorf("%+v, in %d pages", reader.Counts, reader.pages)
	}
}

// Bug 373.
func TestAnOutputThatTheLeaderDoesNotKnowComesFromARelay(t *testing.T) {
	n := start(t, 1, 2)
	reader := n.nodes[1]
	n.nodes[0].callUnpredicted(100)
	n.pass(roundTrips)
	n.feed = feed.Feed{}
	a := reader.call(0, nil)
	n.pass(roundTrips)
	if reader.logs(a, 101); reader.ownCounts() != (finish.Counts{Runs: 1, Looked: 1, Untold: 1, Borrowed: 1}) {
		t.Errorf("%+v", reader.Counts)
	}
}

// Bug 373. The second attempt is void, so the log settles the sender's later attempts without their outputs.
func TestTheLeaderTellsAnInputThroughTheLogsOwnVoids(t *testing.T) {
	n := start(t, 1, 2)
	sender, reader := n.newSender(), n.nodes[1]
	for nonce := range uint64(10) {
		n.nodes[0].Finisher.Submit(attempt(sender, nonce, int(nonce), []byte{1}))
	}
	if n.pass(roundTrips); !n.notes[10].IsBare() {
		t.Fatalf("the last is settled as %+v", n.notes[10])
	}
	a := reader.call(0, nil)
	n.pass(roundTrips)
	if reader.logs(a, 2); reader.ownCounts() != (finish.Counts{Runs: 1, Looked: 1}) || reader.questions != 1 {
		t.Errorf("%+v, and %d questions", reader.Counts, reader.questions)
	}
}

// Bug 373.
func TestAnOutcomeFromAHostsDiskSendsNoOtherAttemptToTheHosts(t *testing.T) {
	n := start(t, 1, 2)
	n.onDisk = entry.Forever
	d, other := n.nodes[0], n.nodes[1]
	callHeavily := func() {
		heavy := attempt(n.newSender(), 0, 0, nil)
		heavy.ByHosts = true
		d.Finisher.Submit(heavy)
	}
	callHeavily()
	chain := d.callUnpredicted(2000)
	callHeavily()
	n.pass(4 * roundTrips)
	d.logs(chain[1999], 2001)
	a := other.call(0, nil)
	n.pass(2 * roundTrips)
	if other.logs(a, 2003); d.Counts.ToHosts != (finish.Reasons{Heavy: 2}) || other.Counts.FromHosts > 0 {
		t.Errorf("%+v, and at the other node %+v", d.Counts, other.Counts)
	}
}

func TestANodeWithoutCodeTakesOverADeadNodesAttempts(t *testing.T) {
	n := start(t, 1, 1)
	chain := n.nodes[0].fallBehind(1000, time.Hour)
	n.nodes[0].paused = true
	adopter := n.addNode()
	for _, i := range n.random.Perm(len(chain)) {
		adopter.TakeOver(chain[i].Tx, &n.entries[i].Place, nil)
	}
	n.pass(3 * roundTrips)
	if n.areAllSettled(); len(adopter.ended) != len(chain) || adopter.Counts.FromHosts > 0 || adopter.Counts.Runs != 1000 {
		t.Errorf("%d have ended: %+v", len(adopter.ended), adopter.Counts)
	}
}

func TestAHeavyEntryThatIsBorrowedIsLeftToItsHostsIfTheyHaveItsOutputs(t *testing.T) {
	for runs, onDisk := range []entry.Position{0, entry.Forever} {
		n := start(t, 1, 2)
		n.onDisk, n.runTakes = onDisk, time.Hour
		heavy := attempt(n.newSender(), 0, 0, nil)
		heavy.GasClaim = 10_000_000
		n.nodes[0].Finisher.Submit(heavy)
		n.pass(roundTrips)
		n.nodes[0].paused, n.runTakes = true, 0
		reader := n.nodes[1]
		a := reader.call(0, nil)
		n.pass(100*time.Millisecond + 2*roundTrips)
		reader.logs(a, 2)
		if n.areAllSettled(); reader.Counts.ToHosts != (finish.Reasons{Heavy: 1}) || reader.Counts.BorrowedRuns != uint64(runs) {
			t.Errorf("%+v", reader.Counts)
		}
	}
}

func TestHostsAreAskedIfNoRelayHasAWriter(t *testing.T) {
	n := start(t, 1, 2)
	n.relaysErr = errPruned
	n.nodes[0].placeAndPause(0)
	reader := n.nodes[1]
	chain := reader.callUnpredicted(2)
	n.pass(100 * time.Millisecond)
	if reader.logs(chain[1], 3); reader.Counts.ToHosts != (finish.Reasons{NoInput: 1}) {
		t.Errorf("%+v", reader.Counts)
	}
}

func TestCodeThatIsNotAtHandIsFetched(t *testing.T) {
	d := start(t, 1, 0).addNode()
	chain := d.callUnpredicted(10)
	d.pass(2 * roundTrips)
	if d.logs(chain[9], 10); d.Counts.FromHosts > 0 {
		t.Errorf("%+v", d.Counts)
	}
}

// The chain was predicted rightly, so its links have had early runs. None of those may count.
func TestOnlyThePrunedPartOfAChainIsAskedOfHosts(t *testing.T) {
	const links, pruned = 300, 100
	n := start(t, 1, 2)
	n.prunedThrough, n.onDisk = pruned, pruned
	n.nodes[0].placeAndPause(0)
	reader := n.nodes[1]
	var last *finish.Attempt
	for i := range links {
		last = reader.call(i+1, nil)
	}
	n.pass(100*time.Millisecond + 20*roundTrips)
	if reader.logs(last, links+1); len(reader.ended) != links || reader.Counts.FromHosts != pruned || reader.Counts.Stored != pruned {
		t.Errorf("%d have ended, with %+v", len(reader.ended), reader.Counts)
	}
}

// Bug 570.
func TestAChainThatRelaysHavePrunedEndsInAFewRoundTrips(t *testing.T) {
	const links = 1000
	n := start(t, 1, 2)
	n.relaysErr, n.onDisk = errPruned, entry.Forever
	n.nodes[0].placeAndPause(0)
	reader := n.nodes[1]
	reader.callUnpredicted(links)
	if n.pass(100*time.Millisecond + 20*roundTrips); len(reader.ended) < links {
		t.Errorf("only %d of %d links have ended", len(reader.ended), links)
	}
}
