package txpool_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const keyless = "192.0.2.1"

// snare does nothing until its slot 0 is set. From then on each call deploys 10,000 bytes.
var snare = addressIn(0, "snare")

const snareBytes = 10_000

// startSnare returns a network whose first gateway has a quota for keyless clients, and a function that springs the snare through the other.
func startSnare(t *testing.T, q cluster.Quota) (n *network, g *gateway, spring func()) {
	code := baited(func(p *program.Program) { p.Op(vm.STOP) }, func(p *program.Program) {
		p.Op(vm.CALLDATASIZE).Push(64).Op(vm.SUB, vm.ISZERO).Push(250).Op(vm.JUMPI)
		p.MstoreSmall(program.New().Return(0, snareBytes).Bytes(), 0).Op(vm.CALLER).Push(6).Push(26).Op(vm.PUSH0, vm.CREATE2, vm.STOP)
		p.Append(make([]byte, 250-p.Size())).Op(vm.JUMPDEST)
	})
	n = start(t, setup{gateways: 2, anonymous: &q, contracts: map[common.Address]cluster.Account{snare: {Code: code}}})
	for _, g := range n.gateways {
		g.take(n.newAccount().call(0, snare, nil)).runs(promptly)
	}
	g = n.gateways[0]
	g.meter = quota.NewMeter(q)
	return n, g, func() { n.gateways[1].take(n.newAccount().call(0, snare, make([]byte, 64))).runs(time.Second) }
}

func (n *network) addedBytes() (bytes int64) {
	for _, e := range n.log {
		bytes += e.outcome.Growth.Bytes()
	}
	return bytes
}

var mayNotDeploy = cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: cluster.Unlimited}

func TestEachPredictionIsAdmittedAnew(t *testing.T) {
	n, g, spring := startSnare(t, mayNotDeploy)
	a := n.newAccount()
	s := g.takeFrom(keyless, a.call(1, snare, nil)) // nothing is known of its sender, so it is submitted, and turned down
	n.pass(4 * promptly)
	spring()
	n.pass(promptly)
	g.takeFrom(keyless, a.into(0, 0)).runs(time.Second)
	s.isRefused(time.Second, "may not deploy")
}

func TestTheLaneSubmitsOnlyWhatWasAdmitted(t *testing.T) {
	for name, c := range map[string]struct {
		quota cluster.Quota
		runs  int
		words string
	}{
		"deploying": {mayNotDeploy, 0, "may not deploy"},
		"state":     {cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 7 * snareBytes, Deploy: true}, 3, "share of the state"},
		"with room": {cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 1 << 30, Deploy: true}, 5, ""},
	} {
		t.Run(name, func(t *testing.T) {
			n, g, spring := startSnare(t, c.quota)
			n.perGas = time.Nanosecond
			n.heat(entry.Key{Address: snare})
			// The gateway hears nothing, so every run of its own finds the snare as it was.
			g.holdQuestions[offers], g.holdAnswers[updates] = true, true
			var all []*submission
			for range 5 {
				all = append(all, g.takeFrom(keyless, n.newAccount().withGas(3_000_000, &snare, nil)))
			}
			n.until("they are offered", promptly, func() bool { return g.Counts().Offers > 0 })
			spring()
			n.pass(promptly)
			g.holdQuestions[offers] = false
			ran := 0
			for _, s := range all {
				if s.await(10 * time.Second); s.err == nil {
					ran++
				} else {
					s.isRefused(0, c.words)
				}
			}
			if ran != c.runs {
				t.Errorf("%d ran, want %d", ran, c.runs)
			}
		})
	}
}

// withGas returns an account's first transaction.
func (a account) withGas(gas uint64, to *common.Address, data []byte) *evm.Tx {
	raw, _ := types.MustSignNewTx(a.key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.LegacyTx{To: to, Gas: gas, Data: data}).MarshalBinary()
	return &evm.Tx{Message: evm.Message{From: a.address(), To: to}, Hash: crypto.Keccak256Hash(raw), Raw: raw}
}

// The snare springs while they are on their way to the log. So they are saved and void, and have to run.
func TestSavedTransactionsCannotUseUpASharedQuota(t *testing.T) {
	const room = 1 << 20
	n, g, spring := startSnare(t, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: room, Deploy: true})
	n.perGas, g.holdQuestions[submissions] = time.Nanosecond, true
	var all []*submission
	for range 150 {
		all = append(all, g.takeFrom(keyless, n.newAccount().withGas(3_000_000, &snare, nil)))
	}
	n.pass(promptly)
	spring()
	n.pass(promptly)
	g.holdQuestions[submissions] = false
	for _, s := range all {
		s.await(time.Minute)
	}
	if !slices.ContainsFunc(all, func(s *submission) bool { return len(s.attempts()) > 1 }) {
		t.Error("none was void")
	}
	if added := n.addedBytes(); added > room*6/10 {
		t.Errorf("one address has added %d bytes, on a quota of %d", added, room)
	}
	g.takeFrom("192.0.2.2", n.newAccount().into(0, 0)).runs(time.Second)
}

func TestABurstBeyondItsStakeWaitsAndIsNotRefused(t *testing.T) {
	n, g, _ := startSnare(t, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 1 << 20})
	var all []*submission
	for a, i := n.newAccount(), uint64(0); i < 30; i++ {
		all = append(all, g.takeFrom(keyless, a.into(0, i)), g.takeFrom(keyless, n.newAccount().into(1, 0)))
	}
	for _, s := range all {
		s.runs(20 * time.Second)
	}
}

