// Package jstracer runs a message under a tracer that a client has written in JavaScript, as ERC-4337 bundlers do to validate an operation.
//
// go-ethereum's interpreter of JavaScript can bound neither a script's memory, nor the time of one of its built-in functions.
// So each run has a process of its own, which the kernel bounds: this program again, which child.go takes over before main begins.
// That process has the message and the script, and asks its parent for the state. A script can reach no file and no network.
package jstracer

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/eth/tracers"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// The bounds of one run.
const (
	MostTime        = 5 * time.Second // for the timeout of a client's run. It is go-ethereum's default
	mostMemoryBytes = 256 << 20
)

// A run that passes a bound ends with one of these.
var (
	ErrTime   = errors.New("execution timeout")
	ErrMemory = fmt.Errorf("the tracer has crashed, or needs more than %d MiB of memory", mostMemoryBytes>>20)
	ErrSize   = fmt.Errorf("trace too large: at most %d MiB", limits.TraceBytes>>20)
)

// A Job is a message and the tracer to run it under.
type Job struct {
	Script  string
	Config  json.RawMessage
	Origin  tracers.Context
	ChainID uint64
	Env     evm.Env
	Message evm.Message
}

// A report is what the child tells its parent: a question about the state or, at last, the end.
type report struct {
	Key      entry.Key
	CodeHash common.Hash // unless it is zero, the question is for this code, at the key's address
	End      *end
}

type answer struct {
	Value common.Hash
	Code  []byte
}

type end struct {
	Trace      []byte
	Failure    string
	IsTooLarge bool
}

// Run returns a job's trace. If state refuses an input, it returns neither a trace nor an error. It calls state only on the caller's goroutine.
func Run(ctx context.Context, job *Job, state evm.State, timeout time.Duration) (json.RawMessage, error) {
	ctx, kill := context.WithTimeoutCause(ctx, timeout, ErrTime)
	defer kill()
	child := exec.CommandContext(ctx, "/proc/self/exe") // which stays this program, also if its file is replaced
	child.Args, child.Env = []string{childName}, []string{"GOMAXPROCS=1", fmt.Sprint("GOMEMLIMIT=", mostMemoryBytes/2)}
	in, inErr := child.StdinPipe()
	out, outErr := child.StdoutPipe()
	if err := errors.Join(inErr, outErr, child.Start()); err != nil {
		return nil, fmt.Errorf("starting the tracer's process: %w", err)
	}
	last, err := converse(in, out, job, state)
	stopped := context.Cause(ctx)
	kill()
	_ = child.Wait() // it has been killed
	switch {
	case err != nil && stopped != nil:
		return nil, stopped
	case err != nil:
		return nil, ErrMemory
	case last.IsTooLarge:
		return nil, ErrSize
	case last.Failure != "":
		return nil, errors.New(last.Failure)
	}
	return last.Trace, nil
}

// converse answers the child's questions until it has ended, or state refuses.
func converse(in io.Writer, out io.Reader, job *Job, state evm.State) (*end, error) {
	to, from := gob.NewEncoder(in), gob.NewDecoder(out)
	for err := to.Encode(job); ; {
		var r report
		if err := errors.Join(err, from.Decode(&r)); err != nil || r.End != nil {
			return r.End, err
		}
		var a answer
		var isKnown bool
		if r.CodeHash == (common.Hash{}) {
			a.Value, isKnown = state.Get(r.Key)
		} else {
			a.Code, isKnown = state.Code(r.Key.Address, r.CodeHash)
		}
		if !isKnown {
			return new(end), nil
		}
		err = to.Encode(&a)
	}
}
