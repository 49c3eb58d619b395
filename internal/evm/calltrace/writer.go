// Package calltrace makes traces of calls, of any size, from the EVM's hooks: callTracer's, Parity's and Otterscan's.
// go-ethereum's tracers hold every call until the run ends. These keep a bounded part of a trace, and the next run gives the next part.
package calltrace

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
)

// usualBytes is room for a call's fields, without its data.
const usualBytes = 200

// A Writer writes callTracer's JSON while the run goes on, with a call's fields in the order in which they become known.
type Writer struct {
	// Of the whole trace's bytes, only those from Start to End are appended to Text.
	Start, End int
	Text       []byte
	Length     int // of the whole trace so far

	// Failed says of each call, in the order of their beginnings, whether it has failed. WillFail is the same from an earlier run, or nil.
	// A call has no logs if it or a caller fails, even later. So without WillFail, Length is too high and Text is wrong.
	Failed, WillFail []bool
	FirstLog         uint64 // the index in its block of the run's first log

	gasLimit    uint64
	open        []openCall
	onlyTopCall bool
	hidden      int // the open calls that onlyTopCall leaves out
}

type openCall struct {
	number   int
	kind     vm.OpCode
	to       common.Address
	calls    uint64
	isUndone bool
	logs     []byte // as JSON, each after a comma. Gas bounds them
}

// Options are those of callTracer.
type Options struct{ OnlyTopCall, WithLog bool }

// Hooks returns those for one run.
func (w *Writer) Hooks(options Options) *tracing.Hooks {
	w.onlyTopCall = options.OnlyTopCall
	hooks := &tracing.Hooks{OnEnter: w.enter, OnExit: w.exit}
	hooks.OnTxStart = func(_ *tracing.VMContext, tx *types.Transaction, _ common.Address) { w.gasLimit = tx.Gas() }
	hooks.OnTxEnd = func(receipt *types.Receipt, _ error) { w.close(receipt.GasUsed) }
	if options.WithLog {
		hooks.OnLog = w.log
	}
	return hooks
}

// advance adds so many bytes to the trace, and returns which of them belong in the text.
func (w *Writer) advance(bytes int) (from, to int) {
	from, to = min(max(w.Start-w.Length, 0), bytes), min(max(w.End-w.Length, 0), bytes)
	w.Length += bytes
	return from, to
}

func (w *Writer) write(text []byte) {
	from, to := w.advance(len(text))
	w.Text = append(w.Text, text[from:to]...)
}

// writeData encodes only what belongs in the text.
func (w *Writer) writeData(field string, data []byte) {
	w.write([]byte(`,"` + field + `":"0x`))
	from, to := w.advance(2 * len(data))
	w.Text = append(w.Text, hex.AppendEncode(nil, data[from/2:(to+1)/2])[from%2:][:to-from]...)
	w.write([]byte(`"`))
}

func (w *Writer) enter(depth int, kind byte, from, to common.Address, input []byte, gas uint64, value *big.Int) {
	if w.onlyTopCall && depth > 0 {
		w.hidden++
		return
	}
	call := openCall{number: len(w.Failed), kind: vm.OpCode(kind), to: to, isUndone: w.WillFail != nil && w.WillFail[len(w.Failed)]}
	b := make([]byte, 0, usualBytes)
	if depth == 0 {
		gas = w.gasLimit
	} else {
		caller := &w.open[len(w.open)-1]
		if b = append(b, ','); caller.calls == 0 {
			b = append(b, `"calls":[`...)
		}
		caller.calls++
		call.isUndone = call.isUndone || caller.isUndone
	}
	w.open, w.Failed = append(w.open, call), append(w.Failed, false)
	b = appendBytes(append(b, `{"type":"`+call.kind.String()+`","from":`...), from[:])
	if b = appendQuantity(append(b, `,"gas":`...), gas); value != nil {
		b = append(b, `,"value":"`+hexutil.EncodeBig(value)+`"`...)
	}
	w.write(b)
	w.writeData("input", input)
}

func (w *Writer) log(log *types.Log) {
	if call := &w.open[len(w.open)-1]; !call.isUndone && w.hidden == 0 {
		topics, _ := json.Marshal(log.Topics) // hashes encode
		b := appendBytes(append(call.logs, `,{"address":`...), log.Address[:])
		b = appendBytes(append(append(append(b, `,"topics":`...), topics...), `,"data":`...), log.Data)
		b = appendQuantity(append(b, `,"index":`...), w.FirstLog+uint64(log.Index))
		call.logs = append(appendQuantity(append(b, `,"position":`...), call.calls), '}')
	}
}

func (w *Writer) exit(depth int, output []byte, gasUsed uint64, err error, _ bool) {
	if w.hidden > 0 {
		w.hidden--
		return
	}
	call := w.open[depth]
	w.open, w.Failed[call.number] = slices.Delete(w.open, depth, depth+1), err != nil // which lets go of its logs
	b := make([]byte, 0, usualBytes)
	if call.calls > 0 {
		b = append(b, ']')
	}
	if call.logs != nil {
		b = append(append(append(b, `,"logs":[`...), call.logs[1:]...), ']')
	}
	if isCreation := call.kind == vm.CREATE || call.kind == vm.CREATE2; err == nil || !isCreation {
		b = appendBytes(append(b, `,"to":`...), call.to[:])
	}
	if err != nil {
		if !errors.Is(err, vm.ErrExecutionReverted) {
			output = nil
		}
		b = appendText(append(b, `,"error":`...), err.Error())
		if reason, _ := abi.UnpackRevert(output); reason != "" {
			b = appendText(append(b, `,"revertReason":`...), reason)
		}
	}
	if w.write(b); len(output) > 0 {
		w.writeData("output", output)
	}
	if depth > 0 { // the top call has the receipt's
		w.close(gasUsed)
	}
}

func (w *Writer) close(gasUsed uint64) {
	w.write(append(appendQuantity([]byte(`,"gasUsed":`), gasUsed), '}'))
}

func appendText(b []byte, text string) []byte {
	quoted, _ := json.Marshal(text) // every string encodes
	return append(b, quoted...)
}

func appendBytes(b, data []byte) []byte {
	return append(hex.AppendEncode(append(b, `"0x`...), data), '"')
}

func appendQuantity(b []byte, n uint64) []byte { return append(b, `"`+hexutil.EncodeUint64(n)+`"`...) }
