package importer_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/triedb"
	"golang.org/x/text/encoding/unicode"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/ops/importer"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func word(n int) common.Hash { return common.BigToHash(big.NewInt(int64(n))) }

var (
	large = common.Address{0xaa}
	rich  = common.Address{0xbb}
)

// sample has more slots in one contract than a sorter's run holds in these tests.
func sample() types.GenesisAlloc {
	alloc := types.GenesisAlloc{
		large: {Balance: new(big.Int), Nonce: 7, Code: []byte{0x5f, 0x00}, Storage: map[common.Hash]common.Hash{common.MaxHash: common.MaxHash}},
		rich:  {Balance: common.MaxHash.Big()},
	}
	for i := range 3000 {
		alloc[large].Storage[word(i)] = word(i + 1)
	}
	for i := range 100 {
		alloc[common.Address{1, byte(i)}] = types.Account{Balance: big.NewInt(int64(i)), Nonce: uint64(i + 1)}
		alloc[common.Address{2, byte(i)}] = types.Account{Balance: new(big.Int), Code: []byte{0x60, byte(i % 3)}, Storage: map[common.Hash]common.Hash{{1}: word(i + 1)}}
	}
	return alloc
}

func genesisOf(alloc types.GenesisAlloc) *core.Genesis {
	return &core.Genesis{Config: params.MergedTestChainConfig, Difficulty: new(big.Int), Nonce: 66, Alloc: alloc}
}

// gethState returns a state of go-ethereum's, which has the preimage of everything but the given addresses and slots.
func gethState(alloc types.GenesisAlloc, forgotten ...[]byte) *state.StateDB {
	disk := rawdb.NewMemoryDatabase()
	tries := triedb.NewDatabase(disk, &triedb.Config{Preimages: true})
	root := genesisOf(alloc).MustCommit(disk, tries).Root()
	tries.WritePreimages()
	for _, preimage := range forgotten {
		check(disk.Delete(slices.Concat(rawdb.PreimagePrefix, crypto.Keccak256(preimage))))
	}
	return must(state.New(root, state.NewDatabase(tries, nil)))
}

// lines returns what "geth dump" writes.
func lines(s *state.StateDB, config state.DumpConfig) string {
	var text strings.Builder
	s.IterativeDump(&config, json.NewEncoder(&text))
	return text.String()
}

func importText(t testing.TB, text string) (*importer.Summary, genesis.Folder, error) {
	folder := genesis.In(vfs.Default, t.TempDir(), &cluster.File{Groups: 3})
	summary, err := importer.Import(t.Context(), strings.NewReader(text), folder, importer.Options{RunBytes: 32 << 10})
	if err == nil {
		folder.Hash = summary.Hash
	}
	return summary, folder, err
}

