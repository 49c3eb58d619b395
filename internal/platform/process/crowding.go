package process

import (
	"context"
	"math"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/wait"
)

const (
	crowdingEvery = 250 * time.Millisecond
	// A machine is crowded once other processes take over crowdedShare of it, and until they take
	// under uncrowdedShare. Even a saturated network leaves about a sixth of a large machine idle.
	crowdedShare, uncrowdedShare = 0.6, 0.5

	// A node on a crowded machine keeps coresPerLoad for each core that it keeps busy. Below leastLimitedLoad there is little to save.
	coresPerLoad     = 1.5
	leastLimitedLoad = 0.75
)

// leastCrowdedCores leave a role's loops a core each.
var leastCrowdedCores = map[cluster.Role]int{cluster.Gateway: 6, cluster.Lane: 6, cluster.Sequencer: 4}

// Crowding is how a node's machine has lately been used. See journal/crowded-machines.md.
type Crowding struct {
	// IsCrowded means that other processes take most of the machine. Work that is meant for idle cores then comes out of their share.
	IsCrowded bool
	load      float64 // the cores that this process keeps busy
}

// WatchCrowding calls tell a few times a second, until the context ends.
func WatchCrowding(ctx context.Context, tell func(Crowding)) {
	var c Crowding
	before, readAt := readMachineTime(), time.Now()
	for range wait.Every(ctx, crowdingEvery) {
		now := readMachineTime()
		c.observe(before, now, time.Since(readAt))
		before, readAt = now, time.Now()
		tell(c)
	}
}

func (c *Crowding) observe(before, now machineTime, elapsed time.Duration) {
	usable, own := now.all-before.all-(now.stolen-before.stolen), now.own-before.own
	others, share := usable-(now.idle-before.idle)-own, crowdedShare
	if c.IsCrowded {
		share = uncrowdedShare
	}
	c.IsCrowded, c.load = usable > 0 && others > share*usable, own/elapsed.Seconds()
}

// coresFor returns the next GOMAXPROCS. Go spreads a process over all the cores that it may use, and
// each of its threads then wakes to caches that another process has filled. Fewer threads stay awake and warm.
func (c Crowding) coresFor(least, current, most int) int {
	wanted := min(max(int(math.Ceil(coresPerLoad*c.load)), least), most)
	isWorthShrinking := c.load >= leastLimitedLoad && 4*wanted < 3*current // each change stops the world
	switch {
	case !c.IsCrowded:
		return most
	case wanted > current || isWorthShrinking:
		return wanted
	}
	return current
}
