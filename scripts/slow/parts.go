//go:build linux

package main

import (
	"cmp"
	"errors"
	"slices"
)

// A part is one of the two runs between which the slow tests are divided. The empty part stands for both.
type part string

const (
	small part = "small" // what .ci/run has, on eight cores
	large part = "large" // what scripts/large.sh has, on 32
)

func parsePart(text string) (part, error) {
	if p := part(text); p == small || p == large {
		return p, nil
	}
	return "", errors.New("want small or large")
}

// needsDownloads are the folders whose tests use npm or Chromium. The large tests must run on a machine without a network.
var needsDownloads = []string{"./e2e", drivesABrowser}

// alwaysSmall are busy tests that no change may land without: one judges a network under faults, and the other opens what releases stored.
var alwaysSmall = []string{"./lab/promises TestRandomFaultsBesideTheAbuser", "./lab/upgrade TestEachReleasesNetworkOpensUnchanged"}

// part is the one rule that divides the tests. Whatever it does not name is large, so no test can fall between the two.
func (s *suite) part(recorded cost) part {
	mostlyWaits := coresFor(s.folder, s.name(), cmp.Or(recorded, unknownCost)) == fewCores
	if mostlyWaits || slices.Contains(needsDownloads, s.folder) || slices.Contains(alwaysSmall, s.String()) {
		return small
	}
	return large
}

// divide returns the suites of a part, and how many tests that leaves to the other.
func divide(all []*suite, costs map[string]cost, wanted part) (suites []*suite, left int) {
	for _, s := range all {
		if wanted == "" || s.part(costs[s.String()]) == wanted {
			suites = append(suites, s)
		} else {
			left += len(s.tests)
		}
	}
	return suites, left
}

func (p part) other() part {
	if p == small {
		return large
	}
	return small
}
