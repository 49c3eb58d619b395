package evm

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
)

func blakeInput(rounds uint32) []byte {
	return append(binary.BigEndian.AppendUint32(nil, rounds), make([]byte, 209)...)
}

func TestBlake2FIsGoEthereums(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for i := range uint32(300) {
		input := blakeInput(maxAssemblyRounds - 10 + i)
		source.Read(input[4:])
		input[212] %= 3 // 2 is invalid
		if i%50 == 0 {
			input = input[:212]
		}
		got, err := precompiles[blake2F].Run(input)
		want, wantErr := vm.PrecompiledContractsOsaka[blake2F].Run(input)
		if !bytes.Equal(got, want) || err != wantErr {
			t.Fatalf("%x: got %x, %v; want %x, %v", input, got, err, want, wantErr)
		}
	}
}

// While the rounds run in assembly no collection can end, however slow the machine is.
func TestGarbageIsCollectedDuringBlake2F(t *testing.T) {
	if runtime.GOMAXPROCS(0) < 2 {
		t.Skip("skipped: it needs two cores")
	}
	const rounds, want = 100_000_000, 10
	recentOutputs.Purge()
	done := make(chan *Result, 1)
	go func() {
		done <- NewMachine(1).Run(Env{}, &Message{From: sender, To: &blake2F, Call: true, Gas: 2 * rounds, Data: blakeInput(rounds)}, newMemory())
	}()
	collections := 0
	for ; len(done) == 0 && collections < want; collections++ {
		runtime.GC()
	}
	if r := <-done; r.Err != nil || collections < want {
		t.Errorf("%d collections during the run, which gave %v", collections, r.Err)
	}
}

func TestPointEvaluationIsGoEthereums(t *testing.T) {
	t.Parallel()
	r, accepted := rand.New(rand.NewPCG(1, 1)), 0
	var zero, constant, varied kzg4844.Blob // the first two have points at infinity
	for i := 31; i < len(varied); i += 32 {
		constant[i], varied[i] = 7, byte(r.Uint32())
	}
	for _, blob := range []*kzg4844.Blob{&zero, &constant, &varied} {
		commitment, _ := kzg4844.BlobToCommitment(blob)
		for _, point := range []kzg4844.Point{{}, {1: 1, 31: 5}} {
			proof, claim, _ := kzg4844.ComputeProof(blob, point)
			for i := range 80 {
				input := slices.Concat(make([]byte, 32), point[:], claim[:], commitment[:], proof[:])
				if i > 2 { // the first bytes have flags, and take scalars out of range
					input[pick(r, 32, 64, 96, 144, 32+r.IntN(160))] ^= 1 << r.IntN(8)
				}
				hash := kzg4844.CalcBlobHashV1(sha256.New(), (*kzg4844.Commitment)(input[96:]))
				if copy(input, hash[:]); i == 1 {
					input[r.IntN(32)]++
				} else if i == 2 {
					input = append(input, 0)[:pick(r, 191, 193)]
				}
				got, err := precompiles[pointEvaluation].Run(input)
				want, wantErr := vm.PrecompiledContractsOsaka[pointEvaluation].Run(input)
				if !bytes.Equal(got, want) || (err == nil) != (wantErr == nil) {
					t.Fatalf("%x: got %x, %v; want %x, %v", input, got, err, want, wantErr)
				} else if err == nil {
					accepted++
				}
			}
		}
	}
	if accepted < 6 {
		t.Errorf("only %d proofs were accepted", accepted)
	}
}

type counted struct {
	vm.PrecompiledContract
	runs *int
}

func (c counted) Run(input []byte) ([]byte, error) {
	*c.runs++
	return c.PrecompiledContract.Run(input)
}

