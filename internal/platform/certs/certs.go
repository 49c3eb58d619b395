// Package certs makes and loads the certificates by which nodes know each other.
//
// One authority signs them all, directly or through the key of the node's machine.
// A certificate's DNS name is its node's name, and
// its organizational unit is the role. A host's also has its group. They live in the folder "certs" beside the
// cluster file, as NAME.crt and NAME.key. A node needs its own two and ca.crt;
// ca.key is needed only to make more, and for a pass: see IsPass.
//
// An operator's certificates have serial numbers that grow, so that one number in the log revokes all the earlier ones.
// A replacement counts on from that number, and reads no clock. See Revoked.
package certs

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/durable"
)

const (
	authority       = "ca"
	authorityPrefix = "Weft " // of its common name
	// Operator is the name on the operator's certificate.
	Operator = string(cluster.Operator)
	// Certificates are valid this long on both sides of their making, so that a
	// wrong clock cannot cut a node off.
	validYears = 20
	// serialFile has the number of the last replacement, so that Make can renew a lost certificate while there is no quorum.
	serialFile = Operator + ".serial"
)

// Beside returns the folder of certificates that belongs to a cluster file.
func Beside(clusterFile string) string { return filepath.Join(filepath.Dir(clusterFile), "certs") }

// Files returns the names of the files that the named node needs.
func Files(name string) []string { return []string{authority + ".crt", name + ".crt", name + ".key"} }

// IsOfAnyNetwork reports whether a certificate names an authority such as Make makes. It checks no signature.
func IsOfAnyNetwork(c *x509.Certificate) bool {
	return strings.HasPrefix(c.Issuer.CommonName, authorityPrefix)
}

// Make fills dir with whatever it lacks of the authority's, the operator's and
// the nodes' certificates. It replaces none.
func Make(dir string, nodes []cluster.Node) (err error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if !exists(dir, authority) {
		if err := beginAuthority(dir); err != nil {
			return err
		}
		if err := os.Remove(filepath.Join(dir, serialFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		ca := template(pkix.Name{CommonName: authorityPrefix + rand.Text()})
		ca.IsCA, ca.BasicConstraintsValid, ca.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := issue(dir, authority, ca, nil); err != nil {
			return err
		}
	}
	if mark := filepath.Join(dir, unfinishedFile); isThere(mark) {
		if err := os.Remove(mark); err != nil {
			return err
		}
	}
	if !exists(dir, Operator) {
		if err := RenewOperator(dir, 0); err != nil {
			return err
		}
	}
	if err := makeCheckpointsSecret(dir); err != nil {
		return err
	}
	var ca tls.Certificate
	for _, n := range nodes {
		if exists(dir, n.Name) {
			continue
		}
		if ca.Leaf == nil {
			if ca, err = loadAuthority(dir, n.Name); err != nil {
				return err
			}
		}
		if err := issue(dir, n.Name, nodeLeaf(n), &ca); err != nil {
			return err
		}
	}
	return nil
}

// unfinishedFile is there while a new authority has a key and no certificate yet. Only such a key may be replaced.
const unfinishedFile = authority + ".unfinished"

// beginAuthority refuses a folder that has had an authority. A new one would replace its key, and be of no use to a network that runs.
func beginAuthority(dir string) error {
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	mark := filepath.Join(dir, unfinishedFile)
	for _, file := range files {
		if name := file.Name(); filepath.Ext(name) == ".crt" || filepath.Ext(name) == ".key" && (name != authority+".key" || !isThere(mark)) {
			return fmt.Errorf("%s has %s, but no %s.crt: copy that back, from any of the network's machines. Nothing was changed", dir, name, authority)
		}
	}
	return durable.WriteFile(mark, nil, 0o644)
}

func isThere(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func groupOf(host cluster.Node) string { return fmt.Sprint("group ", host.Group) }

// CheckGroup fails if a host's own configuration, from Load, was made for another group. A host's group never changes, and
// its certificate is made once and signed, so this holds however many nodes have the same damaged cluster file.
func CheckGroup(own *tls.Config, self cluster.Node) error {
	if made := own.Certificates[0].Leaf.Subject.Organization; len(made) > 0 && made[0] != groupOf(self) {
		return fmt.Errorf("it has %s in %s, but its certificate is for %s. If the file is right, delete that certificate and run \"weft certs\"",
			self.Name, groupOf(self), made[0])
	}
	return nil
}

// RenewOperator replaces the operator's key and certificate without asking the log. The new serial number is above the given one,
// and no lower than the time or the last that was issued in this folder. The old certificate works until the log has revoked it.
func RenewOperator(dir string, after uint64) error {
	return IssueOperator(dir, max(uint64(max(time.Now().UnixNano(), 0)), after+1, LastSerial(dir)))
}

// LastSerial returns the highest number of an operator's certificate that a folder knows of, or 0. Either of its sources may be lost.
func LastSerial(dir string) uint64 {
	present, _ := OperatorSerial(dir)
	noted, _ := os.ReadFile(filepath.Join(dir, serialFile))
	last, err := strconv.ParseUint(string(noted), 10, 64)
	if err != nil {
		return present
	}
	return max(present, last)
}

// IssueOperator is RenewOperator with a serial number of the caller's choice.
func IssueOperator(dir string, serial uint64) error {
	ca, err := loadAuthority(dir, Operator)
	if err != nil {
		return err
	}
	if serial >= firstCounted {
		if err := durable.WriteFile(filepath.Join(dir, serialFile), strconv.AppendUint(nil, serial, 10), 0o644); err != nil {
			return err
		}
	}
	return issue(dir, Operator, operatorLeaf(serial), &ca)
}

func operatorLeaf(serial uint64) *x509.Certificate {
	certificate := leaf(Operator, cluster.Operator)
	certificate.SerialNumber = new(big.Int).SetUint64(serial)
	return certificate
}

// AsAuthority returns the configuration of an operator who can't have been revoked.
// It needs the authority's key. The certificate's own key can't be revoked either, so it is never written.
func AsAuthority(dir string) (*tls.Config, error) {
	ca, err := loadAuthority(dir, Operator)
	if err != nil {
		return nil, err
	}
	pass, err := newPass(ca, authoritySerial)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	pool.AddCert(ca.Leaf)
	return configOf(pass, pool), nil
}

// HasAuthority reports whether a folder has the key that signs certificates.
func HasAuthority(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, authority+".key"))
	return !errors.Is(err, fs.ErrNotExist)
}

// OperatorSerial returns the serial number of the operator's certificate in a folder.
func OperatorSerial(dir string) (uint64, error) {
	own, err := loadPair(dir, Operator)
	if err != nil {
		return 0, err
	}
	return own.Leaf.SerialNumber.Uint64(), nil
}

func loadAuthority(dir, signingFor string) (tls.Certificate, error) {
	ca, err := loadPair(dir, authority)
	if err != nil {
		err = fmt.Errorf("signing for %s needs the authority's key: %w", signingFor, err)
	}
	return ca, err
}

func leaf(name string, role cluster.Role) *x509.Certificate {
	c := template(pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}})
	c.DNSNames, c.KeyUsage = []string{name}, x509.KeyUsageDigitalSignature
	c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	return c
}

