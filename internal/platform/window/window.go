// Package window bounds the work that a sender has in flight at a resource whose capacity it does not know.
//
// A window's size follows how long that work waits at the resource, as a TCP sender's follows delay. So it comes to a round trip's
// work plus the target wait of the sender's share of the resource, whatever that share is, and the sender needs no model of the resource.
//
// The sender calls Take for work that it sends, if the window HasRoom, and Release for the same work when that ends. Before Release
// it calls Adjust, if it has measured the wait. What has no room waits with the sender: an empty window always has room.
package window

import "time"

// A Resource is a kind of thing that senders can overload. Sizes are in its own unit of work.
type Resource struct {
	Target time.Duration // for the wait there
	// Gain, unless it is 0, is added to a window in each trip. Senders that measure the same wait then come to equal windows,
	// and each of them lengthens that wait by twice so much work.
	Gain         float64
	First, Least float64 // sizes of a window. Least is at least 1
}

// A Window is one sender's at one resource. It is not safe for concurrent use.
type Window struct {
	resource *Resource
	size     float64 // no less than Least after Adjust
	used     int     // never negative. It may exceed size, which can shrink
}

// New returns a window with nothing in flight.
func New(r *Resource) Window { return Window{resource: r, size: r.First} }

// Size returns how much may be in flight.
func (w *Window) Size() int { return int(w.size) }

// Used returns how much is.
func (w *Window) Used() int { return w.used }

// HasRoom reports whether more work may be sent, however large that is.
func (w *Window) HasRoom() bool { return w.used < int(w.size) }

// Take puts work in flight.
func (w *Window) Take(work int) { w.used += work }

// Release takes work out of flight.
func (w *Window) Release(work int) {
	if w.used -= work; w.used < 0 {
		panic("window: more work was released than taken")
	}
}

// Adjust takes how long some work has waited at the resource, out of the trip for which it was in flight.
//
// After hardly any wait the window grows by that work, and so doubles in a trip. Otherwise it
// moves in proportion to the distance from the target, and goes half of the way to the right size in a trip.
func (w *Window) Adjust(work int, waited, trip time.Duration) {
	switch r := w.resource; {
	case waited < r.Target && w.size >= max(r.First, float64(2*w.used+2)): // it does not use what it has
	case waited < r.Target/4:
		w.size += float64(work)
	default:
		perWork := float64(r.Target-waited)/float64(2*max(trip, waited, r.Target)) + r.Gain/max(w.size, r.Least)
		w.size = max(w.size+float64(work)*perWork, r.Least)
	}
}
