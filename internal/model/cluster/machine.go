package cluster

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// MachineName returns the name of the machine with a number.
func MachineName(number int) string { return "m" + strconv.Itoa(number) }

// Number is the number in the machine's name.
func (m Machine) Number() int {
	number, _ := strconv.Atoi(strings.TrimPrefix(m.Name, "m")) // ValidateMachines has checked the name
	return number
}

// Is reports whether an address is this machine's, in any spelling.
func (m Machine) Is(address string) bool {
	return CanonicalMachine(m.Address) == CanonicalMachine(address)
}

// Roles returns the roles that the machine takes, with their weights, as in a list of machines.
func (m Machine) Roles() string {
	var roles []string
	for _, role := range NodeRoles {
		if weight := m.Weights[role]; weight > 0 {
			roles = append(roles, strings.TrimSuffix(fmt.Sprint(role, "=", weight), "=1"))
		}
	}
	return strings.Join(roles, " ")
}

// MaySignFor reports whether the machine's key can make the node's certificate.
func (m Machine) MaySignFor(n Node) bool { return strings.HasSuffix(n.Name, "."+m.Name) }

// CheckAgainst refuses two spellings of one machine or zone. Replicas would seem to be apart, and would not be.
func (m Machine) CheckAgainst(earlier Machine) error {
	switch {
	case m.Is(earlier.Address):
		return fmt.Errorf("%s is listed twice", m.Address)
	case m.Name == earlier.Name:
		return fmt.Errorf("%s and %s are both named %s", earlier.Address, m.Address, m.Name)
	case m.Zone != earlier.Zone && strings.EqualFold(m.Zone, earlier.Zone):
		return fmt.Errorf("the zone %s is spelled %s on an earlier line", m.Zone, earlier.Zone)
	}
	return nil
}

var validMachineName = regexp.MustCompile(`^m[1-9][0-9]{0,8}$`)

// ValidateMachines returns the first fault of a list of machines.
func ValidateMachines(machines []Machine) error {
	for i, m := range machines {
		if !validMachineName.MatchString(m.Name) || strings.Trim(m.Address, ".") == "" || strings.ContainsAny(m.Address, "/ ") {
			return fmt.Errorf("machine %q at %q: it needs an address, and a name such as m1", m.Name, m.Address)
		}
		for role, weight := range m.Weights {
			if !slices.Contains(NodeRoles, role) || !(weight > 0) || math.IsInf(weight, 0) {
				return fmt.Errorf("machine %s: %s=%v is not a role with a weight above 0", m.Address, role, weight)
			}
		}
		for _, earlier := range machines[:i] {
			if err := m.CheckAgainst(earlier); err != nil {
				return err
			}
		}
	}
	return nil
}

// MachineAt returns the listed machine with an address.
func (f *File) MachineAt(address string) (_ Machine, listed bool) {
	if i := slices.IndexFunc(f.Machines, func(m Machine) bool { return m.Is(address) }); i >= 0 {
		return f.Machines[i], true
	}
	return Machine{}, false
}
