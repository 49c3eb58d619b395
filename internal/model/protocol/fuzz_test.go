package protocol

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// bodies are all that nodes decode: the calls, which hold every type of package entry, and the log's records.
var bodies = append(rpc.Bodies, func() rpc.Body { return new(Proposal) })

// fill gives every field of v a value.
func fill(v reflect.Value, r *rand.Rand) {
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), r)
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), r)
		}
		if key, ok := v.Addr().Interface().(*entry.Key); ok {
			key.Kind = entry.Storage // other kinds have no slot
		}
		if result, ok := v.Addr().Interface().(*Result); ok { // it only repeats the other fields
			result.Encoded = nil
		}
		if reply, ok := v.Addr().Interface().(*FollowReply); ok { // its Part is made of the entries and settlements, and hosts need no Groups
			reply.Part, reply.Settled[0].Groups, reply.Settled[1].Groups = nil, nil, nil
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), r)
		}
	case reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key, r)
		fill(value, r)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString("weft")
	default:
		if v.CanUint() {
			v.SetUint(max(1, r.Uint64()>>r.IntN(64))) // a claim without a Writer has no Lead
		} else if v.CanInt() {
			v.SetInt(r.Int64() >> r.IntN(64))
		}
	}
}

func filled(t testing.TB, i int) (rpc.Body, []byte) {
	body := bodies[i]()
	fill(reflect.ValueOf(body).Elem(), rand.New(rand.NewPCG(uint64(i), 0)))
	data, err := body.MarshalMsg(nil)
	if err != nil {
		t.Fatal(err)
	}
	return body, data
}

func TestEveryFieldCrossesTheWire(t *testing.T) {
	for i := range bodies {
		sent, data := filled(t, i)
		got := bodies[i]()
		if err := rpc.Decode(data, got); err != nil || !reflect.DeepEqual(sent, got) {
			t.Errorf("%T: %v\nsent %+v\n got %+v", sent, err, sent, got)
		}
		for size := range data {
			if rpc.Decode(data[:size], bodies[i]()) == nil {
				t.Errorf("%T: accepted the first %d of %d bytes", sent, size, len(data))
			}
		}
	}
}

// The gas cap lets a transaction fill just under 3 MB of memory, and revert with all of it.
func TestLargestOutputCrossesTheWire(t *testing.T) {
	data, _ := (&entry.Outcome{Output: make([]byte, 3<<20)}).MarshalMsg(nil)
	if err := rpc.Decode(data, new(entry.Outcome)); err != nil {
		t.Fatal(err)
	}
}

func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func FuzzDecode(f *testing.F) {
	for i := range bodies {
		_, data := filled(f, i)
		f.Add(uint8(i), data)
		// Announce a million elements in place of each array's two.
		for at, b := range data {
			if b == 0x92 {
				f.Add(uint8(i), append(data[:at:at], 0xdd, 0, 0x10, 0, 0))
			}
		}
	}
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		newBody := bodies[int(kind)%len(bodies)]
		body := newBody()
		var err error
		if n := allocatedBy(func() { err = rpc.Decode(data, body) }); n > 512<<10+512*uint64(len(data)) {
			t.Fatalf("%T: %d bytes of input took %d of memory", body, len(data), n)
		}
		if err != nil {
			return
		}
		first, _ := body.MarshalMsg(nil)
		again := newBody()
		if err := rpc.Decode(first, again); err != nil {
			t.Fatalf("%T: can't decode its own encoding: %v", body, err)
		}
		if second, _ := again.MarshalMsg(nil); !bytes.Equal(first, second) {
			t.Fatalf("%T changed on its way: %x, then %x", body, first, second)
		}
	})
}
