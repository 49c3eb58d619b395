package jstracer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// everywhere is a state in which all accounts have the same code, and each slot holds its own number. It refuses slot 9.
type everywhere []byte

func (code everywhere) Get(k entry.Key) (common.Hash, bool) {
	if k.Kind == entry.Code {
		return crypto.Keccak256Hash(code), true
	}
	return k.Slot, k.Slot != common.Hash{31: 9}
}

func (code everywhere) Code(common.Address, common.Hash) ([]byte, bool) { return code, true }

func run(t testing.TB, code []byte, step, result string, timeout time.Duration) (string, error) {
	job := &Job{
		Script:  fmt.Sprintf("{seen: [], fault() {}, step(log, db) { %s }, result(ctx, db) { %s }}", step, result),
		Message: evm.Message{To: new(common.Address), From: common.Address{1}, Gas: 50_000_000, Call: true},
	}
	trace, err := Run(t.Context(), job, everywhere(code), timeout)
	return string(trace), err
}

var loadsSlot7 = program.New().Push(7).Op(vm.SLOAD).Bytes()

func TestAScriptSeesTheRunAndTheState(t *testing.T) {
	trace, err := run(t, loadsSlot7, "this.seen.push(log.op.toString())", "return [ctx.type, this.seen, db.getState(ctx.to, toWord('05'))[31]]", time.Minute)
	if want := `["CALL",["PUSH1","SLOAD","STOP"],5]`; trace != want || err != nil {
		t.Errorf("got %s, %v; want %s", trace, err, want)
	}
	if trace, err := run(t, loadsSlot7, "", "return db.getState(ctx.to, toWord('09'))", time.Minute); trace != "" || err != nil {
		t.Errorf("a run whose input was refused gave %s, %v", trace, err)
	}
	if _, err := run(t, loadsSlot7, "throw new Error('no'.repeat(1e5))", "", time.Minute); err == nil || !strings.Contains(err.Error(), "nono") || len(err.Error()) > mostFailureBytes {
		t.Errorf("a script that throws gave %.100v", err)
	}
}

func TestAScriptIsBounded(t *testing.T) {
	for result, want := range map[string]error{
		"for (;;);": ErrTime,
		"return /^(?=a)(a+)+$/.test('a'.repeat(99) + 'b')": ErrTime, // one built-in function, which no interrupt stops
		"return new Uint8Array(1e9).length":                ErrMemory,
		"return 'x'.repeat(17 << 20)":                      ErrSize,
	} {
		timeout := time.Minute
		if want == ErrTime {
			timeout = 200 * time.Millisecond
		}
		if _, err := run(t, loadsSlot7, "", result, timeout); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", result, err, want)
		}
	}
}

// The interpreter opens whatever file a comment names as a source map.
func TestAScriptLearnsNothingOfAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	look := fmt.Sprintf("try { eval(%q) } catch (e) { return e.stack }", "throw new Error()\n//# sourceMappingURL=file://"+path)
	without, err := run(t, loadsSlot7, "", look, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{"secret", `{"version": 3, "sources": ["secret"], "mappings": "AAAA,oBAAA"}`} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if with, err := run(t, loadsSlot7, "", look, time.Minute); with != without || err != nil {
			t.Errorf("without the file a script sees %s, and with it %s, %v", without, with, err)
		}
	}
}

func TestAScriptWithGarbageNeedsNoFile(t *testing.T) {
	const litter = "for (let i = 0; i < 50; i++) new Uint8Array(1 << 20); return [Math.random() < 1, new Date(1e10).getFullYear()]"
	if trace, err := run(t, loadsSlot7, "", litter, time.Minute); trace != "[true,1970]" || err != nil {
		t.Errorf("got %s, %v", trace, err)
	}
}

func BenchmarkRun(b *testing.B) {
	for _, steps := range []int{1, 20_000} {
		b.Run(fmt.Sprint(steps, " steps"), func(b *testing.B) {
			for b.Loop() {
				if _, err := run(b, []byte(strings.Repeat("\x5b", steps)), "log.op.toString()", "return 1", time.Minute); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
