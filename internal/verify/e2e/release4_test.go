package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/platform/knownissue"
)

// Release 4 has this build's peer protocol and formats, so these tests let it write its data itself.

// release4Network is a network whose nodes have all run release 4.
type release4Network struct {
	*testNetwork
	programPath string
}

func newRelease4Network(t *testing.T) release4Network {
	t.Parallel()
	programPath := buildStoredRelease(t, 4)
	return release4Network{newNetwork(t), programPath}
}

func (n release4Network) runRelease4(format string, values ...any) *command {
	n.t.Helper()
	return n.runWithProgram(n.programPath, fmt.Sprintf(format, values...))
}

// useClientCredential lets the test call an API with TLS, with the files that release 4 issues.
func (n release4Network) useClientCredential() {
	directory := filepath.Join(n.t.TempDir(), "shop")
	n.runRelease4("credential issue --role client --name shop --output %s", directory)
	token, tokenErr := os.ReadFile(filepath.Join(directory, access.TokenFileName))
	caPEM, caErr := os.ReadFile(filepath.Join(directory, access.CAFileName))
	httpClient, err := client.NewHTTPClient(string(token), caPEM)
	require.NoError(n.t, errors.Join(tokenErr, caErr, err))
	n.httpClient = httpClient
}

// listAccountTransactions returns two openings with one key, and a payment to the index of the first account. They use nonces of account 0 from firstNonce on.
func (n release4Network) listAccountTransactions(firstNonce uint64) []client.Transfer {
	owner := n.openWallet()
	key, index := client.GetPublicKey(owner.keys[1]), uint32(accountCount)
	return []client.Transfer{
		owner.Sign(owner.keys[0], client.NewOpening(0, key, 5, firstNonce)), owner.Sign(owner.keys[0], client.NewOpening(0, key, 6, firstNonce+1)),
		owner.signTransfer(0, index, 7, firstNonce+2),
	}
}

// expectAccepted submits transfers one after another, and returns their heights.
func (n *testNetwork) expectAccepted(name string, transfers []client.Transfer) (heights []uint64) {
	n.t.Helper()
	for _, transfer := range transfers {
		result := n.submitUntilFinal(name, transfer)[0]
		require.Equal(n.t, client.StatusAccepted, result.Status, "%+v", result)
		heights = append(heights, result.Height)
	}
	return heights
}

func (n *testNetwork) getBalance(index uint32) uint64 {
	n.t.Helper()
	return decodeOutput[client.Account](n.runCommand("balance %d", index)).Balance
}

