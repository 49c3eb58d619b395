package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/lab/bench/pipe"
	"weft.dev/weft/lab/probe"
	"weft.dev/weft/lab/workload"
)

// lagLimit is how late the generator may send, at p99, before the report warns of it.
const lagLimit Millis = 10

// resendLagLimit is the same for the latest of the resends.
const resendLagLimit Millis = 500

// Report is what a run measured and checked. An attack's transactions count only in Attack.
type Report struct {
	Load      workload.Config `json:"load"`
	StartUnix float64         `json:"startUnix"`
	// These four are as in Config.
	Balance     pipe.Balance  `json:"balance,omitempty"`
	Window      int           `json:"window,omitempty"`
	ResendAfter time.Duration `json:"resendAfterNs,omitempty"`
	CallRate    float64       `json:"callRate,omitempty"`

	Rate         float64 `json:"rate"` // transactions that did not fail, a second, until the last of them
	GasPerSecond float64 `json:"gasPerSecond"`
	Reverted     int     `json:"reverted"`
	Waits        Waits   `json:"waits"`
	WorstP99     Millis  `json:"worstP99Ms"`       // in any one second
	LongestGap   Millis  `json:"longestGapMs"`     // between two receipts
	GaveUp       bool    `json:"gaveUp,omitempty"` // see Config.GiveUpPast

	// These two are for a load whose rate changes. The Recovery is from its first phase.
	Phases   []Phase   `json:"phases,omitempty"`
	Recovery *Recovery `json:"recovery,omitempty"`

	Parts  map[string]Waits `json:"parts,omitempty"` // see waitsByPart
	Bursts *Bursts          `json:"bursts,omitempty"`

	PerTx     PerTx             `json:"perTx"`
	Yardstick *verify.Yardstick `json:"yardstick,omitempty"`

	Split    *Split   `json:"split,omitempty"`
	Events   []Effect `json:"events,omitempty"`
	Attack   *Waits   `json:"attack,omitempty"`
	Calls    *Waits   `json:"calls,omitempty"`
	Heard    *Heard   `json:"heard,omitempty"`
	Timeline []Second `json:"timeline"`

	Lag        Waits          `json:"lag"` // how late the generator sent; the waits include it
	FellBehind bool           `json:"fellBehind"`
	Resends    int            `json:"resends"`
	ResendLag  Millis         `json:"resendLagMs"` // about the most by which one was late
	Errors     map[string]int `json:"errors,omitempty"`
	Usage      []Usage        `json:"usage,omitempty"`
	Machines   Machines       `json:"machines,omitzero"`
	Steps      []Step         `json:"steps,omitempty"`
	Own        Own            `json:"own"`

	Watched *probe.Report `json:"watched,omitempty"`

	Checked    Checked           `json:"checked"`
	Mismatches verify.Mismatches `json:"mismatches"`
}

// Split divides the waits by whether a transaction touches a group.
type Split struct {
	By       string `json:"by"`
	Group    int    `json:"group"`
	Touching Waits  `json:"touching"`
	Others   Waits  `json:"others"`
	// WorstOthersP99 is the others' p99 in their worst second.
	WorstOthersP99 Millis `json:"worstOthersP99Ms"`
	// BehindNonce are those that had nothing to do with the group themselves, but were due while their
	// sender still waited for one that had. They also count as Touching or, behind a stuck one, as Others.
	BehindNonce Waits `json:"behindNonce"`

	// These divide the others further, by what they would have touched during a fault.
	Whole Part            `json:"whole"`
	Parts map[string]Part `json:"parts,omitempty"`
}

// Second describes the transactions that were due in one second, and counts the receipts that came in it.
type Second struct {
	Waits       Waits `json:"waits"`
	Touching    Waits `json:"touching,omitzero"`
	Others      Waits `json:"others,omitzero"`
	Free        Waits `json:"free,omitzero"` // the others, less those that were stuck or behind one that was
	BehindNonce Waits `json:"behindNonce,omitzero"`

	Receipts         int `json:"receipts"`
	TouchingReceipts int `json:"touchingReceipts,omitempty"` // an attack's too: the rate that the pool kept
}

// Checked counts what was compared with the replay.
type Checked struct {
	Receipts   int     `json:"receipts"`
	Live       int     `json:"live"`       // of those, during the load
	ReplayRate float64 `json:"replayRate"` // of the rest, a second
	RanTwice   int     `json:"ranTwice"`   // the replay's first try had a wrong input
	MemoryMiB  float64 `json:"memoryMiB"`  // the most that bench has had by the end of the replay
	Calls      int     `json:"calls,omitempty"`
	// The rest are only in the report of a run's last rate.
	Values   int      `json:"values"`
	OfValues int      `json:"ofValues"`
	Digests  int      `json:"digests"`
	NoDigest []string `json:"noDigest,omitempty"`
}