func TestEveryFormGivesWhatAListedGenesisWould(t *testing.T) {
	alloc := sample()
	dump := lines(gethState(alloc), state.DumpConfig{})
	want, folder, err := importText(t, dump)
	if err != nil || want.Accounts != len(alloc) || want.Slots != 3101 || want.Root != genesisOf(alloc).ToBlock().Root() {
		t.Fatalf("got %+v, %v", want, err)
	}
	for form, text := range map[string]string{
		"one object":       string(gethState(alloc).Dump(nil)),
		"a genesis":        string(must(json.MarshalIndent(genesisOf(alloc), "", " "))),
		"its alloc":        string(must(json.Marshal(alloc))),
		"from Notepad":     "\ufeff" + strings.ReplaceAll(dump, "\n", "\r\n\r\n"),
		"from PowerShell":  must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(dump)),
		"no final newline": strings.TrimSpace(dump),
	} {
		if got, _, err := importText(t, text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v; want %+v", form, got, err, want)
		}
	}

	listed := &cluster.File{Groups: folder.Groups}
	listed.Genesis = map[common.Address]cluster.Account{}
	for address, a := range alloc {
		listed.Genesis[address] = cluster.Account{Balance: (*hexutil.Big)(a.Balance), Nonce: a.Nonce, Code: a.Code, Storage: a.Storage}
	}
	shared := must(folder.Open(t.Context(), genesis.SharedPart, 1<<20))
	defer shared.Close()
	for address, a := range alloc {
		if got, want := must(shared.Sender(address)), must(genesis.Listed(listed).Sender(address)); got != want {
			t.Errorf("%s is %+v, not %+v", address, got, want)
		}
		if got := must(shared.Code(crypto.Keccak256Hash(a.Code))); !bytes.Equal(got, a.Code) {
			t.Errorf("%s has the code %x", address, got)
		}
	}
	for g := range entry.Group(folder.Groups) {
		got, want := map[entry.Key]common.Hash{}, map[entry.Key]common.Hash{}
		for _, c := range listed.GenesisOutcome(g).Changes {
			want[c.Key] = c.After
		}
		part := must(folder.Open(t.Context(), genesis.GroupPart(g), 1<<20))
		check(part.EachValue(func(common.Address) bool { return true }, func(k entry.Key, v common.Hash) bool { got[k] = v; return true }))
		if part.Close(); !maps.Equal(got, want) {
			t.Errorf("group %d has %d keys, which are not the %d that it should", g, len(got), len(want))
		}
		tally := func(file *cluster.File) any {
			s := must(store.Open(vfs.NewMem(), "state", store.Options{}))
			defer s.Close()
			check(s.Begin(t.Context(), file, g, folder))
			return must(s.Tally(0))
		}
		if got, want := tally(&cluster.File{Groups: folder.Groups, Import: folder.Hash}), tally(listed); got != want {
			t.Errorf("the store of group %d has the tally %v, not %v", g, got, want)
		}
	}
}

func TestWhatIsNotWholeIsRefusedWithItsLine(t *testing.T) {
	alloc := sample()
	whole := gethState(alloc)
	dump := lines(whole, state.DumpConfig{})
	all := slices.Collect(strings.Lines(dump))
	lineOf := func(a common.Address) string {
		return fmt.Sprint("line ", 1+slices.IndexFunc(all, func(line string) bool { return strings.Contains(line, fmt.Sprintf(`"address":"%#x"`, a[:])) }))
	}
	const one = `{"address":"0x00000000000000000000000000000000000000a1",`
	const good = `{"address":"0x00000000000000000000000000000000000000a2","balance":"1"}` + "\n"
	for name, c := range map[string]struct{ text, line, why string }{
		"a slot's preimage":         {lines(gethState(alloc, word(5).Bytes()), state.DumpConfig{}), lineOf(large), "slots are missing"},
		"an account's, left out":    {lines(gethState(alloc, rich[:]), state.DumpConfig{OnlyWithAddresses: true}), "line 1", "accounts are missing"},
		"an account's, by its key":  {lines(gethState(alloc, rich[:]), state.DumpConfig{}), lineOf(rich), "--cache.preimages"},
		"an account's, in a list":   {string(gethState(types.GenesisAlloc{rich: alloc[rich]}, rich[:]).Dump(nil)), "line 4", "--cache.preimages"},
		"--nocode":                  {lines(gethState(types.GenesisAlloc{large: alloc[large]}), state.DumpConfig{SkipCode: true}), "line 2", "--nocode"},
		"--nostorage":               {lines(gethState(types.GenesisAlloc{large: alloc[large]}), state.DumpConfig{SkipStorage: true}), "line 2", "--nostorage"},
		"--limit":                   {lines(whole, state.DumpConfig{Max: 5}), "line 1", "accounts are missing"},
		"no root":                   {strings.Join(all[1:], ""), "line 1", "lacks its first line"},
		"cut within a line":         {strings.Join(all[:150], "") + all[150][:40], "line 151", "unexpected EOF"},
		"a line of geth's log":      {strings.Join(all[:150], "") + "INFO Trie dumping\n" + strings.Join(all[150:], ""), "line 151", "invalid character"},
		"two dumps":                 {dump + dump, fmt.Sprint("line ", len(all)+1), "a second dump"},
		"an account twice":          {good + "\n" + good, "line 3", "also on line 1"},
		"a slot twice":              {good + one + `"storage":{"0x01":"02","1":"00"}}`, "line 2", "given twice"},
		"a field twice":             {good + one + `"nonce":1,"nonce":2}`, "line 2", "given twice"},
		"a misspelt field":          {good + one + `"storge":{}}`, "line 2", "no such field"},
		"a misspelt field, listed":  {"{\"alloc\":{\n\"00000000000000000000000000000000000000a1\":{\n\"wei\":1}}}", "line 3", "no such field"},
		"a negative balance":        {good + one + `"balance":"-1"}`, "line 2", "no whole number"},
		"a rounded balance":         {good + one + `"balance":1e21}`, "line 2", "no whole number"},
		"a number for a slot":       {good + one + `"storage":{"01":10}}`, "line 2", "hex digits"},
		"a long word":               {good + one + `"storage":{"01":"` + strings.Repeat("f", 65) + `"}}`, "line 2", "32 bytes"},
		"a nonce like the mark":     {good + one + `"nonce":"0xef01000000000001"}`, "line 2", "nonce is above"},
		"too much code":             {good + one + `"code":"` + strings.Repeat("00", limits.GenesisCodeBytes+1) + `"}`, "line 2", "the limit"},
		"code at the emitter":       {fmt.Sprintf(`{"%s":{"code":"00"}}`, entry.Emitter), "line 1", "reserves"},
		"a short address":           {`{"00000000000000000000000000000000000000a1":{},` + "\n" + `"0xa2":{}}`, "line 2", "no such field"},
		"storage beside an account": {`{"storage":{"01":"01"},"00000000000000000000000000000000000000a1":{}}`, "line 1", "other accounts"},
	} {
		_, _, err := importText(t, c.text)
		if line, _, _ := strings.Cut(strings.ReplaceAll(fmt.Sprint(err), ",", ":"), ":"); line != c.line || !strings.Contains(err.Error(), c.why) {
			t.Errorf("%s: got %v, want %s and %q", name, err, c.line, c.why)
		}
	}
	if _, _, err := importText(t, "\n"); err == nil {
		t.Error("an empty file was imported")
	}
}

