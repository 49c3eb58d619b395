package ahead_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/forerunner/ahead"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/step"
)

const (
	pending     = protocol.RunPending
	done        = protocol.RunDone
	tooOld      = protocol.RunTooOld
	beforeStart = protocol.RunBeforeStart
	skipped     = protocol.RunSkipped
)

var (
	counter = program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Bytes()
	// burner counts too, and then burns gas until 100,000 are left.
	burner = func() []byte {
		p, loop := program.New().Append(counter).Jumpdest()
		return p.Push(100_000).Op(vm.GAS, vm.GT).Push(loop).Op(vm.JUMPI).Bytes()
	}()
)

// A bench has a forerunner, its log and its cores.
type bench struct {
	*ahead.Forerunner
	t     *testing.T
	clock step.Clock
	codes *codecache.Cache

	head     entry.Batch
	entries  []*entry.Entry
	workers  []*ahead.Worker
	fetches  []func()
	atRelay  map[common.Hash][]byte
	executor ahead.Executor
}

func newBench(t *testing.T, keptBytes int) *bench {
	b := &bench{t: t, codes: codecache.New(1 << 20), executor: execute.NewIndependent(1), atRelay: map[common.Hash][]byte{}}
	b.Forerunner = ahead.New(ahead.Config{Codes: b.codes, Cores: 4, KeptBytes: keptBytes}, &b.clock, b)
	for _, code := range [][]byte{counter, burner} {
		b.codes.Add(crypto.Keccak256Hash(code), code)
	}
	return b
}

func (b *bench) Execute(w *ahead.Worker) { b.workers = append(b.workers, w) }

func (b *bench) Code(ref protocol.CodeRef, done func(error)) {
	b.fetches = append(b.fetches, func() {
		if code := b.atRelay[ref.Hash]; code != nil {
			b.codes.Add(ref.Hash, code)
			done(nil)
		} else {
			done(errors.New("no relay has it"))
		}
	})
}

// call makes the next entry, which calls a contract and claims to write its first slot.
func (b *bench) call(contract byte, code []byte, writer entry.Position) *entry.Entry {
	address := common.Address{contract}
	raw, _ := types.NewTx(&types.LegacyTx{Nonce: 1, To: &address, Gas: 5_000_000}).MarshalBinary()
	e := &entry.Entry{Attempt: entry.Attempt{Sender: common.Address{0xa0}, Nonce: 1, Raw: raw, GasClaim: 100_000, Claims: entry.Claims{
		{Key: entry.Key{Address: address}, Write: true, Writer: writer},
		{Key: entry.Key{Address: address, Kind: entry.Code}, Witness: entry.Witness{Value: crypto.Keccak256Hash(code), AsOf: entry.Forever}},
	}}}
	b.entries = append(b.entries, e)
	e.Position, e.Groups, e.Rules = entry.Position(len(b.entries)), []entry.Group{0}, compat.Rules.Newest
	return e
}

// settlement is that of an entry whose slot had a count before.
func (b *bench) settlement(p entry.Position, count byte) entry.Settlement {
	e := b.entries[p-1]
	tx, _ := evm.Decode(e.Raw, e.Sender)
	work := &entry.Work{Entry: e, Inputs: []common.Hash{{31: count}, e.Claims[1].Value}}
	return execute.New(1).Run(work, &tx.Message, b.codes.Get).Settlement(e.Sender, e.Nonce)
}

// seal makes a batch of the new entries.
func (b *bench) seal(settled ...entry.Settlement) *entry.PackedBatch {
	last := b.head
	b.head = entry.Batch{
		Seq: last.Seq + 1, Parent: last.Hash, Hash: last.Hash + 1, Rules: compat.Rules.Newest,
		Last: entry.Position(len(b.entries)), Entries: b.entries[last.Last:], Settled: settled,
	}
	return b.head.Pack()
}

// read gives the forerunner such a batch.
func (b *bench) read(settled ...entry.Settlement) {
	batch, err := ahead.Decode(b.seal(settled...), b.codes)
	if err != nil {
		b.t.Fatal(err)
	}
	b.Take(batch)
}

// work runs the workers and the fetches until none is left.
func (b *bench) work() {
	for b.Flush(); len(b.workers)+len(b.fetches) > 0; b.Flush() {
		workers, fetches := b.workers, b.fetches
		b.workers, b.fetches = nil, nil
		for _, w := range workers {
			for w.Next(func() {}) {
				w.Run(b.executor)
			}
		}
		for _, fetch := range fetches {
			fetch()
		}
	}
}

