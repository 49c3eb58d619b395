package bench

import "weft.dev/weft/lab/workload"

// waitsByPart returns the waits of each part of a workload, or nil if it has only one. Each wait begins once
// the sender's earlier transaction has been answered, since one slow part would otherwise make all look slow.
// A record knows its part only after the replay.
func waitsByPart(records []record, name string) map[string]Waits {
	parts := workload.Parts(name)
	if len(parts) < 2 {
		return nil
	}
	samples := make([]sample, len(parts))
	for i := range records {
		tx := &records[i]
		if tx.attack || !tx.hasReceipt || !tx.confirmed {
			continue
		}
		began := tx.at
		if tx.previous >= 0 {
			began = max(began, min(records[tx.previous].confirmedAt(), tx.confirmedAt()))
		}
		samples[tx.part].add(uint32((tx.confirmedAt() - began).Microseconds()), false)
	}
	waits := map[string]Waits{}
	for i, part := range parts {
		waits[part] = samples[i].summary()
	}
	return waits
}
