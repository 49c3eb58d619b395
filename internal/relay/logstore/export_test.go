package logstore

// Visited returns how many keys the view's scans have yielded.
func (v *View) Visited() int { return v.visited }
