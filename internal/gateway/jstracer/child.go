package jstracer

import (
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/tracers"
	_ "github.com/ethereum/go-ethereum/eth/tracers/js" // makes the directory take an unknown name for a script

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// childName is the name by which Run starts this program.
const childName = "weft-javascript-tracer"

// mostFailureBytes bounds an error, whose words a script can choose.
const mostFailureBytes = 4 << 10

// So any program that can call Run can be its child, a test too.
func init() {
	if os.Args[0] == childName {
		serve()
		os.Exit(0)
	}
}

// serve does one job. If anything fails but the job, it panics, and the parent sees the pipe close.
func serve() {
	boundProcess()
	p := parent{gob.NewEncoder(os.Stdout), gob.NewDecoder(os.Stdin)}
	var job Job
	must(p.from.Decode(&job))
	var last end
	switch trace, err := job.trace(p); {
	case err != nil:
		last.Failure = fmt.Sprintf("%.*s", mostFailureBytes, err)
	case len(trace) > limits.TraceBytes:
		last.IsTooLarge = true
	default:
		last.Trace = trace
	}
	must(p.to.Encode(&report{End: &last}))
}

// boundProcess limits the memory that the process may add, lets it open no file, and ends it in time even if its parent has died.
func boundProcess() {
	time.Sleep(time.Nanosecond) // the first timer has Go's runtime open its poller, which it can't do later
	sizes, err := os.ReadFile("/proc/self/statm")
	must(err)
	var other, dataPages int
	_, err = fmt.Sscan(string(sizes), &other, &other, &other, &other, &other, &dataPages)
	must(err)
	for resource, most := range map[int]uint64{
		syscall.RLIMIT_DATA:   uint64(dataPages*os.Getpagesize() + mostMemoryBytes),
		syscall.RLIMIT_CPU:    uint64(6 * MostTime.Seconds()),
		syscall.RLIMIT_CORE:   0,
		syscall.RLIMIT_NOFILE: 0, // the interpreter would read any file that a script names as its source map
	} {
		must(syscall.Setrlimit(resource, &syscall.Rlimit{Cur: most, Max: most}))
	}
}

func (j *Job) trace(state evm.State) (json.RawMessage, error) {
	tracer, err := tracers.DefaultDirectory.New(j.Script, &j.Origin, j.Config, evm.ChainConfig(j.ChainID))
	if err != nil {
		return nil, err
	}
	if err := evm.NewMachine(j.ChainID).Trace(j.Env, &j.Message, state, tracer.Hooks).Untraceable(); err != nil {
		return nil, err
	}
	return tracer.GetResult()
}

// A parent is the child's evm.State. If it refuses an input, it kills the child.
type parent struct {
	to   *gob.Encoder
	from *gob.Decoder
}

func (p parent) ask(question report) (a answer) {
	must(errors.Join(p.to.Encode(&question), p.from.Decode(&a)))
	return a
}

func (p parent) Get(k entry.Key) (common.Hash, bool) { return p.ask(report{Key: k}).Value, true }

func (p parent) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	return p.ask(report{Key: entry.Key{Address: address}, CodeHash: hash}).Code, true
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
