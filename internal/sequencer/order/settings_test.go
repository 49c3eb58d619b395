package order_test

import (
	"reflect"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

// fill gives every field a value that is not zero.
func fill(v reflect.Value) {
	switch {
	case !v.CanSet():
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case reflect.ValueOf(7).CanConvert(v.Type()):
		v.Set(reflect.ValueOf(7).Convert(v.Type()))
	}
}

func TestNoSettingButTheGenesisDecidesABatch(t *testing.T) {
	file, edited := &cluster.File{ChainID: 7, Groups: 7, Anonymous: new(cluster.Quota)}, new(cluster.File)
	fill(reflect.ValueOf(edited).Elem())
	if edited.Import, edited.GenesisBlock = "", 0; edited.GenesisHash() != file.GenesisHash() {
		t.Fatal("nodes would refuse the edited file")
	}
	for _, begunByRelease2 := range []bool{false, true} {
		leader, follower := order.New(file), order.New(edited)
		if begunByRelease2 {
			leader.Apply(&protocol.Proposal{Rules: compat.Version2})
			follower.Apply(&protocol.Proposal{Rules: compat.Version2})
		}
		opening := leader.Opening()
		for _, m := range []*order.Machine{leader, follower} {
			keyless := &protocol.SubmitRequest{Submissions: []protocol.Submission{{Payer: protocol.Payer{Team: cluster.Anonymous}}}}
			if batch, _ := m.Apply(&protocol.Proposal{Rules: compat.Rules.Newest, Requests: []*protocol.SubmitRequest{opening, keyless}}); !batch.Entries[0].NoDeploy {
				t.Error("a client without a key may deploy, though the leader's file forbids that")
			}
		}
		all := new(protocol.TeamsRequest)
		if leader.Head() != follower.Head() || !reflect.DeepEqual(leader.Teams(all), follower.Teams(all)) {
			t.Errorf("the leader has %+v and %+v, and the follower %+v and %+v", leader.Head(), leader.Teams(all), follower.Head(), follower.Teams(all))
		}
	}
}
