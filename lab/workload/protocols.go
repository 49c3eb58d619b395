package workload

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/lab/workload/protocols"
)

// keyring numbers a plan's accounts for package protocols: first its senders, then as many more as are asked for.
type keyring struct {
	seed          uint64
	senders, more []Account
}

func (k *keyring) account(i int) *Account {
	if i < len(k.senders) {
		return &k.senders[i]
	}
	for i -= len(k.senders); i >= len(k.more); {
		k.more = append(k.more, deriveAccounts(k.seed, fmt.Sprint("operator ", len(k.more)), 1024)...)
	}
	return &k.more[i]
}

func (k *keyring) Address(i int) common.Address { return k.account(i).Address }

func (k *keyring) Sign(i int, digest common.Hash) []byte { return k.account(i).signDigest(digest) }

// layProtocols lays out a workload on real bytecode, whose setup follows that of the project's own contracts.
// Its bots and deployers join Accounts.
func (p *Plan) layProtocols() error {
	keys := &keyring{seed: p.Seed, senders: p.Accounts}
	load, err := protocols.Lay(protocols.Config{
		Workload: p.Workload, Seed: p.Seed, ChainID: cmp.Or(p.ChainID, 1), Senders: p.Senders,
		Contracts: p.Contracts, OldSlots: p.OldSlots, NoValue: p.NoValue, Cache: p.Cache,
	}, keys)
	if err != nil {
		return err
	}
	keys.account(load.Accounts - 1) // so that drawing only reads the keyring
	p.protocols, p.Accounts = load, slices.Concat(p.Accounts, keys.more[:load.Accounts-p.Senders])
	keys.senders, keys.more = p.Accounts, nil

	p.setupNonces = map[int]uint32{}
	for _, calls := range load.Setup {
		stage := make([]Tx, len(calls))
		for i, c := range calls {
			stage[i] = Tx{From: &p.Accounts[c.From], Nonce: uint64(p.setupNonces[c.From]), To: c.To, Value: c.Value, Gas: c.Gas, Data: c.Data, payment: c.Payment}
			p.setupNonces[c.From]++
		}
		p.Setup = append(p.Setup, stage)
	}
	return nil
}
