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

// Bursts sets the transactions that were due at the same instant as their sender's last against the others.
type Bursts struct {
	Within Waits `json:"within"`
	Others Waits `json:"others"`
}

// waitsOfBursts returns nil if the load had none.
func waitsOfBursts(records []record) *Bursts {
	var within, others sample
	for i := range records {
		switch tx := &records[i]; {
		case tx.attack || !tx.confirmed:
		case tx.previous >= 0 && records[tx.previous].at == tx.at:
			within.add(tx.waitMicros, false)
		default:
			others.add(tx.waitMicros, false)
		}
	}
	if len(within.micros) == 0 {
		return nil
	}
	return &Bursts{within.summary(), others.summary()}
}
