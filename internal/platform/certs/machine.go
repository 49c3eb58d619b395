package certs

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"os"
	"slices"
	"strings"

	"weft.dev/weft/internal/model/cluster"
)

// A machine's certificate is that of an authority below the network's, with a name constraint: what it signs is valid only
// for names that end in a dot and the machine's name. The log gives such names only to nodes on that machine. So a machine
// can make the certificates of the nodes that it is given, and whoever steals its key can pass for no other node.

func machinePair(machine string) string { return machine + ".machine" }

// MachineFiles returns the names of the files that the named machine needs.
func MachineFiles(machine string) []string { return Files(machinePair(machine)) }

// MachinesIn names the machines whose keys a folder has.
func MachinesIn(dir string) (names []string) {
	files, _ := os.ReadDir(dir) // a folder that can't be read has none
	for _, file := range files {
		if name, isKey := strings.CutSuffix(file.Name(), machinePair("")+".key"); isKey {
			names = append(names, name)
		}
	}
	return names
}

// MachineMaySign reports whether a certificate that a machine has signed may have the role. Name constraints do not cover roles,
// and operators and sequencers are believed even where they are on no list. A history node waits for its Grant, which has the secret of checkpoints.
func MachineMaySign(role cluster.Role) bool {
	return slices.Contains([]cluster.Role{cluster.Agent, cluster.Host, cluster.Relay, cluster.Gateway, cluster.Lane, cluster.Forerunner}, role)
}

// MakeMachines fills dir with whatever it lacks of the machines' certificates.
func MakeMachines(dir string, machines []cluster.Machine) error {
	for _, m := range machines {
		if exists(dir, machinePair(m.Name)) {
			continue
		}
		ca, err := loadAuthority(dir, m.Address)
		if err != nil {
			return err
		}
		c := template(pkix.Name{CommonName: "Weft machine " + m.Name})
		c.IsCA, c.BasicConstraintsValid, c.MaxPathLenZero, c.KeyUsage = true, true, true, x509.KeyUsageCertSign
		c.PermittedDNSDomainsCritical, c.PermittedDNSDomains = true, []string{"." + m.Name}
		pair, err := signKey(machineKey(ca, m.Name), c, &ca)
		if err == nil {
			err = save(dir, filesOf(machinePair(m.Name), pair))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// machineKey follows from the authority's key. So every copy of the operator's folder has the key that the machine has,
// and can seal a Grant for it, even if the copy is older than the machine.
func machineKey(ca tls.Certificate, machine string) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, ca.PrivateKey.(ed25519.PrivateKey).Seed())
	mac.Write([]byte("the key of machine " + machine))
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// Grant returns a new key and certificate for a node, sealed for its machine. It needs the authority's key.
func Grant(dir string, m cluster.Machine, n cluster.Node) ([]byte, error) {
	ca, err := loadAuthority(dir, n.Name)
	if err != nil {
		return nil, err
	}
	machine, err := loadPair(dir, machinePair(m.Name))
	if err != nil {
		return nil, err
	}
	pair, err := sign(nodeLeaf(n), &ca)
	if err != nil {
		return nil, err
	}
	var files []file
	if n.Role == cluster.History && HasCheckpointsSecret(dir) {
		secret, err := CheckpointsSecret(dir)
		if err != nil {
			return nil, err
		}
		files = []file{{CheckpointsFile, append(secretText(secret), '\n')}}
	}
	return seal(machine, append(files, filesOf(n.Name, pair)...))
}

// Provide gives a node its files on its own machine, unless it has them: from a Grant if there is one, or else with the machine's key.
func Provide(dir string, m cluster.Machine, n cluster.Node, granted []byte) error {
	if exists(dir, n.Name) {
		return nil
	}
	machine, err := loadPair(dir, machinePair(m.Name))
	switch {
	case err != nil:
		return err
	case granted != nil:
		return unseal(machine, granted, dir)
	case m.MaySignFor(n) && MachineMaySign(n.Role):
		return issue(dir, n.Name, nodeLeaf(n), &machine)
	}
	return fmt.Errorf("%s has no certificate: copy this machine's files from the operator's folder", n.Name)
}

const agentPrefix = "agent."

// MachineOfAgent returns the name of the machine whose agent has a name.
func MachineOfAgent(name string) string { return name[strings.LastIndex(name, ".")+1:] }

// AsAgent returns the configuration with which a machine itself calls the sequencers.
func AsAgent(dir string, m cluster.Machine) (*tls.Config, error) {
	machine, err := loadPair(dir, machinePair(m.Name))
	if err != nil {
		return nil, err
	}
	pool, err := loadPool(dir)
	if err != nil {
		return nil, err
	}
	own, err := sign(leaf(agentPrefix+m.Name, cluster.Agent), &machine)
	return configOf(own, pool), err
}
