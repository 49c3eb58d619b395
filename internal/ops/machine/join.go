package machine

import (
	"context"
	"crypto/rand"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/peers"
)

const (
	tokenPrefix = "weft-join-"
	// claimFile is there while a machine joins, so that the command can be run again if it is interrupted.
	claimFile   = "joining"
	joinTimeout = 30 * time.Second
)

// A Token lets one machine join a network, once.
type Token struct {
	Address    string // the new machine's
	Pass       certs.Pass
	Sequencers []Contact
}

// A Contact says where a sequencer is.
type Contact struct{ Name, Addr string }

// Encode returns the token as one word.
func (t Token) Encode() (string, error) {
	data, err := asn1.Marshal(t)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(data), err
}

// ParseToken is the reverse of Encode.
func ParseToken(text string) (t Token, _ error) {
	data, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(text), tokenPrefix))
	if err == nil {
		_, err = asn1.Unmarshal(data, &t)
	}
	if err != nil {
		return t, errors.New(`that is not the whole of a token from "weft machine add"`)
	}
	return t, nil
}

// Join fills a new machine's /etc/weft: the cluster file, the machine's key, and its systemd units.
func Join(ctx context.Context, token Token, dir string) error {
	path := filepath.Join(dir, cluster.FileName)
	identity, err := token.Pass.AsGuest()
	if err == nil {
		err = token.Pass.SaveAuthority(certs.Beside(path))
	}
	if err != nil {
		return err
	}
	claim, err := os.ReadFile(filepath.Join(dir, claimFile))
	if errors.Is(err, fs.ErrNotExist) {
		claim = []byte(rand.Text())
		err = durable.WriteFile(filepath.Join(dir, claimFile), claim, 0o600)
	}
	if err != nil {
		return err
	}
	seeds := &cluster.File{Groups: 1}
	for _, s := range token.Sequencers {
		seeds.Nodes = append(seeds.Nodes, cluster.Node{Name: s.Name, Role: cluster.Sequencer, Addr: s.Addr})
	}
	network := peers.New(seeds, certs.Operator, identity) // as a tool, which need not know the genesis
	defer network.Close()
	ask := func(done bool) (*protocol.JoinReply, error) {
		ctx, cancel := context.WithTimeout(ctx, joinTimeout)
		defer cancel()
		reply, _, err := peers.AskLeader(ctx, network, protocol.Join, &protocol.JoinRequest{Claim: string(claim), Done: done})
		return reply, err
	}
	reply, err := ask(false)
	if err != nil {
		return err
	}
	if err = save(token, reply, path); err == nil {
		_, err = ask(true)
	}
	if err != nil {
		return fmt.Errorf("the machine has not finished joining, so run this again: %w", err)
	}
	return durable.Remove(filepath.Join(dir, claimFile))
}

func save(token Token, reply *protocol.JoinReply, path string) error {
	if err := durable.WriteFile(path, reply.ClusterFile, 0o600); err != nil {
		return err
	}
	file, err := cluster.Load(path)
	if err != nil {
		return err
	}
	self, listed := file.MachineAt(token.Address)
	if !listed {
		return fmt.Errorf("the network has no machine %s", token.Address)
	}
	return errors.Join(token.Pass.Unseal(certs.Beside(path), reply.Sealed), deploy.WriteUnits(filepath.Dir(path), file, self.Address))
}
