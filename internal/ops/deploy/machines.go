// Package deploy turns a list of machines into a network: it decides which node
// runs where, and writes what each machine needs.
package deploy

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"weft.dev/weft/internal/model/cluster"
)

// A Machine is somewhere to run nodes.
type Machine struct {
	Address string // the name or IP address by which the others reach it
	Zone    string
	// Weights are its shares of each role's nodes. It runs no role that is not here.
	Weights map[cluster.Role]float64
}

var hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// ParseMachines reads one machine from each line:
//
//	ADDRESS [zone=ZONE] [ROLE[=WEIGHT]]...   # a comment
//
// A machine with no role listed takes any. The default weight is 1.
func ParseMachines(text string) ([]Machine, error) {
	var machines []Machine
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		m, err := parseMachine(words)
		if err == nil && slices.ContainsFunc(machines, func(other Machine) bool { return other.Address == m.Address }) {
			err = fmt.Errorf("%s is listed twice", m.Address)
		}
		if err != nil {
			return nil, fmt.Errorf("machines, line %d: %w", i+1, err)
		}
		machines = append(machines, m)
	}
	return machines, nil
}

func parseMachine(words []string) (Machine, error) {
	m := Machine{Address: words[0], Weights: map[cluster.Role]float64{}}
	if !hostName.MatchString(m.Address) && net.ParseIP(m.Address) == nil {
		return m, fmt.Errorf("%q is neither a host name nor an IP address", m.Address)
	}
	for _, word := range words[1:] {
		name, value, hasValue := strings.Cut(word, "=")
		switch role := cluster.Role(name); {
		case name == "zone" && value != "":
			m.Zone = value
		case !slices.Contains(cluster.NodeRoles, role):
			return m, fmt.Errorf("%q is neither zone=ZONE nor one of %v", word, cluster.NodeRoles)
		case !hasValue:
			m.Weights[role] = 1
		default:
			weight, err := strconv.ParseFloat(value, 64)
			if err != nil || !(weight > 0) {
				return m, fmt.Errorf("%q: a weight is a number above 0", word)
			}
			m.Weights[role] = weight
		}
	}
	if len(m.Weights) == 0 {
		for _, role := range cluster.NodeRoles {
			m.Weights[role] = 1
		}
	}
	return m, nil
}
