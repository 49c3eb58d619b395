package entry

import "weft.dev/weft/internal/model/packing"

// AppendDigested appends all that a run has computed, of which Digest is the xxhash since compat.DigestWithoutGroups.
// It leaves out the groups, which a finisher does not know.
func (o *Outcome) AppendDigested(b []byte) []byte {
	b = packing.AppendNumbers(b, uint64(o.Position), uint64(o.Verdict), o.GasUsed, uint64(len(o.Changes)), uint64(len(o.Logs)))
	b, _ = o.Growth.MarshalMsg(packing.AppendBytes(b, o.Output)) // numbers always encode
	for i := range o.Changes {
		c := &o.Changes[i]
		b = append(append(append(b, c.Key.Address[:]...), byte(c.Key.Kind)), c.Key.Slot[:]...)
		b = append(append(b, c.Before[:]...), c.After[:]...)
	}
	for i := range o.Logs {
		log := &o.Logs[i]
		b = append(append(b, log.Address[:]...), byte(len(log.Topics)))
		for k := range log.Topics {
			b = append(b, log.Topics[k][:]...)
		}
		b = packing.AppendBytes(b, log.Data)
	}
	for _, code := range o.Code {
		b = packing.AppendBytes(b, code)
	}
	return b
}