func (b *bench) pass(d time.Duration) {
	b.clock.Advance(b.clock.Now() + d)
	b.Flush()
}

// ask returns where the reply will be.
func (b *bench) ask(positions ...entry.Position) *protocol.RunsReply {
	request, got := new(protocol.RunsRequest), new(protocol.RunsReply)
	for _, p := range positions {
		request.Wanted = append(request.Wanted, protocol.WantedRun{Position: p, Detail: protocol.WithOutcome})
	}
	b.Ask(request, func(reply *protocol.RunsReply) { *got = *reply })
	b.Flush()
	return got
}

// expect checks the state of every entry, and returns the runs.
func (b *bench) expect(want ...protocol.RunState) []protocol.Forerun {
	b.t.Helper()
	var all []entry.Position
	for _, e := range b.entries {
		all = append(all, e.Position)
	}
	reply := b.ask(all...)
	b.pass(protocol.RunsPatience)
	var got []protocol.RunState
	for _, run := range reply.Runs {
		got = append(got, run.State)
	}
	if !slices.Equal(got, want) {
		b.t.Fatalf("the states are %v, want %v", got, want)
	}
	return reply.Runs
}

// expectCount checks what an entry's run has left in its slot.
func (b *bench) expectCount(p entry.Position, want byte) {
	b.t.Helper()
	run := b.ask(p).Runs[0]
	work, err := run.Inputs.Unpack(b.entries[p-1])
	if err != nil {
		b.t.Fatalf("entry %d has state %d: %v", p, run.State, err)
	}
	o, err := run.Outcome.Unpack(work)
	if err != nil || o.Changes[0].After != (common.Hash{31: want}) || new(entry.Summer).Sum(work, o) != run.Sum {
		b.t.Errorf("entry %d has left %+v (%v) under the checksum %x, want a count of %d", p, o, err, run.Sum, want)
	}
}

func TestAChainRunsWithoutAnySettlement(t *testing.T) {
	b := newBench(t, 1<<20)
	for p := range entry.Position(100) {
		if b.call(1, counter, p); p%7 == 0 {
			b.read()
		}
	}
	b.read()
	b.work()
	b.expectCount(100, 100)
}

func TestAVoidEntryPassesOnItsInputAndDoomsItsSendersNext(t *testing.T) {
	b := newBench(t, 1<<20)
	b.call(1, counter, 0)
	b.call(1, counter, 1).GasClaim = 21_001
	b.call(1, counter, 2).Previous = 2
	b.call(1, counter, 3).Previous = 1
	b.read()
	b.work()
	b.expectCount(3, 1)
	b.expectCount(4, 2)
}

func TestItStartsFromSettlements(t *testing.T) {
	b := newBench(t, 1<<20)
	b.call(1, counter, 0)
	b.seal()
	b.call(1, counter, 1)
	b.call(1, counter, 2)
	b.call(2, counter, 0)
	b.read()
	b.work()
	b.expect(beforeStart, skipped, pending, done)
	b.read(b.settlement(2, 1))
	b.work()
	b.expectCount(3, 3)
}

func TestASettlementWithoutOutputsGivesNoInput(t *testing.T) {
	b := newBench(t, 1<<20)
	b.call(1, counter, 0)
	b.seal()
	b.call(1, counter, 1)
	b.call(1, counter, 2)
	b.call(2, counter, 0)
	first, unrelated := b.settlement(2, 1), b.settlement(4, 0)
	first.Outputs, unrelated.Outputs = nil, nil
	b.read(first, unrelated)
	b.work()
	b.expect(beforeStart, skipped, skipped, done)
}

func TestAnEntryThatIsSettledBeforeItsTurnIsNotRun(t *testing.T) {
	b := newBench(t, 1<<20)
	for p := range entry.Position(3) {
		b.call(1, counter, p)
	}
	b.read(b.settlement(2, 1))
	b.work()
	b.expect(done, skipped, done)
	if b.expectCount(3, 3); b.Counts.Ran != 2 || b.Counts.Late != 1 {
		t.Errorf("it counts %+v", b.Counts)
	}
}

