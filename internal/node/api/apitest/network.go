// Package apitest runs real api.Servers over an in-memory chain without consensus, for the tests
// of the API and its clients. The test decides when a block is accepted and how a node fails.
package apitest

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/payments/signature"
)

// Every Network has AccountCount accounts, which open with OpeningBalance.
const (
	AccountCount   = 100
	OpeningBalance = 1_000_000
)

// Network is one chain and the nodes that serve it. Its methods are safe for concurrent use.
type Network struct {
	Genesis *chain.Genesis
	Nodes   []*Node

	seed     keys.Seed
	accounts chain.Accounts
	signer   *keys.Signer
	verifier *signature.Verifier
	done     chan struct{}
	workers  sync.WaitGroup

	// mutex guards the fields below and the nodes' pools and settings.
	mutex        sync.Mutex
	state        *execution.State
	blocks       []chain.ExecutedBlock
	uses         map[chain.NonceKey]chain.NonceUse
	prunedHeight uint64
}

// Start returns a Network of nodeCount serving nodes on loopback ports. It panics on failure. The
// caller must call Close.
func Start(nodeCount int) *Network {
	n := &Network{done: make(chan struct{}), uses: map[chain.NonceKey]chain.NonceUse{}}
	n.accounts = n.seed.BuildAccounts(AccountCount, func(uint32) uint64 { return OpeningBalance })
	genesis, err := chain.NewGenesis(chain.DefaultParameters(), n.accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	if err != nil {
		panic(err)
	}
	n.Genesis, n.state = genesis, execution.NewState(genesis, n.accounts)
	n.signer, n.verifier = keys.NewSigner(n.seed, genesis.Hash), signature.NewVerifier(genesis.Hash, n.accounts)
	for index := range nodeCount {
		n.Nodes = append(n.Nodes, startNode(n, fmt.Sprintf("n%d", index)))
	}
	return n
}

// Close stops every node and goroutine of the Network.
func (n *Network) Close() {
	close(n.done)
	for _, node := range n.Nodes {
		node.Stop()
	}
	n.workers.Wait()
}

// ListEndpoints returns the endpoint of every node.
func (n *Network) ListEndpoints() []client.Endpoint {
	var endpoints []client.Endpoint
	for _, node := range n.Nodes {
		endpoints = append(endpoints, client.Endpoint{Name: node.Name, URL: node.URL})
	}
	return endpoints
}

// GetKey returns the private key of an account.
func (n *Network) GetKey(account uint32) ed25519.PrivateKey {
	seed := n.seed.DeriveAccountSeed(account)
	return ed25519.NewKeyFromSeed(seed[:])
}

// Sign returns a signed transfer.
func (n *Network) Sign(from, to uint32, amount, nonce uint64) client.Transfer {
	transfer := n.signer.Sign(chain.Payment{From: from, To: to, Amount: amount, Nonce: nonce})
	return client.Transfer{Payment: client.Payment(transfer.Payment), Signature: transfer.Signature}
}

// Prune drops the blocks and the nonce uses up to height.
func (n *Network) Prune(height uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.prunedHeight = height
}

// AcceptBlocksEvery calls AcceptBlock at every interval until Close.
func (n *Network) AcceptBlocksEvery(interval time.Duration) {
	n.workers.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				n.AcceptBlock()
			case <-n.done:
				return
			}
		}
	})
}

// SetRuleTable replaces the ledger's rules.
func (n *Network) SetRuleTable(table ledger.RuleTable) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.state.SetRuleTable(table)
}

// AcceptBlock executes one block with the pools of all serving nodes, and publishes its results.
func (n *Network) AcceptBlock() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var transfers []chain.Transfer
	for _, node := range n.Nodes {
		if client.IsServing(node.health) && !node.isFrozen && !node.isCutOff {
			transfers = append(transfers, node.pool...)
		}
	}
	n.commitBlock(chain.Header{Proposer: 1}, nil, transfers)
}

// StartFork returns a Network of one node whose chain has n's blocks up to keptHeight, and then another block in epoch.
func (n *Network) StartFork(t testing.TB, keptHeight uint64, epoch uint32) *Network {
	fork := StartForTest(t, 1)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	fork.mutex.Lock()
	defer fork.mutex.Unlock()
	for _, kept := range n.blocks[:keptHeight] {
		fork.commitBlock(kept.Header, kept.Changes, kept.Transfers)
	}
	var changes []chain.RosterChange
	if epoch != fork.state.Epoch {
		changes = []chain.RosterChange{{Kind: chain.Survive, Validator: n.Genesis.Validators[0]}}
	}
	fork.commitBlock(chain.Header{Proposer: 1, Epoch: epoch, TimeMs: 1}, changes, nil)
	return fork
}

// AcceptUnchecked accepts a block with a transfer between two indexes that no node has checked, as if release 4 had admitted it.
func (n *Network) AcceptUnchecked(payment client.Payment) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	unsigned := chain.Payment{From: payment.From, To: payment.To, Amount: payment.Amount, Nonce: payment.Nonce, Reference: payment.Reference}
	n.commitBlock(chain.Header{Proposer: 1}, nil, []chain.Transfer{{Payment: unsigned}})
}

func (n *Network) isKeyReplaced(transfer *chain.Transfer) bool {
	return n.state.GetKeys(nil).CheckTransfer(transfer, n.state.Height+1) == keytable.Replaced
}

func (n *Network) commitBlock(header chain.Header, changes []chain.RosterChange, transfers []chain.Transfer) {
	block, result := n.state.Build(nil, header, changes, transfers)
	n.state.Commit(result)
	n.blocks = append(n.blocks, result.ExecutedBlock)
	for i, transfer := range block.Transfers {
		n.uses[transfer.NonceKey()] = result.GetNonceUse(i)
	}
	for _, node := range n.Nodes {
		node.publishState()
		var decisions []api.Decision
		node.pool = slices.DeleteFunc(node.pool, func(transfer chain.Transfer) bool {
			use, isDecided := n.uses[transfer.NonceKey()]
			if isDecided {
				decisions = append(decisions, api.Decision{Payment: transfer.Payment, Use: use})
				delete(node.ages, transfer.Payment)
			} else if isDecided = n.isKeyReplaced(&transfer); isDecided {
				number, _ := n.state.GetKeys(nil).FindKey(transfer.From, transfer.SenderKey, 0)
				node.Server.PublishKeyRefusal(transfer.Payment, number)
				delete(node.ages, transfer.Payment)
			}
			return isDecided
		})
		node.Server.PublishDecisions(decisions)
	}
}
