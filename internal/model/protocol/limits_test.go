package protocol

import (
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/rpc"
)

// largestEntry has the most claims, none of which encodes short.
func largestEntry() *entry.Entry {
	e := &entry.Entry{Attempt: entry.Attempt{Raw: make([]byte, limits.TxBytes)}}
	for i := range limits.Claims {
		key := entry.Key{Address: common.Address{byte(i), byte(i >> 8)}, Slot: common.MaxHash}
		e.Claims = append(e.Claims, entry.Claim{
			Key: key, Write: true, Witness: entry.Witness{Value: common.MaxHash, AsOf: 1 << 62}, Group: 1 << 15, Writer: 1 << 62, Lead: 1 << 15,
		})
	}
	return e
}

func largestOutcome(e *entry.Entry) *entry.Outcome {
	values := slices.Repeat([]common.Hash{common.MaxHash}, limits.Claims)
	return &entry.Outcome{
		Logs:    append(make([]entry.Log, limits.TxGas/params.LogGas), entry.Log{Data: make([]byte, limits.LogBytes)}),
		Output:  make([]byte, limits.OutputBytes),
		Changes: make([]entry.Change, limits.Claims),
		Inputs:  e.PackInputs(values), Outputs: e.PackOutputs(values),
		Code: [][]byte{make([]byte, limits.TxGas/params.CreateDataGas)},
	}
}

// cross returns the size of a message, which its receiver must take.
func cross[T any, M rpc.Message[T]](t *testing.T, message M) int {
	t.Helper()
	data, err := message.MarshalMsg(nil)
	if err == nil {
		err = rpc.Decode(data, M(new(T)))
	}
	if err != nil || len(data) > limits.FrameBytes {
		t.Fatalf("a %T of %d bytes does not arrive: %v", message, len(data), err)
	}
	return len(data)
}

func TestTheLargestTransactionFitsInEveryMessage(t *testing.T) {
	e := largestEntry()
	o := largestOutcome(e)
	whole := &SubmitRequest{
		Gateway:     "lane-0",
		LaneOnly:    true,
		Code:        slices.Repeat([][]byte{make([]byte, params.MaxCodeSize)}, limits.Codes),
		Settled:     slices.Repeat([]entry.Settlement{o.Settlement(e.Sender, 0)}, 5),
		Misleading:  make([]entry.Key, 5*limits.Claims),
		Recalled:    make([]entry.Key, limits.Claims),
		Reserved:    make([]entry.Key, 5*limits.Claims),
		Submissions: slices.Repeat([]Submission{{Attempt: e.Attempt}}, 5),
	}
	joined := &SubmitRequest{Gateway: whole.Gateway, LaneOnly: true}
	for _, piece := range whole.Pieces() {
		if size := max(cross(t, piece), piece.Msgsize()); size > limits.SubmitBytes {
			t.Fatalf("the sequencer would refuse a piece of %d bytes", size)
		}
		if piece.Gateway != whole.Gateway || !piece.LaneOnly {
			t.Fatal("a piece does not say whose it is")
		}
		joined.Code, joined.Settled = append(joined.Code, piece.Code...), append(joined.Settled, piece.Settled...)
		joined.Recalled = append(joined.Recalled, piece.Recalled...)
		joined.Reserved = append(joined.Reserved, piece.Reserved...)
		joined.Misleading, joined.Submissions = append(joined.Misleading, piece.Misleading...), append(joined.Submissions, piece.Submissions...)
	}
	if !reflect.DeepEqual(joined, whole) {
		t.Error("the pieces do not add up to the request")
	}
	if item := max(cross(t, e), cross(t, o), limits.SubmitBytes); item+max(limits.PageBytes, limits.OrphansBytes, limits.ListBytes) > limits.FrameBytes {
		t.Errorf("a page that ends with an item of %d bytes is larger than a frame", item)
	}
}

func TestDecodersHaveNoLimitButTheFrames(t *testing.T) {
	field := make([]byte, limits.FrameBytes-1024)
	cross(t, &RaftRequest{Raft: field})
	cross(t, &entry.Outcome{Output: field})
}
