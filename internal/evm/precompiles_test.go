package evm

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
)

var blake2F = common.Address{19: 9}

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
	const rounds, want = 200_000_000, 10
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