// Once it was saved, nothing could keep it from deploying.
func TestACreationThatMayDeployNeedsLeaveWhateverItsPrediction(t *testing.T) {
	n, g, _ := startSnare(t, mayNotDeploy)
	// It stops unless the block's time is 0.
	constructor := program.New().Op(vm.TIMESTAMP, vm.ISZERO).Push(6).Op(vm.JUMPI, vm.STOP, vm.JUMPDEST).Return(0, 1)
	g.takeFrom(keyless, n.newAccount().withGas(100_000, nil, constructor.Bytes())).isRefused(time.Second, "may not deploy")
	g.takeFrom(keyless, n.newAccount().withGas(100_000, nil, program.New().Push(int(vm.RETURN)).Bytes())).runs(time.Second)
}

func TestOnlyItsOwnAttemptMakesAClientADeployer(t *testing.T) {
	for _, isOld := range []bool{true, false} {
		t.Run(map[bool]string{true: "old", false: "meanwhile"}[isOld], func(t *testing.T) {
			n := start(t, setup{gateways: 2})
			owners, rivals := n.gateways[0], n.gateways[1]
			tx := n.newAccount().withGas(100_000, nil, program.New().Return(0, 1).Bytes())
			owners.repeats, rivals.repeats, rivals.holdAnswers[updates] = true, true, true
			contract := crypto.CreateAddress(tx.From, tx.Nonce)
			change := func(c *protocol.TeamChange) (refusal string) {
				_, replies := n.rules.Apply(&protocol.Proposal{WallMs: n.rules.WallMs(), Requests: []*protocol.SubmitRequest{{Team: c}}})
				return replies[0].Team.Refusal
			}
			for team, g := range map[string]*gateway{"owner": owners, "rival": rivals} {
				change(&protocol.TeamChange{Name: team, Add: true})
				g.payer = protocol.Payer{Team: team, HasKey: true, IsDirect: true}
			}
			var copied *submission
			if !isOld {
				rivals.holdQuestions[submissions] = true
				copied = rivals.take(tx)
				n.pass(promptly)
			}
			owners.take(tx).runs(promptly)
			if rivals.holdQuestions[submissions] = false; isOld {
				n.pass(200 * ms)
				copied = rivals.take(tx)
			}
			copied.runs(time.Second)
			n.pass(promptly)
			for _, team := range []string{"rival", "owner"} {
				if refusal := change((&protocol.Sponsorship{Team: team, Contract: contract}).Change()); (refusal == "") != (team == "owner") {
					t.Errorf("the %s asks to sponsor the contract, and is told %q", team, refusal)
				}
			}
			if used := n.rules.Teams(&protocol.TeamsRequest{}).Accounts; slices.ContainsFunc(used, func(a protocol.Account) bool { return (a.Total.Transactions == 1) != (a.Team == "owner") }) {
				t.Errorf("the accounts are %+v", used)
			}
			if len(rivals.charged) != 1 {
				t.Fatalf("the copy was admitted %d times", len(rivals.charged))
			}
			if o := rivals.charged[0]; isOld && o != nil {
				t.Errorf("the rival was charged %+v", o)
			}
		})
	}
}

func TestAJobDoesNotWaitForItsOwnStake(t *testing.T) {
	n, g, _ := startSnare(t, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 1 << 20})
	a := n.newAccount()
	g.repeats = true
	late := g.takeFrom(keyless, a.into(0, 1)) // it is turned down, but a copy may be under way
	n.pass(4 * promptly)
	n.gateways[1].take(a.into(0, 0)).runs(promptly)
	late.runs(10 * promptly)
}

// Each signs 16M gas, so that nine fill the stake. The meter's clock hardly moves, so a stake that is taken out of turn stays taken.
func TestABurstBeyondItsStakeIsNeitherSlowNorDear(t *testing.T) {
	const burst = 400
	for _, senders := range []int{1, 20, burst} {
		t.Run(fmt.Sprint(senders, " senders"), func(t *testing.T) {
			n, g, _ := startSnare(t, cluster.Quota{GasPerSecond: 10_000_000, StateBytes: 64 << 20})
			var txs []*evm.Tx
			for range senders {
				for a, i := n.newAccount(), 0; i < burst/senders; i++ {
					txs = append(txs, a.call(uint64(i), snare, nil))
				}
			}
			rand.New(rand.NewPCG(1, 2)).Shuffle(burst, func(i, j int) { txs[i], txs[j] = txs[j], txs[i] })
			var all []*submission
			for i, tx := range txs {
				if all = append(all, g.takeFrom(keyless, tx)); i%8 == 0 {
					n.step()
				}
			}
			atMost(n, "the longest wait", longestOf(all), 3*time.Second)
			atMost(n, "runs", g.Counts().Runs, 5*burst)
			n.isLeftEmpty()
		})
	}
}

// The factory's state changes while the call is on its way to the log. So it is saved and void, and its next attempt would deploy.
func TestASavedCallDeploysNothingAgainstItsQuota(t *testing.T) {
	n, g, spring := startSnare(t, mayNotDeploy)
	n.perGas, g.holdQuestions[submissions], g.payer.Team = time.Nanosecond, true, cluster.Anonymous
	s := g.takeFrom(keyless, n.newAccount().withGas(3_000_000, &snare, nil))
	n.pass(promptly)
	spring()
	n.pass(promptly)
	g.holdQuestions[submissions] = false
	s.await(10 * time.Second)
	for _, e := range s.attempts() {
		if created := e.outcome.Growth.Created; len(created) > 0 {
			t.Errorf("a client that may not deploy has created %v", created)
		}
	}
	if o := s.result.Outcome; len(s.attempts()) != 2 || o.Verdict != entry.Reverted || o.GasUsed != 3_000_000 {
		t.Errorf("after %d attempts the outcome is %+v", len(s.attempts()), o)
	}
}
