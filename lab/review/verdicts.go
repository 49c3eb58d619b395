package review

import (
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"time"
)

const promises = 7

// A tally is how one check went.
type tally struct {
	promise        int
	checked, wrong int
	examples       []string
}

type verdicts struct {
	tallies map[string]*tally
	remarks []string
}

func newVerdicts() *verdicts { return &verdicts{tallies: map[string]*tally{}} }

func (v *verdicts) expect(promise int, what string, right bool, format string, args ...any) {
	if v.tallies[what] == nil {
		v.tallies[what] = &tally{promise: promise}
	}
	t := v.tallies[what]
	if t.checked++; right {
		return
	}
	if t.wrong++; t.wrong <= 4 {
		t.examples = append(t.examples, fmt.Sprintf(format, args...))
	}
}

func (v *verdicts) remark(format string, args ...any) {
	v.remarks = append(v.remarks, fmt.Sprintf(format, args...))
}

// broken names the checks that failed.
func (v *verdicts) broken() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.tallies)), func(what string) bool { return v.tallies[what].wrong == 0 })
}

func (v *verdicts) print(w io.Writer) {
	for _, remark := range v.remarks {
		fmt.Fprintln(w, remark)
	}
	for promise := 1; promise <= promises; promise++ {
		verdict, details := "NOT CHECKED", ""
		for _, what := range slices.Sorted(maps.Keys(v.tallies)) {
			t := v.tallies[what]
			if t.promise != promise {
				continue
			}
			details += fmt.Sprintf("  %7d of %7d %s\n", t.checked-t.wrong, t.checked, what)
			for _, example := range t.examples {
				details += fmt.Sprintf("      %.400s\n", example)
			}
			if t.wrong > 0 {
				verdict = "BROKEN"
			} else if verdict != "BROKEN" {
				verdict = "kept"
			}
		}
		fmt.Fprintf(w, "P%d %s\n%s", promise, verdict, details)
	}
}

var particulars = regexp.MustCompile(`0x[0-9a-fA-F]+|\d+`)

// summarize says what the run was like, so that a reader can tell whether it tested anything.
func (h *history) summarize(v *verdicts) {
	var waits []time.Duration
	reverted, refusals, unknown := 0, map[string]int{}, 0
	for _, s := range h.stories {
		for _, c := range s.submissions {
			if c.refused() {
				refusals[particulars.ReplaceAllString(c.Error, "N")]++
			} else if !c.found() {
				unknown++
			}
		}
		if s.receipt == nil {
			continue
		}
		if s.receipt.Status == 0 {
			reverted++
		}
		if s.submissions[0].patient() && slices.ContainsFunc(s.submissions, func(c *call) bool { return c.Ended == s.heard }) {
			waits = append(waits, time.Duration(s.heard-s.sent()))
		}
	}
	v.remark("%d calls, %d transactions, %d ran, %d of them reverted; %d submissions ended unknown", len(h.calls), len(h.stories), len(h.ran), reverted, unknown)
	v.remark("waits for a receipt: %s", spread(waits))
	for _, why := range slices.Sorted(maps.Keys(refusals)) {
		v.remark("refused %d times: %s", refusals[why], why)
	}
}

func spread(waits []time.Duration) string {
	if len(waits) == 0 {
		return "none"
	}
	slices.Sort(waits)
	at := func(percent int) time.Duration { return waits[(len(waits)-1)*percent/100].Round(time.Millisecond) }
	return fmt.Sprintf("p50 %v, p99 %v, most %v", at(50), at(99), at(100))
}
