package process

import (
	"fmt"
	"os"
	"strconv"
)

// SynchronisedVariable is the environment variable that says, as true or false, whether the machine's clock is synchronised.
// It is for a machine whose kernel can't know, as when a hypervisor keeps its clock.
const SynchronisedVariable = "WEFT_CLOCK_SYNCHRONISED"

// SynchronisedSource returns a function that reports whether a source of time outside the machine vouches for its wall clock.
func SynchronisedSource() (func() bool, error) {
	text := os.Getenv(SynchronisedVariable)
	if text == "" {
		return kernelClockIsSynchronised, nil
	}
	is, err := strconv.ParseBool(text)
	if err != nil {
		return nil, fmt.Errorf("%s must be true or false, not %q", SynchronisedVariable, text)
	}
	return func() bool { return is }, nil
}