func damage(path string) {
	data := must(os.ReadFile(path))
	data[len(data)/2]++
	check(os.WriteFile(path, data, 0o600))
}

func TestAStoreNeverStartsWithoutItsPart(t *testing.T) {
	dump := lines(gethState(sample()), state.DumpConfig{})
	for name, spoil := range map[string]func(path string){
		"missing":          func(path string) { check(os.Remove(path)) },
		"damaged":          damage,
		"another group's":  func(path string) { check(os.Rename(filepath.Join(filepath.Dir(path), genesis.GroupPart(1)), path)) },
		"another manifest": func(path string) { damage(filepath.Join(filepath.Dir(path), genesis.Manifest)) },
	} {
		_, folder, err := importText(t, dump)
		check(err)
		spoil(folder.Path(genesis.GroupPart(0)))
		s := must(store.Open(vfs.NewMem(), "state", store.Options{}))
		err = s.Begin(t.Context(), &cluster.File{Groups: folder.Groups, Import: folder.Hash}, 0, folder)
		if _, started := s.Position(); started || !errors.Is(err, store.ErrNoPart) {
			t.Errorf("%s: started is %v, with %v", name, started, err)
		}
		check(s.Close())
	}
}

// BenchmarkFirstNonce is what a sequencer pays for a sender that the log has not seen yet, if the part is far larger than its cache.
func BenchmarkFirstNonce(b *testing.B) {
	const accounts = 200_000
	addresses, dump := make([]common.Address, accounts), new(strings.Builder)
	for i := range addresses {
		addresses[i] = crypto.CreateAddress(rich, uint64(i))
		fmt.Fprintf(dump, `{"address":"%x","nonce":1}`, addresses[i][:])
	}
	_, folder, err := importText(b, dump.String())
	check(err)
	shared := must(folder.Open(b.Context(), genesis.SharedPart, 1<<20))
	defer shared.Close()
	for i := 0; b.Loop(); i++ {
		must(shared.Sender(addresses[i%accounts]))
	}
}