func TestASlowPrecompileRunsOnceForAnInput(t *testing.T) {
	recentOutputs.Purge()
	runs, ripemd := 0, common.Address{19: 3}
	long := append(make([]byte, 1000), 1)
	for i, c := range []struct {
		address common.Address
		input   []byte
		runs    int
	}{{ripemd, long, 1}, {ripemd, long, 1}, {ripemd, long, 1}, {ripemd, long[:1000], 2}, {common.Address{19: 1}, long, 3}, {ripemd, nil, 4}, {ripemd, nil, 5}} {
		plain := vm.PrecompiledContractsOsaka[c.address]
		got, err := remembered{counted{plain, &runs}, c.address, new([]byte)}.Run(c.input)
		if want, _ := plain.Run(c.input); err != nil || !bytes.Equal(got, want) || runs != c.runs {
			t.Errorf("call %d: got %x, %v after %d runs; want %x", i, got, err, runs, want)
		}
		clear(got) // it is the caller's
	}
}

func TestWhatAnotherProcessHasVerifiedIsNotComputedAgain(t *testing.T) {
	key, _ := crypto.GenerateKey()
	signed, ecrecover, runs := common.Hash{1}, common.Address{19: 1}, 0
	signature, _ := crypto.Sign(signed[:], key)
	valid := slices.Concat(signed[:], make([]byte, 31), []byte{27 + signature[64]}, signature[:64])
	machine := NewMachine(1)
	machine.world.precompiles[ecrecover] = remembered{counted{precompiles[ecrecover], &runs}, ecrecover, &machine.world.verified}
	for input, want := range map[string]common.Address{string(valid): crypto.PubkeyToAddress(key.PublicKey), "no signature": {}} {
		msg := &Message{From: sender, To: &ecrecover, Call: true, Gas: 100_000, Data: []byte(input)}
		machine.Run(Env{}, msg, newMemory())
		verified := machine.Verified()
		if machine.Trace(Env{}, msg, newMemory(), nil); !bytes.Equal(machine.Verified(), verified) {
			t.Errorf("the interpreter has verified %x, and the traces %x", machine.Verified(), verified)
		}
		recentOutputs.Purge()
		for size := 1; size < len(verified); size++ {
			if Remember(verified[:size]) == nil || recentOutputs.Len() > 0 {
				t.Fatalf("the first %d bytes of %d were taken", size, len(verified))
			}
		}
		if err := Remember(verified); err != nil {
			t.Fatal(err)
		}
		clear(verified) // it is the caller's
		runs = 0
		if got := machine.Run(Env{}, msg, newMemory()).Output; common.BytesToAddress(got) != want || runs > 0 {
			t.Errorf("got %x after %d recoveries, want %x", got, runs, want)
		}
	}
}

func TestAnIndependentMachineTakesNoRememberedOutput(t *testing.T) {
	ecrecover := common.Address{19: 1}
	msg := &Message{From: sender, To: &ecrecover, Call: true, Gas: 100_000, Data: []byte("no signature")}
	recentOutputs.Add(precompileCall{ecrecover, sha256.Sum256(msg.Data)}, []byte("wrong"))
	defer recentOutputs.Purge()
	if got := NewMachine(1).Run(Env{}, msg, newMemory()).Output; string(got) != "wrong" {
		t.Fatalf("the wrong output is not planted: %q", got)
	}
	if got := NewIndependentMachine(1).Run(Env{}, msg, newMemory()).Output; len(got) > 0 {
		t.Errorf("got %q", got)
	}
}

func TestChecksSpareOnlyTheSameCallOfTheSamePrecompile(t *testing.T) {
	ecrecover, p256, runs := common.Address{19: 1}, common.Address{18: 1}, 0
	machine := NewIndependentMachine(1)
	for _, address := range []common.Address{ecrecover, p256} {
		machine.world.precompiles[address] = checked{counted{precompiles[address], &runs}, address, machine}
	}
	machine.UseChecks(new(Checks))
	for i, call := range []struct {
		to    common.Address
		input string
		runs  int
	}{{ecrecover, "one", 1}, {ecrecover, "one", 1}, {ecrecover, "two", 2}, {p256, "one", 3}, {ecrecover, "two", 3}} {
		if machine.Run(Env{}, &Message{From: sender, To: &call.to, Call: true, Gas: 100_000, Data: []byte(call.input)}, newMemory()); runs != call.runs {
			t.Errorf("after call %d the precompiles have run %d times, want %d", i, runs, call.runs)
		}
	}
}
