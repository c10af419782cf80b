package replay

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/payments/signature"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/process"
)

const fakeBlockInterval = 20 * time.Millisecond

// fakeNetwork is real API servers over one real ledger, without consensus. Each block holds the
// submitted transfers in a random order.
type fakeNetwork struct {
	tb             testing.TB
	directory      string
	genesis        *chain.Genesis
	accounts       chain.Accounts
	seed           keys.Seed
	keys           *keytable.Table
	clientAccounts accountset.Set
	hosts          []inventory.HostRecord
	agents         map[string]*fakeAgent

	mutex  sync.Mutex
	nodes  []*fakeNode
	ledger *ledger.Ledger
	height uint64
	epoch  uint32
	pool   []chain.Transfer
	// blocks is indexed by height.
	blocks map[uint64]chain.ExecutedBlock
	uses   map[chain.NonceKey]chain.NonceUse
	// isStalled stops blocks, and acceptsRivals plants a bug that accepts every transfer.
	isStalled, acceptsRivals bool
	// reportedHealth, unless empty, is the health in every node's status.
	reportedHealth string
	bottleneck     string
	headID         chain.Hash
	format         chain.FormatVersion
	// prunedHeight is the greatest height whose nonce uses are pruned.
	prunedHeight uint64
	// lookupHeightError plants a bug: it is added to the height of each look-up.
	lookupHeightError uint64
	// pay, unless it is nil, replaces the ledger's rule. Blocks state ruleVersion, or else version 1.
	pay         func(*ledger.Overlay, chain.Payment) chain.Outcome
	ruleVersion chain.RuleVersion
}

type fakeNode struct {
	*fakeNetwork
	record    inventory.Node
	server    *api.Server
	stop      context.CancelFunc
	hasExited atomic.Bool
}

func startFakeNetwork(tb testing.TB, nodeCount, accountCount int, balance uint64) *fakeNetwork {
	n := &fakeNetwork{tb: tb, directory: tb.TempDir(), height: 1, blocks: map[uint64]chain.ExecutedBlock{}, uses: map[chain.NonceKey]chain.NonceUse{}, agents: map[string]*fakeAgent{}}
	n.accounts = n.seed.BuildAccounts(accountCount, func(uint32) uint64 { return balance })
	var err error
	n.genesis, err = chain.NewGenesis(chain.DefaultParameters(), n.accounts, []chain.Validator{{ID: 1, Name: "n0", Site: "site0"}})
	require.NoError(tb, err)
	n.ledger, n.keys, n.format = ledger.New(n.accounts), keytable.New(n.genesis), chain.CurrentFormat
	n.blocks[1] = chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules1, Height: 1}, nil, nil)}
	n.headID = n.blocks[1].ID
	for range nodeCount {
		n.addNode()
	}
	n.runUntilCleanup(func(ctx context.Context) {
		random := rand.New(rand.NewPCG(1, 2))
		for clock.Sleep(ctx, fakeBlockInterval) {
			n.executeBlock(random)
		}
	})
	return n
}

func (n *fakeNetwork) runUntilCleanup(work func(context.Context)) context.CancelFunc {
	ctx, cancel := context.WithCancel(n.tb.Context())
	var worker sync.WaitGroup
	worker.Go(func() { work(ctx) })
	n.tb.Cleanup(worker.Wait)
	return cancel
}

func (n *fakeNetwork) addNode() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.tb, err)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	node := &fakeNode{fakeNetwork: n, record: inventory.Node{
		Name: fmt.Sprint("n", len(n.nodes)), Site: fmt.Sprint("site", len(n.nodes)%2), APIURL: "http://" + listener.Addr().String(), State: inventory.Active,
	}}
	node.server = api.NewServer(api.Config{
		Name: node.record.Name, Genesis: n.genesis, Accounts: n.accounts, Verifier: signature.NewVerifier(n.genesis.Hash, n.accounts), Backend: node,
	})
	node.server.PublishState(api.State{AcceptedHeight: n.height, BlockID: n.headID, Epoch: n.epoch, Health: client.HealthServing, ServesReads: true, IsConfirmed: true})
	node.stop = n.runUntilCleanup(func(ctx context.Context) {
		_ = node.server.Serve(ctx, listener)
		node.hasExited.Store(true)
	})
	n.nodes = append(n.nodes, node)
}