// Bug 576. Each link claims to write its contract's code, and reads that from the link before.
func TestSettledFailuresThatClaimCodeAreNotRun(t *testing.T) {
	authorizes := entry.NewDelegations(false, []entry.Authorization{{}})
	for delegations, want := range map[entry.Delegations]protocol.RunState{"": skipped, authorizes: done} {
		b := newBench(t, 1<<20)
		var settlements []entry.Settlement
		for p := range entry.Position(3) {
			e := b.call(1, counter, p)
			e.Claims[1].Write, e.Claims[1].Writer, e.GasClaim = true, p, 21_001
			settlements, e.Delegations = append(settlements, b.settlement(p+1, 0)), delegations
		}
		b.call(1, nil, 3).Claims[1].Writer = 3
		b.read(settlements...)
		b.work()
		b.expect(want, want, want, done)
		b.expectCount(4, 1)
	}
}

// Bug 576. The first entry's run takes six seconds.
func TestAnEntryThatIsForgottenBeforeItsTurnGivesWhatItsSettlementTells(t *testing.T) {
	b := newBench(t, 1<<20)
	b.call(1, counter, 0)
	b.call(1, counter, 1).Claims[1].Write = true
	b.read(b.settlement(2, 1))
	b.Flush()
	b.workers[0].Next(func() {})
	b.pass(4 * time.Second)
	b.call(1, counter, 2)
	b.read()
	b.pass(2 * time.Second)
	b.workers[0].Run(b.executor)
	b.work()
	b.expectCount(3, 3)
}

func TestItDropsItsRunsOnceASettlementDiffers(t *testing.T) {
	for _, comesDuringTheRun := range []bool{false, true} {
		b := newBench(t, 1<<20)
		b.call(1, counter, 0)
		b.call(1, counter, 1)
		b.read()
		if b.Flush(); comesDuringTheRun {
			b.workers[0].Next(func() {})
			b.workers[0].Run(b.executor)
		} else {
			b.work()
		}
		b.read(b.settlement(1, 7))
		b.work()
		b.call(1, counter, 2)
		b.call(1, counter, 3)
		b.read(b.settlement(3, 9))
		b.work()
		b.expect(beforeStart, beforeStart, skipped, done)
		if b.expectCount(4, 11); b.Counts.Differences != 1 || b.Differed != 1 {
			t.Errorf("it counts %+v, and names position %d", b.Counts, b.Differed)
		}
	}
}

func TestHeavyEntriesKeepOnlyTheirReadersWaiting(t *testing.T) {
	for _, gasClaim := range []uint64{0, 5_000_000} {
		b := newBench(t, 1<<20)
		for contract := range byte(30) { // more than there can be workers
			b.call(10+contract, burner, 0).GasClaim = gasClaim
		}
		b.call(10, counter, 1)
		b.call(1, counter, 0)
		b.read()
		var stalled []*ahead.Worker
		for b.Flush(); len(b.workers) > 0; b.Flush() {
			w, x := b.workers[0], &stalling{Executor: b.executor}
			for b.workers = b.workers[1:]; !x.hasStalled && w.Next(func() {}); {
				w.Run(x)
			}
			if x.hasStalled {
				stalled = append(stalled, w)
			}
		}
		reply := b.ask(1, 31, 32)
		if b.pass(protocol.RunsGather); len(stalled) != 1 || len(reply.Runs) != 3 || reply.Runs[1].State != pending || reply.Runs[2].State != done {
			t.Fatalf("with %d cores on heavy runs, it has told %+v", len(stalled), reply.Runs)
		}
		b.workers = stalled
		b.work()
		if b.expectCount(31, 2); b.Counts.Heavy != 30 {
			t.Errorf("it counts %+v", b.Counts)
		}
	}
}

// stalling notes a run without a budget, which the test then leaves unpublished.
type stalling struct {
	ahead.Executor
	hasStalled bool
}

func (x *stalling) Draft(budget uint64, w *entry.Work, msg *evm.Message, library execute.Library) (*entry.Outcome, bool) {
	x.hasStalled = budget == 0
	return x.Executor.Draft(budget, w, msg, library)
}

