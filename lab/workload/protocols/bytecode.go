package protocols

import (
	"cmp"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/gofrs/flock"

	"weft.dev/weft/lab/contracts"
)

//go:embed source
var source embed.FS

// ErrNoNPM says that the bytecode is not in the cache, and that this machine has no npm to fetch it with.
var ErrNoNPM = errors.New("npm is not installed")

// Fetch returns the path of the file that holds all the bytecode, and makes it with npm if the cache lacks it.
// An empty cache means $WEFT_CACHE, or else weft in the user's cache folder.
func Fetch(cache string) (string, error) {
	if cache = cmp.Or(cache, os.Getenv("WEFT_CACHE")); cache == "" {
		home, err := os.UserCacheDir()
		if err != nil {
			return "", err
		}
		cache = filepath.Join(home, "weft")
	}
	path := filepath.Join(cache, "bytecode-"+sourceHash()+".json")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if err := build(path); err != nil {
		return "", fmt.Errorf("%s is missing and could not be made; copy it from a machine that reaches npm: %w", path, err)
	}
	return path, nil
}

// sourceHash changes with the contracts and with the versions of the packages.
func sourceHash() string {
	hash := sha256.New()
	files, _ := source.ReadDir("source") // embedded files are always there
	for _, file := range files {
		text, _ := source.ReadFile("source/" + file.Name())
		hash.Write(text)
	}
	return fmt.Sprintf("%.6x", hash.Sum(nil))
}

func build(path string) error {
	if _, err := exec.LookPath("npm"); err != nil {
		return ErrNoNPM
	}
	cache := filepath.Dir(path)
	if err := os.MkdirAll(cache, 0o755); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(cache, "lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	if _, err := os.Stat(path); err == nil {
		return nil // another process made it meanwhile
	}
	dir, err := os.MkdirTemp(cache, "build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	files, _ := fs.Sub(source, "source")
	if err := os.CopyFS(dir, files); err != nil {
		return err
	}
	node := exec.Command("node", "build.cjs")
	node.Dir = dir
	if output, err := node.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return os.Rename(filepath.Join(dir, "bytecode.json"), path)
}

// compiled is a contract in the cache's file.
type compiled struct {
	ABI       abi.ABI
	Bytecode  string                           // in hex, with a gap wherever a library's address goes
	Libraries map[string][]struct{ Start int } // the gaps, in bytes
}

// library is all the bytecode, by the contracts' names.
type library map[string]*compiled

func readLibrary(cache string) (l library, err error) {
	path, err := Fetch(cache)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &l); err != nil {
		return nil, fmt.Errorf("%s is damaged; delete it: %w", path, err)
	}
	return l, nil
}

func (l library) get(name string) *contracts.Artifact { return l.link(name, nil) }

// link returns a contract with its libraries' addresses filled in.
func (l library) link(name string, addresses map[string]common.Address) *contracts.Artifact {
	c := l[name]
	hex := []byte(strings.TrimPrefix(c.Bytecode, "0x"))
	for needed, gaps := range c.Libraries {
		for _, gap := range gaps {
			copy(hex[2*gap.Start:], addresses[needed].Hex()[2:])
		}
	}
	return &contracts.Artifact{ABI: c.ABI, InitCode: common.Hex2Bytes(string(hex))}
}
