package host_test

import (
	"testing"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

// expectMore waits until one of a host's counters has grown by n from now.
func expectMore(r *hosttest.Rig, name, metric string, n float64) {
	count := func() float64 { return r.Metric(name, "weft_host_"+metric+"_total") }
	goal := count() + n
	r.Until(name+" counts more "+metric, func() bool { return count() >= goal })
}

// expectOwnWork fails if a host has taken the results of a replica since it had taken so many.
func expectOwnWork(t *testing.T, r *hosttest.Rig, name string, adopted float64) {
	t.Helper()
	if now := r.Metric(name, "weft_host_adopted_total"); now != adopted {
		t.Errorf("%s took %v results from a replica", name, now-adopted)
	}
}

func partGroups(r *hosttest.Rig) {
	for _, n := range r.File.WithRole(cluster.Host) {
		r.CutOff(n.Name, 1-n.Group)
	}
}

var leadsOfBothGroups = []string{first, "host-1-0"}

// runParted returns a network of two groups that have gone on for a while without hearing each other.
func runParted(t *testing.T) *hosttest.Rig {
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	partGroups(r)
	r.Run(100)
	for _, lead := range leadsOfBothGroups {
		expectMore(r, lead, "settled", 5) // entries that the other group led
	}
	r.Run(200)
	return r
}

// No host restarts here, since that could mend its state, and would end its cut.
func TestGroupsThatCannotHearEachOtherStillCountEveryEntry(t *testing.T) {
	if clocktest.Run(t, TestGroupsThatCannotHearEachOtherStillCountEveryEntry) {
		return
	}
	runParted(t).Check() // each group has counted every entry once, those that the other led too
}

func TestGroupsThatCannotHearEachOtherRecomputeWhatIsNotSettled(t *testing.T) {
	if clocktest.Run(t, TestGroupsThatCannotHearEachOtherRecomputeWhatIsNotSettled) {
		return
	}
	r := runParted(t)
	leads, replicas := leadsOfBothGroups, []string{second, third, "host-1-1", "host-1-2"}

	// A host needs the other group's writes only if neither a settlement nor a replica's result comes first.
	for _, lead := range leads {
		r.Censor(lead).Settlements.Store(true)
	}
	partGroups(r) // the leads have restarted
	for _, name := range replicas {
		r.Stop(name)
	}
	for _, lead := range leads {
		expectMore(r, lead, "recomputed", 1)
	}
	r.Run(200)
	for _, name := range replicas {
		r.StartHost(name)
	}
	r.Check()
}

func TestAHostWithoutSettlementsAsksTheLead(t *testing.T) {
	if clocktest.Run(t, TestAHostWithoutSettlementsAsksTheLead) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.KeepApart(0) // a slow host would take its replicas' results, and ask no lead
	r.Censor(first).Settlements.Store(true)
	r.Run(100)
	settled := r.Metric(first, "weft_host_settled_total")
	expectMore(r, first, "from_lead", 20)
	r.Check()
	if now := r.Metric(first, "weft_host_settled_total"); now != settled {
		t.Errorf("%v settlements got past the censor", now-settled)
	}
}

func TestAnEntryWithNeitherSettlementNorLeadIsRunByTheOtherParticipant(t *testing.T) {
	if clocktest.Run(t, TestAnEntryWithNeitherSettlementNorLeadIsRunByTheOtherParticipant) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Censor(first).Settlements.Store(true)
	partGroups(r)
	r.Stop(second) // so that there are no results to take
	r.Stop(third)
	r.Run(100)
	told := func() float64 {
		return r.Metric(first, "weft_host_settled_total") + r.Metric(first, "weft_host_from_lead_total")
	}
	before, adopted := told(), r.Metric(first, "weft_host_adopted_total")
	expectMore(r, first, "without_lead", 20)
	r.Run(200)
	if after := told(); after != before {
		t.Errorf("the inputs of %v entries came from a log or a lead that could not be heard", after-before)
	}
	expectOwnWork(t, r, first, adopted)
	r.StartHost(second)
	r.StartHost(third)
	r.Check()
}