func TestEverythingThatRelease4StoredOpensWhole(t *testing.T) {
	const rowCount, sender, receiver = 400, 2, 3
	n := newRelease4Network(t)
	root := filepath.Dir(n.directory)
	storeDirectory, backupDirectory := filepath.Join(root, "store"), filepath.Join(root, "backup")
	tracePath, manifestPath := filepath.Join(root, "trace.csv"), filepath.Join(root, "trace.manifest")
	n.runRelease4("generate --nodes 4 --client-accounts 0-1 --history-store file://%s --durable-store %s", storeDirectory, prunedChainFlags)
	n.runRelease4("up --api-tls")
	n.useClientCredential()
	tieredHeight := n.waitForTieredHistory("n0").AcceptedHeight
	statement, transactions := n.scanStatement("n0", 7, tieredHeight), n.listAccountTransactions(0)
	heights := n.expectAccepted("n1", transactions)
	n.runRelease4("backup %s", backupDirectory)

	initialBalance := n.getBalance(receiver)
	require.NoError(t, os.WriteFile(tracePath, []byte("from,to,amount\n"+strings.Repeat(fmt.Sprintf("%d,%d,1\n", sender, receiver), rowCount)), 0o600))
	replay := startProgram(n.ctx, t, n.programPath, "replay", tracePath, "--rate", "2", "--manifest", manifestPath, "--dir", n.directory)
	n.waitUntil(func() error {
		if n.getBalance(receiver) < initialBalance+3 {
			return errors.New("the replay has not paid three rows")
		}
		return nil
	})
	n.runRelease4("fault kill --all")
	replay.sendSignal(syscall.SIGKILL).waitForExit()

	n.runCommand("release add next %s", binaryPath)
	n.runCommand("up --to-release next")
	n.waitForStatus(storedNodeNames, "vote and verify shared", func(status client.Status) bool {
		return status.Voting && status.Release == "next" && status.Verify == "shared"
	})
	n.runCommand("replay --resume %s --rate 500 --drain-timeout 2m --results %s", manifestPath, n.getResultsPath())
	require.Equal(t, initialBalance+rowCount, n.getBalance(receiver))
	require.Equal(t, heights, n.expectAccepted("n2", transactions))
	n.waitForTieredHistory("n0")
	require.Equal(t, statement, n.scanStatement("n3", 7, tieredHeight))
	n.expectStoredNetworkWhole(n.readResults()[1:])
	checkAudit(n.startCommand("audit --replay-all --results %s", n.getResultsPath()), "P1 P2")

	restored := newNetwork(t)
	restored.runCommand("restore %s --nodes 1", backupDirectory)
	restored.httpClient, _ = restored.issueClient("reader")
	name := restored.listNodes()[0].Name
	require.Equal(t, statement, restored.scanStatement(name, 7, tieredHeight))
	require.Equal(t, heights, restored.expectAccepted(name, transactions))
	n.runCommand("backup %s", backupDirectory)
}

func TestRelease4AgreesWithThisBuildDuringAnUpgradeAndARollback(t *testing.T) {
	n := newRelease4Network(t)
	n.runRelease4("release add previous %s", n.programPath)
	n.runRelease4("up --nodes 4 --accounts %d --client-accounts 0-1 --release previous %s", accountCount, shortSchedule)
	load, validatorIDs := n.startLoad(), n.listValidatorIDs()
	n.runCommand("release add next %s", binaryPath)
	// Neither half is a quorum, so each block needs both releases.
	n.runCommand("restart n0 n1 --to-release next")
	n.expectAccepted("n0", n.listAccountTransactions(0))
	n.expectAccepted("n3", n.listAccountTransactions(3))
	for _, releaseName := range []string{"next", "previous"} {
		n.runCommand("restart --all --to-release %s", releaseName)
		n.waitForRelease(releaseName)
	}
	load.finishLoad()
	n.auditResults()
	require.Equal(t, validatorIDs, n.listValidatorIDs())
}

// Release 4 pays a part of a trace to an account that needs its key after the upgrade.
func TestRelease4ReplayResumesWithAddedReceiverKeys(t *testing.T) {
	const index, rowCount = 10, 6
	original, backupPath := newRelease4Network(t), filepath.Join(t.TempDir(), "backup")
	n := release4Network{newNetwork(t), original.programPath}
	original.runRelease4("up --nodes 1 --accounts %d %s", index, shortSchedule)
	original.runRelease4("backup %s", backupPath)
	n.runRelease4("restore %s --nodes 1", backupPath)
	_, key := n.generateKeyFile("customer.key")
	n.runRelease4("account open --from 0 --public-key %s", key)
	tracePath, manifestPath := filepath.Join(t.TempDir(), "trace.csv"), filepath.Join(t.TempDir(), "trace.manifest")
	writeTrace := func(amount int, column, value string) {
		contents := "time_ms,from,to,amount" + column + "\n"
		for row := range rowCount {
			contents += fmt.Sprintf("%d,1,%d,%d%s\n", 2*row/rowCount*1000, index, amount, value)
		}
		require.NoError(t, os.WriteFile(tracePath, []byte(contents), 0o600))
	}
	writeTrace(1, "", "")
	n.runRelease4("replay %s --manifest %s --duration 500ms", tracePath, manifestPath)

	// The node of release 4 would admit these, whoever has the index.
	n.startCommand("transfer --from 2 --to %d --amount 1", index).expectExit(1, "--to-key")
	n.startCommand("transfer --from 2 --to %d --amount 1 --nonce 0", index).expectExit(1, "--to-key")
	n.startCommand("replay --resume %s --duration 1h", manifestPath).expectExit(1, "nothing was sent", "to_key")
	require.EqualValues(t, rowCount/2, n.getBalance(index))

	n.runCommand("release add next %s", binaryPath)
	n.runCommand("up --to-release next")
	writeTrace(2, ",to_key", ","+key)
	n.startCommand("replay --resume %s", manifestPath).expectExit(1, "SHA-256")
	writeTrace(1, ",to_key", ","+key)
	n.runCommand("replay --resume %s --duration 2s --results %s", manifestPath, n.getResultsPath())
	n.runCommand("replay --resume %s", manifestPath)
	n.runCommand("reconcile --results %s", n.getResultsPath())
	require.EqualValues(t, rowCount, n.getBalance(index))
}

