package jsonrpc

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
)

// maxNameBytes is how much of an unknown method's name its error repeats.
const maxNameBytes = 256

// Methods are Go methods by their JSON-RPC names. Arguments and errors are as in go-ethereum's rpc package.
// That package is not used, since it would parse each call a second time, and run it on another goroutine.
type Methods map[string]*method

type method struct {
	function     reflect.Value
	takesContext bool
	arguments    []reflect.Type
	results      int // 0 or 1, besides an error
	mayFail      bool
}

// An Appender is a result that appends itself as JSON, which spares a copy.
type Appender interface{ AppendJSON([]byte) []byte }

// RegisterName adds a receiver's exported methods, so that GetCode of the namespace eth is eth_getCode.
// Those of its embedded fields are left out, so receivers can share helpers.
// A method may take a context first. Its arguments that are pointers are optional. It may return a result, and then an error.
func (ms Methods) RegisterName(namespace string, receiver any) error {
	for declared, function := range reflect.ValueOf(receiver).Methods() {
		if isEmbedded(reflect.TypeOf(receiver), declared.Name) {
			continue
		}
		m, signature := &method{function: function}, function.Type()
		m.results = signature.NumOut()
		if m.mayFail = m.results > 0 && signature.Out(m.results-1) == reflect.TypeFor[error](); m.mayFail {
			m.results--
		}
		if m.results > 1 {
			return fmt.Errorf("%s of %s has more than one result", declared.Name, namespace)
		}
		for argument := range signature.Ins() {
			if argument == reflect.TypeFor[context.Context]() {
				m.takesContext = true
			} else {
				m.arguments = append(m.arguments, argument)
			}
		}
		ms[namespace+"_"+strings.ToLower(declared.Name[:1])+declared.Name[1:]] = m
	}
	return nil
}

// isEmbedded reports whether one of a receiver's embedded fields has a method.
func isEmbedded(receiver reflect.Type, method string) bool {
	if receiver.Kind() == reflect.Pointer {
		receiver = receiver.Elem()
	}
	return receiver.Kind() == reflect.Struct && slices.ContainsFunc(slices.Collect(receiver.Fields()), func(field reflect.StructField) bool {
		_, has := field.Type.MethodByName(method)
		return field.Anonymous && has
	})
}

// call runs a call, and appends its result to a reply, which it ends.
func (ms Methods) call(ctx context.Context, c *call, reply []byte) ([]byte, error) {
	m := ms[c.method]
	if m == nil {
		return nil, Errorf(NoSuchMethod, "the method %.*s does not exist/is not available", maxNameBytes, c.method)
	}
	values := make([]reflect.Value, 0, maxParams)
	if m.takesContext {
		values = append(values, reflect.ValueOf(&ctx).Elem())
	}
	values, err := m.appendArguments(values, c.params)
	if err != nil {
		return nil, err
	}
	results := m.function.Call(values)
	if m.mayFail && !results[m.results].IsNil() {
		return nil, coded(results[m.results].Interface().(error))
	}
	if m.results == 0 {
		return append(reply, "null}"...), nil
	}
	switch result := results[0].Interface().(type) {
	case Appender:
		reply = result.AppendJSON(reply)
	case json.RawMessage:
		encoded, _ := result.MarshalJSON() // which only turns nil into null
		reply = append(reply, encoded...)
	default:
		if err := share.AwaitEncoder(ctx); err != nil {
			return nil, coded(err)
		}
		encoded, err := json.Marshal(result)
		if err != nil {
			return nil, Errorf(Internal, "%v", err)
		}
		reply = append(reply, encoded...)
	}
	return append(reply, '}'), nil
}

// coded gives a method's error a code only if the error itself has one. An error that wraps another keeps its whole message.
func coded(err error) error {
	if _, ok := err.(interface{ ErrorCode() int }); ok {
		return err
	}
	return &Error{Code: Failed, Message: err.Error()}
}

func (m *method) appendArguments(values []reflect.Value, params gjson.Result) ([]reflect.Value, error) {
	given := first(params, len(m.arguments)+1)
	switch {
	case params.Type != gjson.Null && !params.IsArray():
		return nil, Errorf(InvalidParams, "non-array args")
	case len(given) > len(m.arguments):
		return nil, Errorf(InvalidParams, "too many arguments, want at most %d", len(m.arguments))
	}
	for i, argument := range m.arguments {
		switch {
		case i < len(given) && given[i].Type != gjson.Null:
			value := reflect.New(argument)
			if err := json.Unmarshal([]byte(given[i].Raw), value.Interface()); err != nil {
				return nil, Errorf(InvalidParams, "invalid argument %d: %v", i, err)
			}
			values = append(values, value.Elem())
		case argument.Kind() == reflect.Pointer:
			values = append(values, reflect.Zero(argument))
		default:
			return nil, Errorf(InvalidParams, "missing value for required argument %d", i)
		}
	}
	return values, nil
}
