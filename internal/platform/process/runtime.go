package process

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// collectEvery is the wanted time between garbage collections.
	collectEvery = 2 * time.Second
	// The runtime treats a smaller heap as this large.
	leastHeapBytes = 4 << 20
	// A quiet host's heap grows by less than this after its start.
	quietHeapBytes = 16 << 20

	// A node is quiet if it allocates less than quietBytes in quietAfter.
	quietAfter = 5 * time.Second
	quietBytes = 1 << 20
)

// mostGarbageBytes bounds the memory that a role spends on collecting less often.
var mostGarbageBytes = map[cluster.Role]float64{
	cluster.Sequencer:  512 << 20,
	cluster.Relay:      256 << 20,
	cluster.Host:       384 << 20,
	cluster.History:    512 << 20,
	cluster.Gateway:    768 << 20,
	cluster.Lane:       768 << 20,
	cluster.Forerunner: 768 << 20,
}

// memoryGoalBytes is what a role tries to keep Go's memory within, by collecting more often as it gets near.
// With its relay's cache, which is not Go's, a sequencer then stays within 2 GiB, and a host with its store's within 1.25 GiB.
// Setting GOMEMLIMIT replaces it.
var memoryGoalBytes = map[cluster.Role]float64{cluster.Sequencer: 1500 << 20, cluster.Host: 896 << 20}

// PaceCollector lets garbage grow with the rate at which it is made. No fixed
// GOGC suits both a busy node with a small heap, which would collect every few
// milliseconds, and a thousand idle hosts. Setting GOGC turns this off.
func PaceCollector(role cluster.Role) {
	if os.Getenv("GOGC") != "" {
		return
	}
	smallBytes := 0
	if role == cluster.Host { // a machine may have a hundred small hosts
		smallBytes = quietHeapBytes
	}
	useHugePages(smallBytes, 2*int(mostGarbageBytes[role]))
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	var garbage, allocated float64
	last, goal := time.Now(), memoryGoalBytes[role]
	hasLimit := os.Getenv("GOMEMLIMIT") != ""
	afterEachCollection(func() {
		metrics.Read(samples)
		total, live := float64(samples[0].Value.Uint64()), float64(samples[1].Value.Uint64()+samples[2].Value.Uint64())
		wanted := (total - allocated) * float64(collectEvery) / float64(time.Since(last))
		// Growing by steps keeps a burst, such as the node's start, from passing for a rate.
		garbage = min(wanted, 4*garbage+leastHeapBytes/2, mostGarbageBytes[role])
		allocated, last = total, time.Now()
		// A heap that is large for a moment, as during a snapshot, must not be allowed to double.
		live = max(live, leastHeapBytes)
		least := max(live/2, min(live, mostGarbageBytes[role]))
		debug.SetGCPercent(int(100 * max(garbage, least) / live))
		switch {
		case hasLimit:
		case goal > 0: // it gives way to what is live, so that the node never does nothing but collect
			debug.SetMemoryLimit(int64(max(goal, 1.25*live)))
		default:
			// This is more than the percentage allows. But after the next collection that applies to whatever is live
			// then, until this function is called again, and on busy cores that can take seconds.
			debug.SetMemoryLimit(int64(2*live + 2*mostGarbageBytes[role]))
		}
	})
}

// shrinkWhenQuiet returns a busy time's memory to the system. With nothing being allocated, the runtime
// would collect only after minutes. It does so a few times, as caches empty and unused connections close.
func shrinkWhenQuiet(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var allocated uint64
	quietRounds := 0
	for range wait.Every(ctx, quietAfter) {
		metrics.Read(samples)
		total := samples[0].Value.Uint64()
		if quietRounds++; total-allocated > quietBytes {
			quietRounds = 0
		}
		if allocated = total; slices.Contains([]int{2, 4, 8, 16}, quietRounds) {
			workers.Dismiss()
			debug.FreeOSMemory()
		}
		if quietRounds >= 2 { // a scrub fills the store's cache, and hardly touches Go's heap
			trimCHeap()
		}
	}
}

func afterEachCollection(f func()) {
	runtime.AddCleanup(new([64]byte), func(f func()) { f(); afterEachCollection(f) }, f)
}

// shareCores limits a host, which may share its machine with many others. Every core that
// it may use costs memory and wakes to look for work, so only a busy host gets more than a small share.
// Other roles are limited only while their machine is crowded.
func shareCores(ctx context.Context, self cluster.Node, file *cluster.File) {
	if least, ok := leastCrowdedCores[self.Role]; ok {
		go WatchCrowding(ctx, func(c Crowding) { workers.Limit(c.coresFor(least, runtime.GOMAXPROCS(0), workers.Cores())) })
	}
	if self.Role != cluster.Host {
		return
	}
	workers.Govern(ctx, max(2, 4*runtime.GOMAXPROCS(0)/HostsBeside(self, file)))
	afterEachCollection(workers.Review)
}

// HostsBeside returns how many hosts run on a node's machine, the node included.
func HostsBeside(self cluster.Node, file *cluster.File) (hosts int) {
	for _, n := range file.WithRole(cluster.Host) {
		if n.Machine() == self.Machine() {
			hosts++
		}
	}
	return hosts
}