func nodeLeaf(n cluster.Node) *x509.Certificate {
	certificate := leaf(n.Name, n.Role)
	if n.Role == cluster.Host {
		certificate.Subject.Organization = []string{groupOf(n)}
	}
	return certificate
}

func loadPool(dir string) (*x509.CertPool, error) {
	ca, err := os.ReadFile(filepath.Join(dir, authority+".crt"))
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(ca)
	return pool, err
}

// Load returns the named node's configuration, for serving and for calling alike.
// The operator's shows a pass, if the folder has the authority's key.
func Load(dir, name string, role cluster.Role) (*tls.Config, error) {
	own, err := loadPair(dir, name)
	if err != nil {
		return nil, fmt.Errorf("certificate of %s: %w (\"weft certs\" makes it)", name, err)
	}
	pool, err := loadPool(dir)
	if err != nil {
		return nil, err
	}
	machine := x509.NewCertPool()
	machine.AppendCertsFromPEM(encodeChain(own.Certificate[1:]...))
	if _, err := own.Leaf.Verify(x509.VerifyOptions{DNSName: name, Roots: pool, Intermediates: machine}); err != nil {
		return nil, fmt.Errorf("certificate of %s in %s: %w", name, dir, err)
	}
	if units := own.Leaf.Subject.OrganizationalUnit; len(units) != 1 || units[0] != string(role) {
		return nil, fmt.Errorf("certificate of %s in %s is for the role %v, not %s", name, dir, units, role)
	}
	if role == cluster.Operator {
		if own, err = withPass(dir, own); err != nil {
			return nil, err
		}
	}
	return configOf(own, pool), nil
}

// SharedSeed returns a number that all nodes of a network know from their start, and that no client can guess. It is a hash of the
// authority's certificate, which no handshake sends. It is fit to seed hash tables, and must guard nothing else.
func SharedSeed(dir string) (uint64, error) {
	path := filepath.Join(dir, authority+".crt")
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return 0, fmt.Errorf("%s holds no certificate", path)
	}
	sum := sha256.Sum256(block.Bytes)
	return binary.BigEndian.Uint64(sum[:]), nil
}

func configOf(own tls.Certificate, pool *x509.CertPool) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{own},
		RootCAs:      pool,
		ClientCAs:    pool,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		MinVersion:   tls.VersionTLS13,
		// Hosts connect on demand, so a transaction may wait for a handshake: keep it short.
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func template(subject pkix.Name) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: subject, NotBefore: now.AddDate(-validYears, 0, 0), NotAfter: now.AddDate(validYears, 0, 0)}
}

// issue writes a new key and its certificate, signed by ca or else by itself.
func issue(dir, name string, certificate *x509.Certificate, ca *tls.Certificate) error {
	pair, err := sign(certificate, ca)
	if err != nil {
		return err
	}
	return save(dir, filesOf(name, pair))
}

// sign returns a new key with its certificate, and then ca's if that is a machine's.
func sign(certificate *x509.Certificate, ca *tls.Certificate) (tls.Certificate, error) {
	_, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	return signKey(private, certificate, ca)
}

// signKey is sign for a given key.
func signKey(private ed25519.PrivateKey, certificate *x509.Certificate, ca *tls.Certificate) (tls.Certificate, error) {
	if ca == nil {
		ca = &tls.Certificate{Leaf: certificate, PrivateKey: private}
	}
	signed, err := x509.CreateCertificate(rand.Reader, certificate, ca.Leaf, private.Public(), ca.PrivateKey)
	pair := tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: private}
	if isMachine := ca.Leaf.PermittedDNSDomains != nil; isMachine {
		pair.Certificate = append(pair.Certificate, ca.Leaf.Raw)
	}
	return pair, err
}

func loadPair(dir, name string) (tls.Certificate, error) {
	base := filepath.Join(dir, name)
	return tls.LoadX509KeyPair(base+".crt", base+".key")
}

// exists takes an empty certificate for none, unless it is the authority's: a new one would be of no use to a network that runs.
func exists(dir, name string) bool {
	info, err := os.Stat(filepath.Join(dir, name+".crt"))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return info.Size() > 0 || name == authority
}
