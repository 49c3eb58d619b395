//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

const costsFile = "scripts/slow/costs.txt"

// A cost is what a test takes, with all the processes that it starts.
type cost struct{ seconds, cpuSeconds float64 }

// unknownCost gives a test that was never recorded the usual cores, and an early start.
var unknownCost = cost{seconds: 60, cpuSeconds: 60 * usualCores}

// The numbers of cores that tests get.
const fewCores, usualCores, manyCores = 2, 4, 8

// timesItsNodes matches tests that use little CPU, but whose nodes time each other. One node's burst of work must not slow another.
var timesItsNodes = regexp.MustCompile(`SlowLeader|SlowLinks|LinksAloneBecomeSlow|DeposedLeadersLongerLog|OneHeavyTransaction|ManyWaitsForOneTransaction`)

// drivesABrowser is the folder whose tests' recorded CPU leaves out that of the browser's own processes.
const drivesABrowser = "./internal/gateway/console"

// fillsUsualCores matches tests that bound waits under a load which nearly fills four slow cores.
var fillsUsualCores = regexp.MustCompile(`^Test(CallsThatReadTheBlockDoNotStopARealLane|ALoneEntry.*|RandomFaultsBesideTheAbuser|ADappBesideAStranger|Indexers)$`)

// coresFor returns how many cores a test needs. A low average may hide a long burst, so the total counts too.
func coresFor(folder, name string, c cost) int {
	mostlyWaits := c.cpuSeconds < 0.3*fewCores*c.seconds && c.cpuSeconds <= 15
	switch {
	case fillsUsualCores.MatchString(name):
		return manyCores
	case mostlyWaits && !timesItsNodes.MatchString(name) && folder != drivesABrowser:
		return fewCores
	}
	return usualCores
}

// readCosts takes lines of "FOLDER NAME SECONDS CPU_SECONDS", and returns the costs by "FOLDER NAME".
func readCosts() (map[string]cost, error) {
	text, err := os.ReadFile(costsFile)
	costs := map[string]cost{}
	for line := range strings.Lines(string(text)) {
		var folder, name string
		var c cost
		if _, err := fmt.Sscan(line, &folder, &name, &c.seconds, &c.cpuSeconds); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", costsFile, line, err)
		}
		costs[folder+" "+name] = c
	}
	return costs, err
}

func writeCosts(costs map[string]cost) error {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(costs)) {
		fmt.Fprintf(&text, "%s %.1f %.1f\n", name, max(costs[name].seconds, 0.1), costs[name].cpuSeconds)
	}
	return os.WriteFile(costsFile, []byte(text.String()), 0o666)
}