func (n *fakeNetwork) setStalled(isStalled bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isStalled = isStalled
}

func (n *fakeNetwork) executeBlock(random *rand.Rand) {
	n.mutex.Lock()
	if n.isStalled {
		n.mutex.Unlock()
		return
	}
	block, nodes := n.pool, n.nodes
	n.pool = nil
	n.height++
	random.Shuffle(len(block), func(i, j int) { block[i], block[j] = block[j], block[i] })
	rules := ledger.DefaultRuleTable()[chain.Rules2]
	if n.pay != nil {
		rules.Pay = n.pay
	}
	overlay := n.ledger.NewOverlay(nil, rules, len(block))
	outcomes := overlay.ApplyAll(block)
	overlay.Seal()
	n.ledger.Commit(overlay)
	n.blocks[n.height] = chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Format: n.format, Rules: cmp.Or(n.ruleVersion, chain.Rules1), Height: n.height, Epoch: n.epoch}, nil, block), Outcomes: outcomes}
	n.headID = n.blocks[n.height].ID
	uses := make([]chain.NonceUse, len(block))
	for index, transfer := range block {
		if outcomes[index].UsesNonce() {
			n.uses[transfer.NonceKey()] = chain.NonceUse{Payment: transfer.Payment, Height: n.height, Outcome: outcomes[index]}
		}
		if uses[index] = n.uses[transfer.NonceKey()]; n.acceptsRivals {
			uses[index] = chain.NonceUse{Payment: transfer.Payment, Height: n.height, Outcome: chain.Accepted}
		}
	}
	state := api.State{AcceptedHeight: n.height, BlockID: n.headID, Epoch: n.epoch, Health: client.HealthServing, ServesReads: true, IsConfirmed: true}
	n.mutex.Unlock()
	for _, node := range nodes {
		node.server.PublishState(state)
		for index, transfer := range block {
			node.server.PublishDecisions([]api.Decision{{Payment: transfer.Payment, Use: uses[index]}})
		}
	}
}

// waitUntilUsed blocks until count nonces are used, or the test ends.
func (n *fakeNetwork) waitUntilUsed(count int) {
	n.waitUntil(func() bool { return len(n.uses) >= count })
}

func (n *fakeNetwork) waitUntil(condition func() bool) {
	for isMet := false; !isMet && clock.Sleep(n.tb.Context(), time.Millisecond); {
		n.mutex.Lock()
		isMet = condition()
		n.mutex.Unlock()
	}
}

func (n *fakeNetwork) GetDirectory() string                       { return n.directory }
func (n *fakeNetwork) GetGenesis() (*chain.Genesis, error)        { return n.genesis, nil }
func (n *fakeNetwork) GetAnnouncedEpoch() (uint32, error)         { return 0, nil }
func (n *fakeNetwork) GetAccountSeed() (keys.Seed, error)         { return n.seed, nil }
func (n *fakeNetwork) ListHosts() ([]inventory.HostRecord, error) { return n.hosts, nil }

func (n *fakeNetwork) GetClientAccounts() (accountset.Set, error) { return n.clientAccounts, nil }

func (n *fakeNetwork) ListRunningNodes(context.Context) ([]inventory.Node, error) {
	return n.ListNodes()
}

// otherDirectory is a network as a second operator sees it.
type otherDirectory struct {
	*fakeNetwork
	path string
}

func (o otherDirectory) GetDirectory() string { return o.path }

func openLedger(tb testing.TB, network ledgerclient.Network) *ledgerclient.Client {
	opened, err := ledgerclient.New(network)
	require.NoError(tb, err)
	return opened
}

func (n *fakeNetwork) ConnectHost(address string) (host.Host, error) { return n.agents[address], nil }

