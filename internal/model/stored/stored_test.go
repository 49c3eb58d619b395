package stored

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/version1"
)

func TestAConversionKeepsEveryFieldThatBothVersionsHave(t *testing.T) {
	expectKept(t, BatchFrom1)
	expectKept(t, PlacementFrom1)
	expectKept(t, HeadFrom1)
	expectKept(t, PayerFrom1)
	expectKept(t, proofFrom1)
	expectKept(t, resultFrom1)
	expectKept(t, rosterFrom1)
	expectKept(t, LedgerFrom1)
	expectKept(t, TeamsExportFrom1)
	expectKept(t, OutcomeTo1)
}

func expectKept[From, To any](t *testing.T, convert func(*From) To) {
	from, count := new(From), 0
	fill(reflect.ValueOf(from).Elem(), &count)
	compare(t, fmt.Sprintf("%T", from), reflect.ValueOf(from), reflect.ValueOf(convert(from)))
}

// fill gives each field a value of its own.
func fill(v reflect.Value, count *int) {
	switch *count++; v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), count)
	case reflect.Struct:
		for _, field := range v.Fields() {
			fill(field, count)
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), count)
	case reflect.Array:
		fill(v.Index(0), count)
	case reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key, count)
		fill(value, count)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case reflect.String:
		v.SetString(fmt.Sprint(*count))
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(*count%255 + 1).Convert(v.Type()))
	}
}

// compare goes by the fields' names.
func compare(t *testing.T, path string, from, to reflect.Value) {
	from, to = reflect.Indirect(from), reflect.Indirect(to)
	switch kind := from.Kind(); {
	case !to.IsValid() || to.IsZero():
		t.Errorf("%s is lost", path)
	case kind == reflect.Struct:
		for field, value := range from.Fields() {
			if _, both := to.Type().FieldByName(field.Name); both {
				compare(t, path+"."+field.Name, value, to.FieldByName(field.Name))
			}
		}
	case kind == reflect.Slice:
		compare(t, path+"[0]", from.Index(0), to.Index(0))
	case kind == reflect.Map:
		key := from.MapKeys()[0]
		compare(t, path+"[key]", from.MapIndex(key), to.MapIndex(key.Convert(to.Type().Key())))
	case !from.Convert(to.Type()).Equal(to):
		t.Errorf("%s was %v, and is %v", path, from, to)
	}
}

func TestAValueIsDecodedByItsVersion(t *testing.T) {
	encode := func(b []byte, m msgp.Marshaler) []byte {
		b, _ = m.MarshalMsg(b)
		return b
	}
	old := encode(nil, &version1.Entry{Place: version1.Place{Position: 7}})
	present := encode(Begin(nil), &entry.Entry{Place: entry.Place{Position: 7}})
	for name, value := range map[string][]byte{"version 1": old, "the present version": present} {
		var e entry.Entry
		if err := Entry(value, &e); err != nil || e.Position != 7 {
			t.Errorf("%s gave position %d: %v", name, e.Position, err)
		}
	}
	for name, value := range map[string][]byte{
		"a later version": append([]byte{byte(compat.Written + 1)}, present[1:]...),
		"another shape":   encode(Begin(nil), &entry.Placement{}),
		"an older shape":  encode(nil, &version1.Placement{}),
		"a longer value":  append(present, 0),
		"nothing":         nil,
	} {
		if err := Entry(value, new(entry.Entry)); !errors.Is(err, compat.ErrUnknown) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