func TestARehearsalChecksASignatureAheadAndDecidesNothing(t *testing.T) {
	// It adds to its count the last byte of the signer of a hash, which is that count. So each rehearsal checks the wrong hash.
	key, _ := crypto.ToECDSA(common.Hash{31: 1}.Bytes())
	signature, _ := crypto.Sign(common.Hash{31: 1}.Bytes(), key)
	recovers := func(p *program.Program) *program.Program {
		p.Push(27 + int(signature[64])).Push(32).Op(vm.MSTORE).Push(signature[:32]).Push(64).Op(vm.MSTORE).Push(signature[32:64]).Push(96).Op(vm.MSTORE)
		return p.StaticCall(nil, 1, 0, 128, 0, 32).Op(vm.PUSH0, vm.MLOAD).Push(0xff).Op(vm.AND, vm.PUSH0, vm.SLOAD, vm.ADD).Push(0xff).Op(vm.AND, vm.PUSH0, vm.SSTORE)
	}
	code := recovers(program.New().Op(vm.PUSH0, vm.SLOAD, vm.PUSH0, vm.MSTORE)).Bytes()
	b := newBench(t, 1<<20)
	b.codes.Add(crypto.Keccak256Hash(code), code)
	x := &counting{Executor: b.executor}
	b.executor = x
	b.call(1, code, 0)
	b.read()
	b.work()
	for p := range entry.Position(5) {
		b.call(1, code, p+1)
	}
	b.read()
	b.work()
	if rehearsed := x.drafts - 6; rehearsed != 4 || x.withChecks != 4 {
		t.Errorf("of the four entries that waited, it has rehearsed %d, and run %d with checks at hand", rehearsed, x.withChecks)
	}
	var count byte
	for p := range entry.Position(6) {
		for _, value := range entry.Unpack(b.settlement(p+1, count).Outputs, 1) {
			count = value[31]
		}
		b.expectCount(p+1, count)
	}
}

func TestRehearsalsBuildOnEachOtherAndStayNearTheirChain(t *testing.T) {
	// It checks a signature and counts, but only if its count is the one in its input, as an account does with its nonce.
	p := program.New().Op(vm.PUSH0, vm.SLOAD, vm.PUSH0, vm.CALLDATALOAD, vm.EQ)
	p.Push(p.Size()+4).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST)
	code := p.StaticCall(nil, 1, 0, 128, 0, 32).Append(counter).Bytes()
	b := newBench(t, 1<<20)
	b.codes.Add(crypto.Keccak256Hash(code), code)
	call := func() *entry.Entry {
		count := common.Hash{31: byte(len(b.entries))}
		e := b.call(1, code, entry.Position(len(b.entries)))
		e.Raw, _ = types.NewTx(&types.LegacyTx{Nonce: 1, To: &common.Address{1}, Gas: 100_000, Data: count[:]}).MarshalBinary()
		return e
	}
	call()
	b.read()
	b.work()
	sound := b.executor
	for round := range 2 {
		x := &counting{Executor: sound}
		b.executor = x
		call()
		call().Claims[0].Value[31] = byte(len(b.entries) - 1) // the only witness that is still right
		for range 40 {
			call()
		}
		b.read()
		b.work()
		if rehearsed := x.drafts - 42; rehearsed != 16 || x.withChecks != 16 {
			t.Errorf("in round %d it has rehearsed %d entries, and run %d with checks at hand", round, rehearsed, x.withChecks)
		}
		b.expectCount(entry.Position(len(b.entries)), byte(len(b.entries)))
	}
}

type counting struct {
	ahead.Executor
	drafts, withChecks int
}

func (x *counting) UseChecks(checks *evm.Checks) {
	if x.Executor.UseChecks(checks); checks != nil {
		if x.drafts++; checks.Any() {
			x.withChecks++
		}
	}
}

func TestItFetchesCodeAndSkipsAnEntryWhoseCodeIsLost(t *testing.T) {
	b := newBench(t, 1<<20)
	kept, lost := append(slices.Clone(counter), 0), append(slices.Clone(counter), 0, 0)
	b.atRelay[crypto.Keccak256Hash(kept)] = kept
	b.call(1, kept, 0)
	b.call(2, lost, 0)
	b.read()
	b.work()
	b.expect(done, skipped)
	b.expectCount(1, 1)
}

func TestNewCodeComesFromItsCreatorsRun(t *testing.T) {
	b := newBench(t, 1<<20)
	code := append(slices.Clone(counter), 0)
	creation := b.call(1, nil, 0)
	creation.Raw, _ = types.NewTx(&types.LegacyTx{Nonce: 1, Gas: 500_000, Data: program.New().ReturnData(code).Bytes()}).MarshalBinary()
	created := crypto.CreateAddress(creation.Sender, 1)
	creation.Claims = nil
	for _, kind := range []entry.Kind{entry.Balance, entry.Nonce, entry.Code} {
		creation.Claims = append(creation.Claims, entry.Claim{Key: entry.Key{Address: created, Kind: kind}, Write: true})
	}
	call := b.call(1, nil, 0)
	call.Raw, _ = types.NewTx(&types.LegacyTx{Nonce: 1, To: &created, Gas: 500_000}).MarshalBinary()
	call.Claims = entry.Claims{{Key: entry.Key{Address: created}, Write: true}, {Key: entry.Key{Address: created, Kind: entry.Code}, Writer: 1}}
	b.read()
	b.work()
	b.expectCount(2, 1)
}

