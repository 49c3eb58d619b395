// Package deploy turns a list of machines into a network: it decides which node
// runs where, and writes what each machine needs.
package deploy

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"weft.dev/weft/internal/model/cluster"
)

var (
	hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	// What has only digits and dots is meant as an IP address.
	dottedNumbers = regexp.MustCompile(`^[0-9.]+$`)
)

// ParseMachines reads one machine from each line:
//
//	ADDRESS [zone=ZONE] [ROLE[=WEIGHT]]...   # a comment
//
// A machine with no role listed takes any. The default weight is 1.
func ParseMachines(text string) ([]cluster.Machine, error) {
	var machines []cluster.Machine
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		m, err := ParseMachine(words)
		m.Name = cluster.MachineName(len(machines) + 1)
		for _, earlier := range machines {
			err = cmp.Or(err, m.CheckAgainst(earlier))
		}
		if err != nil {
			return nil, fmt.Errorf("machines, line %d: %w", i+1, err)
		}
		machines = append(machines, m)
	}
	return machines, nil
}

// ParseMachine reads the words of one such line. The machine has no name yet.
func ParseMachine(words []string) (cluster.Machine, error) {
	m := cluster.Machine{Address: words[0], Weights: map[cluster.Role]float64{}}
	if isName := hostName.MatchString(m.Address) && !dottedNumbers.MatchString(m.Address); !isName && net.ParseIP(m.Address) == nil {
		return m, fmt.Errorf("%q is neither a host name nor an IP address", m.Address)
	}
	for _, word := range words[1:] {
		name, value, hasValue := strings.Cut(word, "=")
		switch role := cluster.Role(name); {
		case name == "zone" && m.Zone != "", m.Weights[role] != 0:
			return m, fmt.Errorf("%s is given twice", name)
		case name == "zone" && strings.ContainsAny(value, `,;"'`):
			return m, fmt.Errorf("%q: separate a line's words with spaces, and use no quotes", word)
		case name == "zone" && value != "":
			m.Zone = value
		case !slices.Contains(cluster.NodeRoles, role):
			return m, fmt.Errorf("%q is neither zone=ZONE nor one of %v", word, cluster.NodeRoles)
		case !hasValue:
			m.Weights[role] = 1
		default:
			weight, err := strconv.ParseFloat(value, 64)
			if err != nil || !(weight > 0) || math.IsInf(weight, 0) {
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
