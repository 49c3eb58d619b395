// Package mispredict gives a test a void attempt whenever it needs one. Real gateways seldom make any.
package mispredict

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/peers"
)

// Submit saves a signed transaction, in the name of a dev network's first gateway, with an attempt that claims no key.
// That is sure to be void. The gateway that is next sent the transaction, or else the one that adopts it, makes another.
//
// The transaction must have its sender's next nonce. Its authorizations must be valid, and its sender must never have delegated.
func Submit(ctx context.Context, clusterFile string, raw []byte) error {
	return SubmitFor(ctx, clusterFile, "", raw)
}

// SubmitFor is Submit for a transaction that a team pays for.
func SubmitFor(ctx context.Context, clusterFile, team string, raw []byte) error {
	return submit(ctx, clusterFile, protocol.Submission{Payer: protocol.Payer{Team: team}}, raw)
}

// SubmitBy is Submit for a transaction with a deadline.
func SubmitBy(ctx context.Context, clusterFile string, deadline entry.Deadline, raw []byte) error {
	return submit(ctx, clusterFile, protocol.Submission{Deadline: deadline}, raw)
}

func submit(ctx context.Context, clusterFile string, s protocol.Submission, raw []byte) error {
	file, err := cluster.Load(clusterFile)
	if err != nil {
		return err
	}
	name := file.WithRole(cluster.Gateway)[0].Name
	identity, err := certs.Load(certs.Beside(clusterFile), name, cluster.Gateway)
	if err != nil {
		return err
	}
	network := peers.New(file, name, identity)
	defer network.Close()
	return SubmitAs(ctx, network, name, s, raw)
}

// SubmitAs is Submit through a gateway's view of the network. It fills in the submission's attempt.
func SubmitAs(ctx context.Context, network *peers.Network, name string, s protocol.Submission, raw []byte) error {
	tx := new(types.Transaction)
	if err := tx.UnmarshalBinary(raw); err != nil {
		return err
	}
	sender, err := types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx)
	if err != nil {
		return err
	}
	s.Attempt = entry.Attempt{Hash: tx.Hash(), Sender: sender, Nonce: tx.Nonce(), Raw: raw, Delegations: delegationsOf(tx)}
	request := &protocol.SubmitRequest{Gateway: name, Submissions: []protocol.Submission{s}}
	reply, _, err := peers.AskLeader(ctx, network, protocol.Submit, request)
	if err != nil {
		return err
	}
	// It is a duplicate if the request had to be sent again.
	if status := reply.Admissions[0].Status; status != protocol.Placed && status != protocol.Duplicate {
		return fmt.Errorf("the sequencer turned the attempt down with status %d", status)
	}
	return nil
}

func delegationsOf(tx *types.Transaction) entry.Delegations {
	var list []entry.Authorization
	for _, one := range tx.SetCodeAuthorizations() {
		authority, err := one.Authority()
		list = append(list, entry.Authorization{Authority: authority, Nonce: one.Nonce, Valid: err == nil})
	}
	return entry.NewDelegations(false, list)
}
