package traces

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/eth/tracers"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/calltrace"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/model/limits"
)

// A parityFrame is read as alloy reads one: its action and its result must each be one of a few shapes, with every field of that shape.
type parityFrame struct {
	Action, Result             any
	Type, Error                string
	Subtraces                  int
	TraceAddress               []int
	BlockHash, TransactionHash common.Hash
	BlockNumber                uint64
	TransactionPosition        uint64
}

type (
	callAction struct {
		CallType *string
		From, To *common.Address
		Gas      *hexutil.Uint64
		Input    *hexutil.Bytes
		Value    *hexutil.U256
	}
	callResult struct {
		GasUsed *hexutil.Uint64
		Output  *hexutil.Bytes
	}
	createAction struct {
		CreationMethod *string
		From           *common.Address
		Gas            *hexutil.Uint64
		Init           *hexutil.Bytes
		Value          *hexutil.U256
	}
	createResult struct {
		Address *common.Address
		Code    *hexutil.Bytes
		GasUsed *hexutil.Uint64
	}
	suicideAction struct {
		Address, RefundAddress *common.Address
		Balance                *hexutil.U256
	}
)

// decodeParity fills in what it can, even if it fails.
func decodeParity(text []byte) (f parityFrame, _ error) {
	if err := json.Unmarshal(text, &struct{ Type *string }{&f.Type}); err != nil {
		return f, err
	}
	switch f.Type {
	case "call":
		f.Action, f.Result = new(callAction), new(callResult)
	case "create":
		f.Action, f.Result = new(createAction), new(createResult)
	case "suicide":
		f.Action = new(suicideAction)
	}
	err := ethapi.UnmarshalAll(text, &f)
	if f.Result != nil && reflect.ValueOf(f.Result).Elem().IsZero() { // it was left out
		f.Result = nil
	}
	for _, shape := range []any{f.Action, f.Result} {
		if shape == nil {
			continue
		}
		for field, value := range reflect.ValueOf(shape).Elem().Fields() {
			if value.IsNil() {
				err = errors.Join(err, fmt.Errorf("%T lacks %s", shape, field.Name))
			}
		}
	}
	return f, err
}

func TestParitysFramesAreWholeAndAgreeWithGoEthereums(t *testing.T) {
	machine, endings := evm.NewMachine(1), map[string]bool{}
	origin := &tracers.Context{BlockHash: common.Hash{1}, BlockNumber: big.NewInt(2), TxIndex: 3, TxHash: common.Hash{4}}
	compare := func(r *rand.Rand, env evm.Env, msg *evm.Message, state evm.State) {
		tracer, _ := tracers.DefaultDirectory.New("flatCallTracer", origin, []byte(`{"convertParityErrors":true}`), evm.ChainConfig(1))
		machine.Trace(env, msg, state, tracer.Hooks)
		text, _ := tracer.GetResult()
		var theirs []json.RawMessage
		if err := json.Unmarshal(text, &theirs); err != nil {
			t.Fatal(err)
		}
		var ours []*calltrace.Frame
		for selection := (calltrace.Selection{Hides: calltrace.Parity.Hides}); ours == nil || selection.First > 0; {
			selection.JSONBytes = r.IntN(len(text))
			collector, hooks := calltrace.Collect(selection)
			machine.Trace(env, msg, state, hooks)
			part, next := collector.Frames()
			ours, selection.First = append(ours, part...), next
		}
		if len(ours) != len(theirs) {
			t.Fatalf("%d frames, and go-ethereum has %d", len(ours), len(theirs))
		}
		for i, frame := range ours {
			written := calltrace.Parity.Append(nil, frame, origin)
			got, err := decodeParity(written)
			want, _ := decodeParity(theirs[i])
			endings[got.Type+" "+got.Error] = true
			if result, ok := want.Result.(*createResult); ok && want.Error != "" { // go-ethereum leaves it out
				result.Address = &frame.To
			}
			if want.Error == "write protection" || want.Error == "Out of gas" && got.Error == "Mutable Call In Static Context" {
				want.Error = "Mutable Call In Static Context"
			}
			if action, ok := want.Action.(*callAction); ok && i == 0 { // go-ethereum counts the intrinsic gas
				action.Gas = (*hexutil.Uint64)(&frame.Gas)
				if result, ok := want.Result.(*callResult); ok {
					result.GasUsed = (*hexutil.Uint64)(&frame.GasUsed)
				}
			}
			if err != nil || !reflect.DeepEqual(got, want) || len(written) > frame.JSONBytes() {
				t.Fatalf("%v\n got %s\nwant %s", err, written, theirs[i])
			}
		}
	}
	for seed := range uint64(300) {
		compare(randomRun(seed))
	}
	compare(rand.New(rand.NewPCG(1, 0)), evm.Env{}, &evm.Message{To: &common.Address{1}, Gas: limits.TxGas}, tooManyCodesInACall())
	for _, ending := range []string{"call ", "call Reverted", "call Bad instruction", "create ", "create Reverted", "create Bad instruction", "suicide "} {
		if !endings[ending] {
			t.Errorf("no run had a frame like %q", ending)
		}
	}
}

func TestAFrameIsUndoneWithAnyOfItsCallers(t *testing.T) {
	for seed := range uint64(100) {
		_, env, msg, state := randomRun(seed)
		collector, hooks := calltrace.Collect(calltrace.Selection{JSONBytes: math.MaxInt})
		evm.NewMachine(1).Trace(env, msg, state, hooks)
		frames, _ := collector.Frames()
		undone := []bool{false} // of the open frames, after one for the transaction
		for _, f := range frames {
			if undone = append(undone[:f.Depth+1], undone[f.Depth] || f.Err != nil); f.IsUndone != undone[f.Depth+1] {
				t.Fatalf("seed %d: %+v", seed, f)
			}
		}
	}
}