func TestRelease4IsRefusedAfterATransferWithAReceiverKey(t *testing.T) {
	const index, refusal = 10, "cannot read this chain"
	n := newRelease4Network(t)
	n.runCommand("up --nodes 1 --accounts %d %s", index, shortSchedule)
	n.runCommand("release add previous %s", n.programPath)
	n.runRelease4("release add next %s", binaryPath)
	_, key := n.generateKeyFile("customer.key")
	n.runCommand("account open --from 0 --public-key %s", key)
	n.runCommand("transfer --from 1 --to %d --to-key %s --amount 7", index, key)
	n.startCommand("restart --all --to-release previous").expectExit(1, refusal)
	require.EqualValues(t, 7, n.getBalance(index))
	n.runCommand("down")
	n.startCommand("up --to-release previous").expectExit(1, refusal)
	n.runCommand("up --to-release next")
	require.EqualValues(t, 7, n.getBalance(index))

	// A restored network gets the block only as history.
	restored, backupPath := newNetwork(t), filepath.Join(t.TempDir(), "backup")
	n.runCommand("backup %s", backupPath)
	restored.runCommand("restore %s --nodes 1", backupPath)
	restored.runCommand("release add previous %s", n.programPath)
	restored.startCommand("restart --all --to-release previous").expectExit(1, refusal)
}

func TestAgentOfRelease4ReportsNoReceiverKey(t *testing.T) {
	const index = 10
	n := newRelease4Network(t)
	hostsPath, agents := n.startAgentsOf(n.programPath, "east")
	startProgram(n.ctx, t, n.programPath, "release", "add", "next", binaryPath, "--dir", agents[0].directory).expectExit(0)
	n.runCommand("up --hosts %s --nodes 1 --accounts %d --release next %s", hostsPath, index, shortSchedule)
	_, key := n.generateKeyFile("customer.key")
	n.runCommand("account open --from 0 --public-key %s", key)
	n.runCommand("transfer --from 1 --to %d --to-key %s --amount 7", index, key)
	var violation error
	rollback := n.startCommand("restart --all --to-release default --force") // It overrides no such refusal, and waits for no vote.
	if rollback.waitForExit(); !strings.Contains(rollback.formatOutput(), "cannot read this chain") {
		violation = fmt.Errorf("the rollback was not refused: %s", rollback.formatOutput())
	}
	knownissue.ExpectFailure(t, "rollback-misses-unreported-receiver-key", violation)
}