// measure fills in everything that follows from the records.
func (r *Report) measure(records []record, events []Event) {
	if r.Split != nil { // which is known only once all have been replayed
		spreadTouching(records)
		spreadStuck(records)
	}
	type samples struct{ all, touching, others, free, behindNonce sample }
	var (
		whole    samples
		attack   sample
		seconds  []samples
		arrivals []time.Duration
		gas      float64
	)
	second := func(at time.Duration) int {
		n := int(at / time.Second)
		for len(seconds) <= n {
			seconds, r.Timeline = append(seconds, samples{}), append(r.Timeline, Second{})
		}
		return n
	}
	for i := range records {
		tx := &records[i]
		if tx.confirmed && tx.touching {
			n := second(tx.confirmedAt())
			r.Timeline[n].TouchingReceipts++
		}
		if tx.attack {
			attack.add(tx.waitMicros, tx.failed())
			continue
		}
		n := second(tx.at)
		for _, s := range []*samples{&whole, &seconds[n]} {
			s.all.add(tx.waitMicros, tx.failed())
			if tx.touching {
				s.touching.add(tx.waitMicros, tx.failed())
			} else if r.Split != nil {
				s.others.add(tx.waitMicros, tx.failed())
			}
			if tx.behindNonce() {
				s.behindNonce.add(tx.waitMicros, tx.failed())
			}
		}
		if r.Split != nil && tx.free() {
			seconds[n].free.add(tx.waitMicros, tx.failed())
		}
		if !tx.confirmed {
			continue
		}
		n = second(tx.confirmedAt())
		r.Timeline[n].Receipts++
		arrivals, gas = append(arrivals, tx.confirmedAt()), gas+float64(tx.GasUsed)
		if tx.hasReceipt && !tx.OK {
			r.Reverted++
		}
	}

	r.Waits = whole.all.summary()
	slices.Sort(arrivals)
	var last time.Duration
	for _, at := range arrivals {
		r.LongestGap, last = max(r.LongestGap, millis(at-last)), at
	}
	if last > 0 {
		r.Rate, r.GasPerSecond = float64(r.Waits.Count-r.Waits.Failed)/last.Seconds(), gas/last.Seconds()
	}
	for n := range seconds {
		s, t := &seconds[n], &r.Timeline[n]
		t.Waits, t.Touching, t.Others = s.all.summary(), s.touching.summary(), s.others.summary()
		t.Free, t.BehindNonce = s.free.summary(), s.behindNonce.summary()
		r.WorstP99 = max(r.WorstP99, t.Waits.P99)
	}
	r.measurePhases(records)
	r.measureEvents(records, events)
	if r.Load.Attack.Kind != "" {
		r.Attack = new(attack.summary())
	}
	if s := r.Split; s != nil {
		s.Touching, s.Others, s.BehindNonce = whole.touching.summary(), whole.others.summary(), whole.behindNonce.summary()
		s.measureParts(records, r.Load.Workload)
		for _, t := range r.Timeline {
			s.WorstOthersP99 = max(s.WorstOthersP99, t.Others.P99)
		}
	}
}

func labelled(w io.Writer) func(label, format string, args ...any) {
	return func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-10s "+format+"\n", append([]any{label}, args...)...)
	}
}

// PrintLoad writes, for a person, what is known before the check.
func (r *Report) PrintLoad(w io.Writer) {
	r.printTimeline(w)
	r.printUsage(w)
	line := labelled(w)
	line("offered", "%s at %.0f tx/s for %v, with seed %d", r.Load.Workload, r.Load.Rate, r.Load.Duration, r.Load.Seed)
	line("balance", "%s", cmp.Or(r.Balance, pipe.InTurn))
	line("load", "%d transactions, %d reverted, %.0f Mgas/s, at most %v ms between receipts", r.Waits.Count, r.Reverted, r.GasPerSecond/1e6, r.LongestGap)
	line("waits", "%.0f tx/s, %v; p99 in the worst second %v ms", r.Rate, r.Waits, r.WorstP99)
	line("seconds", "%s", r.describeSeconds())
	for i, phase := range r.Phases {
		line(fmt.Sprint("phase ", i+1), "%v", phase)
	}
	if r.Recovery != nil {
		line("recovery", "%v", r.Recovery)
	}
	if r.Attack != nil {
		line("attack", "%d: %v", r.Attack.Count, r.Attack)
	}
	if r.Calls != nil {
		line("eth_call", "%d: %v", r.Calls.Count, r.Calls)
	}
	if h := r.Heard; h != nil {
		line("events", "%d to %d of %d subscriptions; after the receipt %v", h.Delays.Count, h.Matched, h.Subscriptions, h.Delays)
		if h.Closed > 0 {
			line("warning", "%d subscriptions were closed, one with: %s", h.Closed, h.WhyClosed)
		}
	}
	line("generator", "sent late by p50 %v ms, p99 %v ms, max %v ms; %d resends; CPU %.0f µs/tx, %.0f MiB, %.1f%% stolen",
		r.Lag.P50, r.Lag.P99, r.Lag.Max, r.Resends, r.Own.CPUMicrosPerTx, r.Own.MemoryMiB, 100*r.Own.Stolen)
	if r.GaveUp {
		line("warning", "the load was ended early, because too many waits were long")
	}
	if r.FellBehind {
		line("warning", "the generator fell behind its schedule, and the waits include that")
	}
	if r.ResendLag > resendLagLimit {
		line("warning", "the generator could not send all the resends in time, and some were %v ms late", r.ResendLag)
	}
	for _, reason := range slices.Sorted(maps.Keys(r.Errors)) {
		line("error", "%d times: %s", r.Errors[reason], reason)
	}
	if r.Watched != nil {
		r.Watched.Print(w)
	}
}