// GetStatus reports a node as stopped if its API does not answer.
func (n *fakeNetwork) GetStatus(ctx context.Context, _ plan.Selector) (*observe.Report, error) {
	records, err := n.ListNodes()
	report := &observe.Report{HealthCounts: map[string]int{}}
	n.mutex.Lock()
	nodes := n.nodes
	n.mutex.Unlock()
	for index, record := range records {
		var status client.Status
		if !nodes[index].hasExited.Load() { // Another test may have taken the port.
			status, _ = client.New(record.APIURL).GetStatus(ctx)
		}
		report.HealthCounts[cmp.Or(status.Health, inventory.HealthStopped)]++
		report.Nodes = append(report.Nodes, inventory.NodeStatus{Node: record, Detail: &status})
	}
	return report, err
}

func (n *fakeNetwork) ListNodes() (records []inventory.Node, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, node := range n.nodes {
		records = append(records, node.record)
	}
	return records, nil
}

func (*fakeNode) CheckThrottle([]api.Submission) []error { return nil }

func (n *fakeNode) Submit(submissions []api.Submission) []error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	failures := make([]error, len(submissions))
	for index, submission := range submissions {
		if transfer := submission.Transfer; n.ledger.GetNonceState(transfer.NonceKey()) != ledger.NonceUnused {
			failures[index] = api.ErrNonceSettled
		} else {
			n.pool = append(n.pool, transfer)
		}
	}
	return failures
}

func (n *fakeNode) FindNonceUse(_ context.Context, key chain.NonceKey) (chain.NonceUse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if use, exists := n.uses[key]; exists && use.Height <= n.prunedHeight {
		return chain.NonceUse{}, api.ErrPruned
	} else if exists {
		use.Height += n.lookupHeightError
		return use, nil
	}
	return chain.NonceUse{}, api.ErrNonceUnused
}

func (n *fakeNode) ReadLedger(read func(api.Ledger, uint64)) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	read(api.NewLedger(&execution.State{Ledger: n.ledger, Keys: n.keys}), n.height)
	return nil
}

func (n *fakeNode) GetKeyTable() (*keytable.Table, error) { return n.keys, nil }

func (n *fakeNode) CountUndecidedKeys(uint32) int { return 0 }

func (n *fakeNode) GetStatus() client.Status {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return client.Status{
		Name: n.record.Name, GenesisHash: n.genesis.Hash.String(), Health: cmp.Or(n.reportedHealth, client.HealthServing), AcceptedHeight: n.height, Bottleneck: n.bottleneck, Epoch: new(n.epoch),
		ChainView: client.ChainView{Position: client.Position{Height: n.height, BlockID: n.headID.String(), Epoch: n.epoch}},
		Rules:     &client.RuleStatus{InForce: uint8(n.ruleVersion)},
	}
}

func (n *fakeNode) DescribePending(payments []chain.Payment) []api.PendingState {
	return make([]api.PendingState, len(payments))
}

func (n *fakeNode) RefreshState() {}

func (n *fakeNode) ListEndpoints() []client.Endpoint { return nil }

func (n *fakeNode) ListMembers() ([]client.Member, uint64, error) { return nil, 0, api.ErrUnavailable }

func (n *fakeNode) ChangeArchives(client.ArchiveChange) error { return api.ErrForbidden }

func (n *fakeNode) BeginDrain(string) error { return api.ErrForbidden }

func (*fakeNode) ExtendStatement(context.Context, *chain.Statement) error { return api.ErrUnavailable }

func (*fakeNode) StoresBlock(uint64) bool { return true }

func (n *fakeNode) ReadBlock(_ context.Context, height uint64) (chain.ExecutedBlock, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.blocks[height], nil
}

func (n *fakeNode) ReadHeader(context.Context, uint64) (chain.Header, chain.Hash, error) {
	return chain.Header{}, chain.Hash{}, api.ErrPruned
}