func TestResumeKeepsTheTraceWithAddedReceiverKeys(t *testing.T) {
	const index = 10
	t.Parallel()
	n, directory := newNetwork(t), t.TempDir()
	n.runCommand("up --nodes 1 --accounts %d %s", index, shortSchedule)
	_, key := n.generateKeyFile("customer.key")
	n.runCommand("account open --from 0 --public-key %s", key)
	barePath, keyedPath, manifestPath := filepath.Join(directory, "bare.csv"), filepath.Join(directory, "keyed.csv"), filepath.Join(directory, "trace.manifest")
	require.NoError(t, os.WriteFile(barePath, fmt.Appendf(nil, "time_ms,from,to,amount\n0,1,%d,1\n1000,1,%[1]d,2\n", index), 0o600))
	require.NoError(t, os.WriteFile(keyedPath, fmt.Appendf(nil, "time_ms,from,to,amount,to_key\n0,1,%d,1,%s\n1000,1,%[1]d,2,%[2]s\n", index, key), 0o600))
	n.runCommand("replay %s --manifest %s --duration 500ms", barePath, manifestPath)
	earlierManifest, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	n.runCommand("replay %s --resume %s --duration 2s", keyedPath, manifestPath)
	require.NoError(t, os.WriteFile(manifestPath+".earlier", earlierManifest, 0o600))
	n.runCommand("replay --resume %s.earlier --duration 2s --results %s", manifestPath, n.getResultsPath())
	n.runCommand("reconcile --results %s", n.getResultsPath())
	n.runCommand("replay --resume %s --results %s", manifestPath, n.getResultsPath())
	n.runCommand("reconcile --results %s", n.getResultsPath())
	n.startCommand("replay %s --resume %s", barePath, manifestPath).expectExit(1, "SHA-256")
	require.EqualValues(t, 3, n.getBalance(index))
}

func TestRenumberedResumeFindsARowThatWasPaidWithItsNonceAndKey(t *testing.T) {
	const index = 10
	t.Parallel()
	n, directory, location := newNetwork(t), t.TempDir(), t.TempDir()
	n.runCommand("up --nodes 1 --accounts %d %s", index, shortSchedule)
	_, key := n.generateKeyFile("customer.key")
	n.runCommand("account open --from 0 --public-key %s", key)
	barePath, keyedPath, manifestPath := filepath.Join(directory, "bare.csv"), filepath.Join(directory, "keyed.csv"), filepath.Join(directory, "trace.manifest")
	require.NoError(t, os.WriteFile(barePath, fmt.Appendf(nil, "from,to,amount,nonce\n1,%d,3,7\n", index), 0o600))
	require.NoError(t, os.WriteFile(keyedPath, fmt.Appendf(nil, "from,to,amount,nonce,to_key\n1,%d,3,7,%s\n", index, key), 0o600))
	n.runCommand("backup %s", location)
	n.runCommand("replay %s --manifest %s", barePath, manifestPath)
	n.runCommand("down --delete")
	n.runCommand("restore %s --nodes 1", location)
	n.runCommand("replay %s --keep-nonces", keyedPath)
	n.startCommand("replay --resume %s", manifestPath).expectExit(1, "executed with its own nonce")
	require.EqualValues(t, 3, n.getBalance(index))
}

func TestPaymentIsRepeatedWithOrWithoutItsReceiverKey(t *testing.T) {
	const index = 10
	t.Parallel()
	n, directory := newNetwork(t), t.TempDir()
	n.runCommand("up --nodes 1 --accounts %d %s", index, shortSchedule)
	_, key := n.generateKeyFile("customer.key")
	_, otherKey := n.generateKeyFile("other.key")
	n.runCommand("account open --from 0 --public-key %s", key)
	barePath, keyedPath, manifestPath := filepath.Join(directory, "bare.csv"), filepath.Join(directory, "keyed.csv"), filepath.Join(directory, "trace.manifest")
	require.NoError(t, os.WriteFile(barePath, fmt.Appendf(nil, "time_ms,from,to,amount,nonce\n0,1,%d,1,0\n1000,1,%[1]d,2,1\n", index), 0o600))
	require.NoError(t, os.WriteFile(keyedPath, fmt.Appendf(nil, "time_ms,from,to,amount,nonce,to_key\n0,1,%d,1,0,%s\n1000,1,%[1]d,2,1,%[2]s\n", index, key), 0o600))
	n.runCommand("replay %s --keep-nonces --manifest %s --duration 500ms", barePath, manifestPath)
	n.runCommand("replay %s --keep-nonces", keyedPath)
	n.runCommand("replay %s --keep-nonces", barePath)
	n.runCommand("replay --resume %s --duration 2s --results %s", manifestPath, n.getResultsPath())
	n.runCommand("reconcile --results %s", n.getResultsPath())

	n.runCommand("transfer --from 1 --to %d --amount 1 --nonce 0 --to-key %s", index, key)
	n.runCommand("transfer --from 1 --to %d --amount 2 --nonce 1", index)
	require.NotZero(t, n.startCommand("transfer --from 1 --to %d --amount 1 --nonce 0 --to-key %s", index, otherKey).waitForExit())
	require.EqualValues(t, 3, n.getBalance(index))
}

