package stored

import (
	"errors"
	"reflect"
	"testing"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
)

func TestAResultKeepsEveryFieldThatIsStored(t *testing.T) {
	var want, got protocol.Result
	fill(reflect.ValueOf(&want).Elem(), new(int))
	o := want.Outcome
	want.Encoded, o.Inputs, o.Outputs, o.Answerer = nil, nil, nil, 0
	o.Changes, o.Logs, o.Growth.Clearable[0].Bytes = append(o.Changes, o.Changes[0], want.Moved[0]), append(o.Logs, o.Logs[0]), -100
	encoded := AppendResult(nil, &want)
	if err := Result(encoded, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v; want %+v", got.Outcome, err, o)
	}
	for n := range encoded {
		if err := Result(encoded[:n], &got); !errors.Is(err, compat.ErrUnknown) {
			t.Fatalf("its first %d bytes give %v", n, err)
		}
	}
}
