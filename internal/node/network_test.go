package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/httpclient"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/transport"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/wal"
)

const (
	testAccountCount = 100
	openingBalance   = 1_000_000
	// loadAccount pays for the transfers that only make the chain grow.
	loadAccount = testAccountCount - 1
	testTimeout = 60 * time.Second
)

// testNetwork is a set of nodes in this process, on loopback sockets and temporary directories.
type testNetwork struct {
	owner     *credential.Credential
	t         *testing.T
	directory string
	genesis   *chain.Genesis
	accounts  chain.Accounts
	signer    *keys.Signer
	nodes     []*testNode
	loadNonce atomic.Uint64
}

type testNode struct {
	network         *testNetwork
	config          nodeconfig.Config
	files           vfs.FileSystem
	logSegmentBytes int64
	// transport and bootClock are set only in virtual time.
	transport transport.Host
	bootClock clock.BootClock
	// retentionBytes, unless 0, replaces that of config, and may be below its minimum.
	retentionBytes int64

	node *Node
	api  *client.Client
	// cancel is nil while the node is stopped. exited receives the result of Run.
	cancel context.CancelFunc
	exited chan error
	// defaultBootstrapAddresses apply if no other testNode runs.
	defaultBootstrapAddresses []string
	ruleTable                 ledger.RuleTable
	isAutomaticStart          bool
}

// newTestNetwork creates a genesis with a snapshot every 12 blocks, and starts no node.
func newTestNetwork(t *testing.T, validatorCount int) *testNetwork {
	return newTestNetworkWithInterval(t, validatorCount, 12)
}

func newTestNetworkWithInterval(t *testing.T, validatorCount int, snapshotInterval uint64) *testNetwork {
	t.Parallel()
	return createTestNetwork(t, validatorCount, snapshotInterval)
}

func createTestNetwork(t *testing.T, validatorCount int, snapshotInterval uint64, changes ...func(*chain.Parameters)) *testNetwork {
	network := &testNetwork{t: t, directory: t.TempDir()}
	network.owner = credential.NewOwner()
	require.NoError(t, network.owner.IssueHost(credential.SharedHostName).Write(vfs.OS{}, filepath.Join(network.directory, "credential.pem")))

	seed := keys.Seed{1}
	accounts := seed.BuildAccounts(testAccountCount, func(uint32) uint64 { return openingBalance })
	var validators []chain.Validator
	for index := range validatorCount {
		validators = append(validators, chain.Validator{ID: wal.NewValidatorID(), Name: fmt.Sprintf("n%d", index), Site: "site0"})
	}
	parameters := chain.DefaultParameters()
	parameters.Depth, parameters.SnapshotInterval = 4, snapshotInterval
	for _, change := range changes {
		change(&parameters)
	}
	var err error
	network.genesis, err = chain.NewGenesis(parameters, accounts, validators)
	require.NoError(t, err)
	network.accounts, network.signer = accounts, keys.NewSigner(seed, network.genesis.Hash)
	require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(network.directory, "genesis", chain.GenesisFileName), network.genesis.Bytes()))
	require.NoError(t, statefile.Write(vfs.OS{}, filepath.Join(network.directory, "genesis", chain.AccountsFileName), accounts))
	for _, validator := range validators {
		network.createNode().formatDisk(vfs.OS{}, validator.ID)
	}
	t.Cleanup(func() { network.stopNodes(network.nodes...) })
	return network
}

// startTestNetwork returns a network whose genesis validators all serve.
func startTestNetwork(t *testing.T, validatorCount int) *testNetwork {
	network := newTestNetwork(t, validatorCount)
	network.startNodes(network.nodes...)
	return network
}

// createNode configures the next node, with an empty data directory.
func (network *testNetwork) createNode() *testNode {
	name := fmt.Sprintf("n%d", len(network.nodes))
	created := &testNode{network: network, config: nodeconfig.Config{
		Name: name, Site: "site0", GenesisHash: network.genesis.Hash,
		DataDirectory: filepath.Join(network.directory, name, "data"), ControlFile: filepath.Join(network.directory, name, "control.json"),
		GenesisDirectory: filepath.Join(network.directory, "genesis"), CredentialFile: filepath.Join(network.directory, "credential.pem"),
		PeerAddress: "127.0.0.1:0", APIAddress: "127.0.0.1:0", Machine: "validator " + name, Verify: chain.VerifyBudgeted,
	}}
	network.nodes = append(network.nodes, created)
	return created
}

// formatDisk labels the node's data directory on files, and stores a genesis key there.
func (n *testNode) formatDisk(files vfs.FileSystem, id chain.ValidatorID) {
	require.NoError(n.network.t, label.Format(files, n.config.DataDirectory, label.New(n.config.GenesisHash, n.config.Name)))
	require.NoError(n.network.t, store.Use(n.config.DataDirectory, store.Options{Files: files, InitialID: id}, func(*store.Store) error { return nil }))
}

// startNodes starts the nodes and waits until each of them votes and serves.
func (network *testNetwork) startNodes(nodes ...*testNode) {
	network.t.Helper()
	for _, node := range nodes {
		node.start()
	}
	for _, node := range nodes {
		node.waitForStatus("it votes, serves and reports since when", func(status client.Status) bool {
			return status.Health == client.HealthServing && status.Voting && status.FirstServedAtUnixMs >= status.StartedAtUnixMs
		})
	}
}