func TestUpAndRecoverRefuseRelease4AfterATransferWithAReceiverKey(t *testing.T) {
	const index = 10
	n := newRelease4Network(t)
	n.runCommand("up --nodes 5 --accounts %d --eviction-timeout 3s %s", index, shortSchedule)
	_, key := n.generateKeyFile("customer.key")
	n.runCommand("account open --from 0 --public-key %s", key)
	n.runCommand("release add previous %s", n.programPath)
	n.runCommand("restart n4 --to-release previous")
	n.runCommand("fault kill n4")
	// The chain accepts this once it no longer counts n4 and its release.
	n.runCommand("transfer --from 1 --to %d --to-key %s --amount 7 --timeout 170s", index, key)
	n.startCommand("up").expectExit(1, "n4 needs --to-release")
	n.startCommand("recover --force --yes --release previous").expectExit(1, "cannot read this chain")
	n.runCommand("restart n4 --to-release default")
	require.EqualValues(t, 7, n.getBalance(index))
}

func TestEvictedNodeOfRelease4ReturnsAfterATransferWithAReceiverKey(t *testing.T) {
	const index = 10
	n := newRelease4Network(t)
	n.runCommand("up --nodes 5 --accounts %d --eviction-timeout 3s --depth 8", index) // No snapshot lets n4 skip the block.
	_, key := n.generateKeyFile("customer.key")
	n.runCommand("account open --from 0 --public-key %s", key)
	n.runCommand("release add previous %s", n.programPath)
	n.runCommand("restart n4 --to-release previous")
	n.runCommand("fault partition n4")
	n.runCommand("transfer --from 1 --to %d --to-key %s --amount 7 --timeout 170s", index, key)
	var height uint64 // One of these nodes has answered the transfer.
	for _, name := range []string{"n0", "n1", "n2", "n3"} {
		height = max(height, n.getStatus(name).AcceptedHeight)
	}
	n.runCommand("fault heal")
	n.waitForBlocks("n0", 8)
	var violation error
	if status := n.getStatus("n4"); status.AcceptedHeight < height {
		violation = fmt.Errorf("n4 is at height %d, expected at least %d", status.AcceptedHeight, height)
	}
	knownissue.ExpectFailure(t, "evicted-release-4-node-stays-behind", violation)
}

func TestNetworkOfRelease4KeepsVerifyAllAndRollsBackFromShared(t *testing.T) {
	n := newRelease4Network(t)
	expectMode := func(mode string) {
		n.waitForStatus("n0 n1 n2", "verify "+mode, func(status client.Status) bool { return status.Voting && status.Verify == mode })
	}
	n.runRelease4("up --nodes 3 --accounts 100 --verify all")
	n.runRelease4("down")
	n.runCommand("release add next %s", binaryPath)
	n.runCommand("up --to-release next")
	expectMode("all")
	n.runCommand("down")
	n.runCommand("up --verify shared")
	expectMode("shared")
	n.runCommand("down")
	n.runCommand("up --to-release default")
	expectMode("all")
	n.runRelease4("add")
	n.waitForStatus("n3", "a vote", func(status client.Status) bool { return status.Voting })
}