// describeSeconds sums up the seconds in which transactions were due.
func (r *Report) describeSeconds() string {
	var loaded, held, worst int
	for n, t := range r.Timeline {
		if t.Waits.Count == 0 {
			continue
		}
		if loaded++; t.Waits.P99 <= millis(HoldLimit) {
			held++
		}
		if t.Waits.P99 > r.Timeline[worst].Waits.P99 {
			worst = n
		}
	}
	return fmt.Sprintf("%d of %d had a p99 within %d ms; the worst was second %d, with %v ms", held, loaded, HoldLimit.Milliseconds(), worst, r.WorstP99)
}

// PrintCheck writes the rest, but for the Summary.
func (r *Report) PrintCheck(w io.Writer) {
	line := labelled(w)
	if s := r.Split; s != nil {
		r.printTimeline(w)
		line("split", "by %s, in group %d", s.By, s.Group)
		line("touching", "%d: %v", s.Touching.Count, s.Touching)
		line("others", "%d: %v; p99 in the worst second %v ms", s.Others.Count, s.Others, s.WorstOthersP99)
		line("behind", "%d waited only for an earlier nonce: %v", s.BehindNonce.Count, s.BehindNonce)
		line("all", "%v", s.Whole)
		for _, name := range slices.Sorted(maps.Keys(s.Parts)) {
			line(name, "%v", s.Parts[name])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Parts)) {
		line("part", "%s, %d: p50 %v ms, p99 %v ms", name, r.Parts[name].Count, r.Parts[name].P50, r.Parts[name].P99)
	}
	if b := r.Bursts; b != nil {
		line("bursts", "%d: p50 %v ms, p99 %v ms; the others: p50 %v ms, p99 %v ms", b.Within.Count, b.Within.P50, b.Within.P99, b.Others.P50, b.Others.P99)
	}
	for _, e := range r.Events {
		line("event", "%v", e)
		line("recovery", "%v", e.Recovery)
	}
	c := r.Checked
	line("checked", "%d receipts, %d calls, %d of %d values, %d hosts' digests", c.Receipts, c.Calls, c.Values, c.OfValues, c.Digests)
	line("replay", "%d during the load, the rest at %.0f tx/s; %d ran twice; %.0f MiB", c.Live, c.ReplayRate, c.RanTwice, c.MemoryMiB)
	if y := r.Yardstick; y != nil {
		line("R", "go-ethereum runs the first %d at %.0f tx/s on one core, and this run kept %.0f%% of that; the critical path is %.1f%% of their gas",
			y.Transactions, y.Rate, 100*r.Rate/y.Rate, 100*y.CriticalPath)
	}
	for _, why := range c.NoDigest {
		line("no digest", "%s", why)
	}
	for _, mismatch := range r.Mismatches.First {
		line("MISMATCH", "%s", mismatch)
	}
}

func (r *Report) printTimeline(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "second\tdue\treceipts\tp50 ms\tp99 ms\tmax ms\tfailed\t")
	if r.Split != nil {
		fmt.Fprint(table, "touching\treceipts\tp99 ms\tothers\tp99 ms\tfailed\tfree\tp99 ms\tbehind a nonce\tp99 ms\t")
	}
	for n, t := range r.Timeline {
		fmt.Fprintf(table, "\n%d\t%d\t%d\t%v\t%v\t%v\t%d\t", n, t.Waits.Count, t.Receipts, t.Waits.P50, t.Waits.P99, t.Waits.Max, t.Waits.Failed)
		if r.Split != nil {
			fmt.Fprintf(table, "%d\t%d\t%v\t%d\t%v\t%d\t", t.Touching.Count, t.TouchingReceipts, t.Touching.P99, t.Others.Count, t.Others.P99, t.Others.Failed)
			fmt.Fprintf(table, "%d\t%v\t%d\t%v\t", t.Free.Count, t.Free.P99, t.BehindNonce.Count, t.BehindNonce.P99)
		}
	}
	fmt.Fprint(table, "\n\n")
	table.Flush()
}

// Summary is the run in one line.
func (r *Report) Summary() string {
	return fmt.Sprintf("%s: %.0f tx/s, %v, %d checked, %d mismatches", r.Load.Workload, r.Rate, r.Waits, r.Checked.Receipts, r.Mismatches.Count)
}