func (network *testNetwork) stopNodes(nodes ...*testNode) {
	for _, node := range nodes {
		if node.cancel != nil {
			node.cancel()
		}
	}
	for _, node := range nodes {
		if node.cancel == nil {
			continue
		}
		if err := node.waitForExit(); err != nil {
			network.t.Errorf("%s failed: %v", node.config.Name, err)
		}
	}
}

// launch calls Run in the background. The node is given the address of one running node.
func (n *testNode) launch() {
	t := n.network.t
	n.config.BootstrapAddresses = n.defaultBootstrapAddresses
	for _, other := range n.network.nodes {
		if other.cancel != nil && other.node.currentSession.Load() != nil {
			n.config.BootstrapAddresses = []string{other.getPeerAddress()}
		}
	}
	environment := Environment{Files: n.files, Transport: n.transport, BootClock: n.bootClock, IsAutomaticStart: n.isAutomaticStart, RuleTable: n.ruleTable}
	node, err := New(n.config, environment, slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", n.config.Name))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	n.node, n.cancel, n.exited = node, cancel, make(chan error, 1)
	node.logSegmentBytes, node.config.RetentionBytes = n.logSegmentBytes, cmp.Or(n.retentionBytes, n.config.RetentionBytes)
	go func() { n.exited <- node.Run(ctx) }()
}

// start launches the node and waits for its ports.
func (n *testNode) start() {
	n.network.t.Helper()
	n.launch()
	n.waitForStatus("it has joined the peer network", func(status client.Status) bool { return status.ValidatorID != "" })
	n.api = client.New(n.node.apiURL)
	if n.transport != nil {
		n.api = n.api.WithHTTPClient(httpclient.NewWithDialer(&http.Transport{DisableKeepAlives: true}, n.transport))
	}
}

func (n *testNode) getPeerAddress() string {
	return n.node.currentSession.Load().network.GetSelf().Address
}

func (n *testNode) waitForExit() error {
	n.network.t.Helper()
	defer func() { n.cancel(); n.cancel = nil }()
	select {
	case err := <-n.exited:
		return err
	case <-time.After(testTimeout):
		return fmt.Errorf("still running after %s: %+v", testTimeout, n.node.GetStatus())
	}
}

func (n *testNode) waitForStatus(description string, holds func(client.Status) bool) client.Status {
	t := n.network.t
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(10 * time.Millisecond) {
		status := n.node.GetStatus()
		if holds(status) {
			return status
		}
		if len(n.exited) > 0 {
			t.Fatalf("%s exited with %v before %s", n.config.Name, n.waitForExit(), description)
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s: timeout before %s: %+v", n.config.Name, description, status)
		}
	}
}

func (n *testNode) waitForHeight(height uint64) client.Status {
	n.network.t.Helper()
	return n.waitForStatus(fmt.Sprintf("height %d", height), func(status client.Status) bool { return status.AcceptedHeight >= height })
}

func (n *testNode) setControl(control nodeconfig.Control) {
	require.NoError(n.network.t, statefile.WriteJSON(vfs.OS{}, n.config.ControlFile, control))
	require.NoError(n.network.t, n.node.ReloadControl())
}

func (network *testNetwork) signPayment(payment chain.Payment) client.Transfer {
	return client.Transfer{Payment: client.Payment(payment), Signature: network.signer.Sign(payment).Signature}
}

// submit returns the first answer for payment that is not "pending" or "unavailable".
func (n *testNode) submit(payment chain.Payment) client.Result {
	t := n.network.t
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for ; ; time.Sleep(10 * time.Millisecond) {
		result, err := n.api.Submit(ctx, n.network.signPayment(payment), 2*time.Second)
		if err != nil && !client.HasCode(err, client.CodeUnavailable) {
			t.Fatalf("submit %+v to %s: %v; status %+v", payment, n.config.Name, err, n.node.GetStatus())
		}
		if err == nil && result.Status != client.StatusPending {
			return result
		}
	}
}

// expectResult submits payment, and checks its status and, unless it is 0, its height.
func (n *testNode) expectResult(payment chain.Payment, status string, height uint64) client.Result {
	n.network.t.Helper()
	result := n.submit(payment)
	if result.Status != status || height != 0 && result.Height != height {
		n.network.t.Fatalf("%s answered %+v for %+v, expected %s at height %d", n.config.Name, result, payment, status, height)
	}
	return result
}

// startLoad keeps submitting transfers to n, so that blocks come at full speed, until the test ends
// or the returned function is called.
func (n *testNode) startLoad() (stopLoad func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	api := n.api
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(25 * time.Millisecond) {
			payment := chain.Payment{From: loadAccount, To: loadAccount - 1, Amount: 1, Nonce: n.network.loadNonce.Add(1)}
			_, _ = api.Submit(ctx, n.network.signPayment(payment), 0) // A refused one leaves only a nonce gap.
		}
	})
	stopLoad = func() { cancel(); group.Wait() }
	n.network.t.Cleanup(stopLoad)
	return stopLoad
}

// expectSameChain checks that other has n's newest block. Its ID covers every earlier digest.
func (n *testNode) expectSameChain(other *testNode) {
	t := n.network.t
	t.Helper()
	status := n.waitForHeight(other.node.GetStatus().AcceptedHeight + 1)
	other.waitForHeight(status.AcceptedHeight)
	_, id, err := other.node.ReadHeader(t.Context(), status.AcceptedHeight)
	if err != nil || id.String() != status.AcceptedBlockID {
		t.Fatalf("at height %d, %s has block %s and %s has %s (%v)", status.AcceptedHeight, n.config.Name, status.AcceptedBlockID, other.config.Name, id, err)
	}
}
