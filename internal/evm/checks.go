package evm

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"

	"weft.dev/weft/internal/model/packing"
)

// Checks are the signatures and proofs that runs of one transaction have checked in this process, with their results.
// Only a run adds to them. So unlike Remember, they bring in nothing from another machine. The zero value has none.
type Checks struct {
	calls []byte // for each: the precompile, the input and the output
}

// Any reports whether there is a check.
func (c *Checks) Any() bool { return len(c.calls) > 0 }

func (c *Checks) find(address common.Address, input []byte) (output []byte, found bool) {
	for r := packing.Read(c.calls); r.Left() > 0; {
		called, given, output := r.Take(len(address)), r.Bytes(), r.Bytes()
		if bytes.Equal(given, input) && common.Address(called) == address {
			return output, true
		}
	}
	return nil, false
}

// A checked precompile uses its Machine's Checks.
type checked struct {
	vm.PrecompiledContract
	address common.Address
	machine *Machine
}

func checkedPrecompiles(m *Machine) vm.PrecompiledContracts {
	all := make(vm.PrecompiledContracts, len(precompiles))
	for address, p := range precompiles {
		all[address] = checked{p, address, m}
	}
	return all
}

func (p checked) Run(input []byte) ([]byte, error) {
	c := p.machine.checks
	if c == nil || !isWorthKeeping(p, input) {
		return p.PrecompiledContract.Run(input)
	}
	if output, found := c.find(p.address, input); found {
		return bytes.Clone(output), nil
	}
	output, err := p.PrecompiledContract.Run(input)
	if err == nil && len(c.calls)+len(input)+len(output) < maxNotedBytes {
		c.calls = packing.AppendBytes(packing.AppendBytes(append(c.calls, p.address[:]...), input), output)
	}
	return output, err
}