// fakeAgent runs the generator task behind its JSON encoding.
type fakeAgent struct {
	// isSilent applies only to the record of unfinished replays.
	isSilent atomic.Bool
	host.Host
	task, leaseTask host.AnyTask
	local           *host.Local
	// jobCallCount counts the calls that carried jobs.
	callCount, jobCallCount int
	// outcomeCounts has the number of outcomes in each response.
	outcomeCounts []int
	// outstandingCount is the number of unanswered transfers that the last response reported.
	outstandingCount atomic.Int64
	// injectFault may fail a call after the task has run, or replace the task as a restart does.
	injectFault func(*fakeAgent) error
}

func (n *fakeNetwork) addAgent(record inventory.HostRecord, injectFault func(*fakeAgent) error) {
	n.hosts = append(n.hosts, record)
	n.agents[record.Address] = &fakeAgent{task: NewGeneratorTask(), leaseTask: ledgerclient.NewLeaseTask(), injectFault: injectFault, local: host.NewLocal(host.Options{RootDirectory: n.tb.TempDir()})}
}

func (a *fakeAgent) RunTask(ctx context.Context, task host.AnyTask, request json.RawMessage) (json.RawMessage, error) {
	if task.GetName() == a.leaseTask.GetName() {
		return new(host.Local).RunTask(ctx, a.leaseTask, request)
	} else if isRecord := task.GetName() == ledgerclient.UnfinishedReplaysTask.Name; isRecord && a.isSilent.Load() {
		return nil, context.DeadlineExceeded
	} else if isRecord || task.GetName() == ledgerclient.CustomerAccountsTask.Name {
		return a.local.RunTask(ctx, task, request)
	}
	var received sessionRequest
	if err := json.Unmarshal(request, &received); err != nil {
		return nil, err
	}
	a.callCount, a.jobCallCount = a.callCount+1, a.jobCallCount+min(1, len(received.Jobs))
	response, err := new(host.Local).RunTask(ctx, a.task, request)
	if err == nil {
		var decoded sessionResponse
		err = json.Unmarshal(response, &decoded)
		a.outcomeCounts = append(a.outcomeCounts, len(decoded.Outcomes))
		a.outstandingCount.Store(int64(decoded.Stats.Outstanding))
	}
	if a.injectFault != nil {
		err = errors.Join(err, a.injectFault(a))
	}
	return response, err
}

// runLoad returns the summary and the results file of one run.
func (n *fakeNetwork) runLoad(ctx context.Context, options Options) (*Summary, []results.Row) {
	n.tb.Helper()
	options.ResultsPath = filepath.Join(n.tb.TempDir(), "results.csv")
	summary, err := Run(ctx, n, options)
	require.NoError(n.tb, err)
	var rows []results.Row
	require.NoError(n.tb, results.ScanFile(options.ResultsPath, func(row results.Row) error {
		rows = append(rows, row)
		return nil
	}))
	requireEqual(n.tb, "rows in the results file", uint64(len(rows)), summary.Submitted)
	return summary, rows
}

func writeTrace(tb testing.TB, contents string) string {
	path := filepath.Join(tb.TempDir(), "trace.csv")
	require.NoError(tb, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func countRows(rows []results.Row, matches func(results.Row) bool) int {
	return len(slices.DeleteFunc(slices.Clone(rows), func(row results.Row) bool { return !matches(row) }))
}

// fatalReporter is a testing.TB or a *rapid.T.
type fatalReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireEqual[T comparable](t fatalReporter, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: got %v, expected %v", name, actual, expected)
	}
}

func (n *fakeNode) CheckAncestry(_ context.Context, height uint64, blockID chain.Hash) (ancestry.Verdict, error) {
	if block, _ := n.ReadBlock(context.Background(), height); block.ID != blockID {
		return ancestry.Fork, nil
	}
	return ancestry.Ancestor, nil
}

func (*fakeNode) ListEpochStarts() ([]ancestry.EpochStart, error) { return nil, nil }

func (*fakeNode) HasRelease4Peer() bool { return false }

func (*fakeNode) MayHaveRelease4Peer() bool { return false }

func (*fakeNetwork) GetEnvironment() process.Environment {
	return process.Environment{}.ApplyDefaults()
}

func (*fakeNetwork) GetConnector() credential.Connector { return credential.Connector{} }