// crashing is an executor whose EVM panics.
type crashing struct{ ahead.Executor }

func (crashing) Draft(uint64, *entry.Work, *evm.Message, execute.Library) (*entry.Outcome, bool) {
	return nil, false
}

func TestAnEntryThatCrashesTheEVMIsLeftToItsSettlement(t *testing.T) {
	b := newBench(t, 1<<20)
	sound := b.executor
	b.executor = crashing{sound}
	b.call(1, counter, 0)
	b.call(1, counter, 1)
	b.read()
	b.work()
	b.expect(skipped, pending)
	b.executor = sound
	b.read(b.settlement(1, 0))
	b.work()
	b.expectCount(2, 2)
}

func TestItForgetsByAgeAndByBytes(t *testing.T) {
	const keptBytes = 4 << 10
	b := newBench(t, keptBytes)
	for p := range entry.Position(100) {
		b.call(1, counter, p)
		b.read()
		if b.work(); b.KeptBytes() > keptBytes {
			t.Fatalf("it keeps %d bytes", b.KeptBytes())
		}
	}
	if b.expectCount(100, 100); b.ask(1).Runs[0].State != tooOld {
		t.Error("it has not forgotten the first entry")
	}
	if b.pass(b.Flush() - b.clock.Now()); b.ask(100).Runs[0].State != tooOld || b.KeptBytes() != 0 {
		t.Errorf("after %v it keeps %d bytes", b.clock.Now(), b.KeptBytes())
	}
}

func TestNothingWaitsForAnEntryThatIsForgottenUnsettled(t *testing.T) {
	b := newBench(t, 1<<20)
	b.call(1, counter, 0)
	b.seal()
	b.call(1, counter, 1)
	b.read()
	b.pass(4 * time.Second)
	b.call(1, counter, 2)
	b.read()
	b.pass(2 * time.Second)
	b.work()
	b.expect(beforeStart, tooOld, skipped)
}

func TestItDropsAQueueThatItsCoresDoNotReach(t *testing.T) {
	b := newBench(t, 1<<20)
	b.call(1, counter, 0)
	b.read()
	b.pass(2 * time.Second)
	b.call(2, counter, 0)
	b.read()
	b.work()
	if b.expect(beforeStart, done); b.Counts.Ran != 1 || b.Counts.Overloads != 1 {
		t.Errorf("it counts %+v", b.Counts)
	}
}

func TestItStartsAgainOnABatchOfAnotherLog(t *testing.T) {
	b := newBench(t, 1<<20)
	b.call(1, counter, 0)
	b.read()
	b.work()
	b.head.Hash++
	b.call(1, counter, 1)
	b.read()
	b.work()
	b.expect(beforeStart, skipped)
}

func TestAQuestionWaitsForItsEntriesButNotForLong(t *testing.T) {
	b := newBench(t, 1<<20)
	first, both, later := b.ask(1), b.ask(1, 2), b.ask(2)
	b.pass(10 * time.Millisecond)
	b.call(1, counter, 0)
	b.read()
	if b.work(); first.Runs == nil || both.Runs != nil || b.Flush() > b.clock.Now()+protocol.RunsGather {
		t.Fatalf("right after the run it has told %+v and %+v", first, both)
	}
	if b.pass(protocol.RunsGather); both.Runs == nil || later.Runs != nil || b.Flush() > protocol.RunsPatience {
		t.Fatalf("a moment later it has told %+v and %+v", both, later)
	}
	if b.pass(protocol.RunsPatience); later.Runs[0].State != pending || later.Read != 1 {
		t.Errorf("in the end it has told %+v", later)
	}
}

func TestACursorLeavesOutOnlyABacklogThatLasts(t *testing.T) {
	c, now := ahead.CursorAt(100), time.Duration(0)
	for end := uint64(110); now < time.Minute; end += 10 { // always a page behind
		now += 100 * time.Millisecond
		if c.Advance(now, 10, end+10); c.After != end-1 {
			t.Fatalf("after %v it has gone on to %d, of %d", now, c.After, end)
		}
	}
	end, began := c.After+10_000, now
	for ; c.After != end-1; now += 100 * time.Millisecond {
		if c.Advance(now, 10, end); now-began > time.Second {
			t.Fatalf("it is still at %d, of %d", c.After, end)
		}
	}
}
