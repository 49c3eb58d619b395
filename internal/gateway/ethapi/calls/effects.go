package calls

import (
	"hash/maphash"
	"slices"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A summary is what a run leaves behind, in a few words, so that runs with different gas can be compared.
type summary struct {
	shape struct {
		succeeded           bool
		writes, logs, parts int
	}
	digest       uint64 // of the writes, in any order, and the logs
	failedFrames int
	work         uint64 // in gas
}

// effects also tell where two runs differ. They may take hundreds of kilobytes.
type effects struct {
	summary
	// parts has a hash of each key that was written and of its value, and of each log's address, topics and words of data.
	// A run with a tracer adds its evm.Choices, which count in neither shape nor digest.
	parts []uint32
}

var digestSeed = maphash.MakeSeed()

func effectsOf(result *evm.Result) (e effects) {
	note := func(hash uint64) uint64 {
		e.parts = append(e.parts, uint32(hash))
		return hash
	}
	for i := range result.Accesses {
		if a := &result.Accesses[i]; a.After != a.Before {
			e.shape.writes++
			e.digest += maphash.Comparable(digestSeed, [2]uint64{note(maphash.Comparable(digestSeed, a.Key)), note(maphash.Comparable(digestSeed, a.After))})
		}
	}
	logged := func(part []byte) {
		e.digest = maphash.Comparable(digestSeed, [2]uint64{e.digest, note(maphash.Bytes(digestSeed, part))})
	}
	for _, log := range result.Logs {
		logged(append(log.Address.Bytes(), byte(len(log.Topics))))
		for _, topic := range log.Topics {
			logged(topic[:])
		}
		for word := range slices.Chunk(log.Data, 32) {
			logged(word)
		}
	}
	e.shape.succeeded, e.shape.logs, e.shape.parts, e.failedFrames = result.Err == nil, len(result.Logs), len(e.parts), result.FailedFrames
	e.work = result.PeakGas
	return e
}

// part returns zero for a place of evm.Choices that only later runs have used.
func (e *effects) part(i int) uint32 {
	if i >= len(e.parts) {
		return 0
	}
	return e.parts[i]
}

// A choiceList makes parts of the choices of one call's runs. Most places are never used, so it lists them as runs first use them.
type choiceList struct {
	made     evm.Choices // by the last run
	isListed [len(evm.Choices{})]bool
	places   []uint16
}

func (l *choiceList) appendTo(parts []uint32) []uint32 {
	for place := range l.made {
		if l.made[place] != 0 && !l.isListed[place] {
			l.isListed[place], l.places = true, append(l.places, uint16(place))
		}
	}
	parts = slices.Grow(parts, len(l.places))
	for _, place := range l.places {
		parts = append(parts, l.made[place])
	}
	return parts
}

// gasProbes are enough that a part with only two values is hardly ever taken for a steady one.
const gasProbes = 20

// A gasProber finds out which parts of a call's effects merely record the gas that is left. It runs the call with less and less.
// A part that changes more than once follows the gas. One that changes only once shows that some gas was needed.
// A run that does less work shows nothing: its results may differ because it has stopped early.
type gasProber struct {
	run        func(gas uint64) (effects, error)
	most, span uint64  // the probes go down from the most by the span
	all, last  effects // with the most gas, and in the last probe
	probes     uint64
	changes    []uint8 // of each part that has been seen
}

func newGasProber(most, span uint64, all effects, run func(gas uint64) (effects, error)) *gasProber {
	return &gasProber{run: run, most: most, span: span, all: all, last: all}
}

// isEnough reports whether a run had the effects of that with all the gas, but for such parts. One of those might hide that a call has failed, so no more may.
func (p *gasProber) isEnough(got *effects) (bool, error) {
	if !got.isLike(p.all.summary) {
		return false, nil
	}
	for i := range max(len(got.parts), len(p.all.parts)) {
		for got.part(i) != p.all.part(i) && (i >= len(p.changes) || p.changes[i] < 2) {
			if p.probes == gasProbes {
				return false, nil
			}
			if err := p.probe(); err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

func (e summary) equals(other summary) bool {
	return e.shape == other.shape && e.digest == other.digest
}

func (e summary) isLike(all summary) bool {
	return e.shape == all.shape && e.failedFrames <= all.failedFrames
}

func (e summary) hasDone(all summary) bool { return e.isLike(all) && e.work >= all.work }

func (p *gasProber) probe() error {
	step := max(p.span/gasProbes, 1)
	next, err := p.run(p.most - 1 - p.probes*step - entry.Mix(1, p.probes)%(step/2+1)) // so that its low bits vary too
	if p.probes++; err != nil || !next.hasDone(p.all.summary) {
		return err
	}
	p.changes = append(p.changes, make([]uint8, len(next.parts)-len(p.changes))...)
	for i, part := range next.parts {
		if part != p.last.part(i) {
			p.changes[i]++
		}
	}
	p.last = next
	return nil
}
