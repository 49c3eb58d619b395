package cluster

import (
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
)

func example() *File {
	f := &File{ChainID: 1, Groups: 2, RetentionSeconds: 1, Genesis: DevGenesis(), Nodes: Shape{Sequencers: 1, Groups: 2, Replicas: 1}.Nodes()}
	for i := range f.Nodes {
		f.Nodes[i].Addr, f.Nodes[i].Ops = fmt.Sprintf("m%d:1", i), fmt.Sprintf("m%d:2", i)
	}
	return f
}

func TestSaveAndLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	if err := example().Save(path); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(path); err != nil || !reflect.DeepEqual(got, example()) {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestValidate(t *testing.T) {
	for want, spoil := range map[string]func(*File){
		"chainId":             func(f *File) { f.ChainID = 0 },
		"no sequencer":        func(f *File) { f.Nodes = f.Nodes[1:] },
		"group 1 has no host": func(f *File) { f.Nodes[2].Group = 2 },
		"two nodes are named": func(f *File) { f.Nodes[2].Name = f.Nodes[1].Name },
		"both listen on m1:1": func(f *File) { f.Nodes[2].Ops = "m1:1" },
		"not host:port":       func(f *File) { f.Nodes[0].Addr = "m0" },
		"lower-case":          func(f *File) { f.Nodes[0].Name = "../up" },
		"rpc address":         func(f *File) { f.Nodes[1].Role = Gateway },
		"for the emitter":     func(f *File) { f.Genesis = map[common.Address]Account{entry.Emitter: {Code: []byte{0}}} },
	} {
		f := example()
		spoil(f)
		if err := f.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestDevKeysAreTheUsualOnes(t *testing.T) {
	for i, want := range map[int]string{0: "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266", 9: "0xa0Ee7A142d267C1f36714E4a8F75612F20a79720"} {
		if got := crypto.PubkeyToAddress(DevKeys()[i].PublicKey).Hex(); got != want {
			t.Errorf("account %d is %s, want %s", i, got, want)
		}
	}
}
