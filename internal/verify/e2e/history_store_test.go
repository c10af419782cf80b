package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/backup"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/history"
)

// statementRow is what both a block and a statement say of a transfer.
type statementRow struct {
	client.Payment
	Status, Reason string
	Height         uint64
	Index          int
}

// scanStatement returns the transfers of account in the blocks up to lastHeight.
func (n *testNetwork) scanStatement(name string, account uint32, lastHeight uint64) (rows []statementRow) {
	for block, err := range n.getClient(name).StreamBlocks(n.ctx, 1, lastHeight) {
		require.NoError(n.t, err)
		for index, transfer := range block.Transfers {
			if transfer.From == account || transfer.To == account {
				rows = append(rows, statementRow{transfer.Payment, transfer.Status, transfer.Reason, block.Height, index})
			}
		}
	}
	return rows
}

func convertStatement(transfers []client.StatementTransfer, lastHeight uint64) (rows []statementRow) {
	for _, transfer := range transfers {
		if transfer.Height <= lastHeight {
			rows = append(rows, statementRow{transfer.Payment, transfer.Status, transfer.Reason, transfer.Height, transfer.Index})
		}
	}
	return rows
}

// readStatement asks the named nodes in turn for one page each.
func (n *testNetwork) readStatement(names string, account uint32, limit int, lastHeight uint64) []statementRow {
	var transfers []client.StatementTransfer
	for page := (client.StatementPage{HasMore: true}); page.HasMore; {
		for name := range strings.FieldsSeq(names) {
			var err error
			page, err = n.getClient(name).WithMinHeight(lastHeight).GetStatement(n.ctx, account, page.NextCursor, limit)
			require.NoError(n.t, err)
			transfers = append(transfers, page.Transfers...)
		}
	}
	return convertStatement(transfers, lastHeight)
}

func (n *testNetwork) waitForTieredHistory(name string) client.Status {
	return n.waitForStatus(name, "read its oldest blocks from the stores", func(status client.Status) bool {
		return status.Health == client.HealthServing && status.HistoryFromHeight == 1 && len(status.TieredRanges) == 1 && status.TieredRanges[0].First == 1 &&
			status.TieredRanges[0].Last > 100 && len(status.IndexedRanges) == 1 && status.IndexedRanges[0].First == 1
	})
}

func listBlockObjects(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, history.BlockObjectPrefix, "0*"))
	require.NoError(t, err)
	return paths
}

func TestStatementsEqualAScanOnEveryNodeAndResume(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.runCommand("generate --nodes 4 %s", prunedChainFlags)
	n.runCommand("up")
	n.waitForStatus("n0", "index its chain", func(status client.Status) bool {
		return len(status.IndexedRanges) == 1 && status.IndexedRanges[0].Last > 180
	})
	n.runReplay(300, "2s")
	height := n.getStatus("n0").AcceptedHeight
	for account, limit := range map[uint32]int{0: 1000, 30: 100, 999: 3} {
		require.Equal(t, n.scanStatement("n0", account, height), n.readStatement("n0 n1 n2", account, limit, height), "account %d", account)
	}
	expected := n.scanStatement("n0", 5, height)
	first := decodeOutput[client.StatementPage](n.runCommand("statement 5 --limit 1500"))
	rest := decodeOutput[client.StatementPage](n.runCommand("statement 5 --after %s", first.NextCursor))
	require.Len(t, first.Transfers, 1500)
	require.Equal(t, expected, convertStatement(slices.Concat(first.Transfers, rest.Transfers), height))
	n.startCommand("statement 5 --after yesterday").expectExit(2, "next_cursor")

	follower := n.startCommand("statement 5 --follow --limit 1 --after %s", rest.NextCursor)
	var paid client.Result
	for page, err := range n.getClient("n1").FollowStatement(n.ctx, 5, rest.NextCursor, 0) {
		require.NoError(t, err)
		if len(page.Transfers) > 0 {
			require.Equal(t, []string{paid.ID}, []string{page.Transfers[0].ID})
			break
		} else if paid.ID == "" {
			paid = decodeOutput[client.Result](n.runCommand("transfer --from 6 --to 5 --amount 7"))
		}
	}
	require.Contains(t, follower.expectExit(0).stdout.String(), paid.ID)

	n.runCommand("fault kill n0")
	_, err := n.getClient("n1").GetStatement(n.ctx, 5, "", 0)
	require.True(t, client.HasCode(err, client.CodeUnavailable), "%v", err)
}

func TestStatementNamesTheCursorAfterDiscardedBlocks(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.runCommand("generate --nodes 3 --archive 0 %s", prunedChainFlags)
	n.runCommand("up")
	n.waitForFirstBlock("n1", client.CodePruned)
	n.waitForFirstBlock("n2", client.CodePruned)
	_, cursor, _ := strings.Cut(n.startCommand("statement 0").expectExit(1, "lacks heights 1 to").formatOutput(), "after=")
	cursor, _, _ = strings.Cut(cursor, ":")
	require.NotEqual(t, "1-0", cursor)
}

func TestNewArchiveAndBackupShareTheHistoryStore(t *testing.T) {
	t.Parallel()
	n, directory := newNetwork(t), filepath.Join(t.TempDir(), "store")
	n.runCommand("generate --nodes 4 --history-store file://%s --durable-store %s", directory, prunedChainFlags)
	n.runCommand("up")
	height := n.waitForTieredHistory("n0").AcceptedHeight
	expected := n.scanStatement("n1", 7, height)
	n.runCommand("add --archive")
	n.waitForTieredHistory("n4")
	n.runCommand("drain n0")
	require.Equal(t, expected, n.readStatement("n4 n2", 7, 200, height))
	oldest, err := n.getClient("n2").GetStatement(n.ctx, 7, "", 1)
	require.NoError(t, err)
	require.Equal(t, expected[0].Height, n.waitForResult("n3", oldest.Transfers[0].ID).Height)
	n.runCommand("audit --replay-all")

	n.runCommand("backup %s", directory)
	n.runCommand("backup %s", directory)
	nextHeight := uint64(1)
	for _, path := range listBlockObjects(t, directory) {
		if object, _ := history.ParseBlockObject(history.BlockObjectPrefix + filepath.Base(path)); object.Heights.Last < 200 {
			require.Equal(t, nextHeight, object.Heights.First, "a block was uploaded twice")
			nextHeight = object.Heights.Last + 1
		}
	}
	require.Greater(t, nextHeight, uint64(190))

	otherDirectory := t.TempDir()
	n.runCommand("backup %s", otherDirectory)
	for _, location := range []string{directory, otherDirectory} {
		restored := newNetwork(t)
		restored.runCommand("restore %s --nodes 1", location)
		require.Equal(t, expected, restored.scanStatement(restored.listNodes()[0].Name, 7, height))
	}
}

func TestRunningNetworkGetsAStoreAndMovesToAnother(t *testing.T) {
	t.Parallel()
	n, first, second := newNetwork(t), filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	n.runCommand("generate --nodes 4 %s", prunedChainFlags)
	n.runCommand("up")
	n.startCommand("restart n0 --history-store %s", first).expectExit(2, "needs --all")
	n.runCommand("restart --all --history-store %s --durable-store", first)
	height := n.waitForTieredHistory("n0").AcceptedHeight
	expected := n.scanStatement("n0", 7, height)
	n.startCommand("restart --all --history-store %s --durable-store", second).expectExit(2, "may hold the only copy")
	n.runCommand("restart --all --history-store %s", first)
	n.startCommand("restart --all --history-store %s", second).expectExit(2, "may hold the only copy")
	n.runCommand("restart --all --history-store %s --history-store %s", first, second)
	n.waitForStatus("n0", "copy its objects to the second store", func(status client.Status) bool {
		return len(listBlockObjects(t, second)) >= len(listBlockObjects(t, first)) && len(status.HistoryStores) == 2 && len(inventory.Heights(status.TieredRanges).Subtract(status.HistoryStores[1].ProvenRanges)) == 0
	})
	// On a busy machine the archive may really be slower than its peers.
	require.Empty(t, slices.DeleteFunc(n.getStatus("n0").Warnings, func(warning string) bool { return strings.HasPrefix(warning, "slower than its peers") }))
	damaged, err := os.OpenFile(listBlockObjects(t, second)[10], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = damaged.WriteAt(make([]byte, 100), 1000)
	require.NoError(t, errors.Join(err, damaged.Close()))
	n.waitUntil(func() error { // It is refused while the archive repairs an object whose damage it has found by itself.
		if removal := n.startCommand("restart --all --history-store %s --durable-store", second); removal.waitForExit() != 0 {
			return errors.New(removal.formatOutput())
		}
		return nil
	})
	require.NoError(t, os.RemoveAll(first))
	n.runCommand("add --archive")
	require.Equal(t, "file://"+second, n.waitForTieredHistory("n4").HistoryStores[0].URL)
	require.Equal(t, expected, n.readStatement("n0 n4", 7, 500, height))
}

func TestUnmountedStoreBlocksDiscardUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	n, directory := newNetwork(t), filepath.Join(t.TempDir(), "store")
	n.runCommand("generate --nodes 4 --history-store %s --durable-store %s", directory, prunedChainFlags)
	n.runCommand("up")
	tiered := inventory.Heights(n.waitForTieredHistory("n0").TieredRanges)
	require.NoError(t, errors.Join(os.Rename(directory, directory+".volume"), os.Mkdir(directory, 0o700)))
	n.runCommand("fault wipe n0")
	n.startCommand("discard 1-5").expectExit(1, "may not be lost")
	n.runCommand("up --history-store %s --durable-store", directory)
	n.waitForStatus("n0", "miss the marker", func(status client.Status) bool {
		return len(status.UnprovenRanges) > 0 && strings.Contains(fmt.Sprint(status.Warnings), "lacks its marker")
	})
	n.startCommand("discard 1-5").expectExit(1, "a history store of n0 may hold")
	require.NoError(t, os.Remove(directory), "the mount point is not empty")

	// The replacement has the objects, but no marker.
	require.NoError(t, os.Rename(directory+".volume", directory))
	markers, _ := filepath.Glob(filepath.Join(directory, history.BlockObjectPrefix, ".store-*"))
	require.Len(t, markers, 1)
	require.NoError(t, os.Remove(markers[0]))
	n.runCommand("restart --all --destroyed-store %s --history-store %[1]s --durable-store", directory)
	n.waitForStatus("n0", "prove the store's blocks", func(status client.Status) bool {
		return len(tiered.Subtract(status.HistoryRanges)) == 0 && len(status.UnprovenRanges) == 0 && status.HistoryStores[0].IsHealthy()
	})
}

func TestRecoveryKeepsTheBlocksThatOnlyTheStoreHolds(t *testing.T) {
	t.Parallel()
	n, directory := newNetwork(t), filepath.Join(t.TempDir(), "store")
	hostsPath, _ := n.startAgents("east")
	n.runCommand("up --hosts %s --nodes 5 --accounts %d --history-store %s --durable-store", hostsPath, accountCount, directory)
	n.waitForBlocks("n4", 1)
	n.runCommand("fault kill n4")
	n.runCommand("backup %s", directory)
	clone := newNetwork(t)
	clone.runCommand("restore %s --nodes 1", directory)
	cloned := decodeOutput[backup.Report](clone.runCommand("backup %s.clone", directory))
	paid := decodeOutput[client.Result](n.runCommand("transfer --from 6 --to 5 --amount 7"))
	saved := decodeOutput[backup.Report](n.runCommand("backup %s", directory))
	for _, path := range listBlockObjects(t, directory+".clone") {
		require.NoError(t, os.Rename(path, filepath.Join(directory, history.BlockObjectPrefix, filepath.Base(path))))
	}
	n.runCommand("fault wipe n0 n1 n2 n3")

	require.NoError(t, os.Rename(directory, directory+".volume"))
	n.startCommand("recover --yes").expectExit(1, "may hold newer blocks")
	n.startCommand("recover --destroyed %s", directory).expectExit(1, "not confirmed")
	require.NoError(t, os.Rename(directory+".volume", directory))
	n.startCommand("recover --yes").expectExit(1, saved.BlockID.String())
	n.startCommand("recover --keep %s", cloned.BlockID).expectExit(1, "not confirmed")
	n.runCommand("recover --yes --keep %s", saved.BlockID)
	require.Equal(t, paid.Height, n.waitForResult("n4", paid.ID).Height)
}

func TestObjectThatTheOnlyStoreLosesIsReportedAndGivesNoAnswer(t *testing.T) {
	t.Parallel()
	n, directory := newNetwork(t), t.TempDir()
	n.runCommand("generate --nodes 3 --history-store %s --durable-store %s", directory, prunedChainFlags)
	n.runCommand("up")
	n.waitForTieredHistory("n0")
	oldest, err := n.getClient("n1").GetStatement(n.ctx, 0, "", 1)
	require.NoError(t, err)
	path := listBlockObjects(t, directory)[0]
	require.NoError(t, os.Rename(path, filepath.Join(directory, "moved")))
	n.runCommand("restart n0")
	for _, name := range []string{"n0", "n2"} {
		_, statementErr := n.getClient(name).GetStatement(n.ctx, 0, "", 0)
		_, transferErr := n.getClient(name).GetTransfer(n.ctx, oldest.Transfers[0].ID)
		_, blockErr := n.getClient(name).GetBlock(n.ctx, 1)
		for _, err := range []error{statementErr, transferErr, blockErr} {
			require.True(t, client.HasCode(err, client.CodeUnavailable), "%s: %v", name, err)
		}
	}
	n.waitForStatus("n0", "report the loss", func(status client.Status) bool { return len(status.LostRanges) == 1 })
	require.Contains(t, n.runCommand("status").stdout.String(), filepath.Base(path))
	require.Contains(t, n.startCommand("audit").expectExit(1, "are lost").stdout.String(), filepath.Base(path))

	require.NoError(t, os.Rename(filepath.Join(directory, "moved"), path))
	n.waitForTieredHistory("n0")
	require.Equal(t, oldest.Transfers[0].Height, n.waitForResult("n2", oldest.Transfers[0].ID).Height)
}

// The server stands for an S3 service that repeats each request's credentials in its error, then is slow, and then never answers.
func TestFailingS3StoreIsNamedWithoutItsCredentials(t *testing.T) {
	const keyID, secret = "AKIAEXAMPLEKEYID", "example-secret-key"
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": keyID, "AWS_SECRET_ACCESS_KEY": secret, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true"} {
		t.Setenv(name, value)
	}
	var isSlow, isSilent atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isSilent.Load() {
			<-request.Context().Done()
		} else if isSlow.Load() {
			time.Sleep(1100 * time.Millisecond)
			_, _ = fmt.Fprint(writer, "<ListBucketResult></ListBucketResult>")
			return
		}
		writer.WriteHeader(http.StatusForbidden)
		_, _ = fmt.Fprintf(writer, "<Error><Code>AccessDenied</Code><Message>%s</Message></Error>", request.Header.Get("Authorization"))
	}))
	t.Cleanup(server.Close)
	n := newNetwork(t)
	refusal := n.startCommand("up --history-store s3://%s:%s@history", keyID, secret).expectExit(2, "AWS_SECRET_ACCESS_KEY")
	n.runCommand("up --nodes 3 --accounts %d --history-store s3://history?endpoint=%s&use_path_style=true --durable-store", accountCount, server.URL)
	n.waitForStatus("n0", "name the store", func(status client.Status) bool {
		return len(status.HistoryStores) == 1 && strings.Contains(status.HistoryStores[0].Error, "AccessDenied")
	})
	outputs := []string{refusal.stdout.String(), refusal.stderr.String()}
	for _, line := range []string{"status", "audit"} {
		outputs = append(outputs, n.runCommand("%s", line).formatOutput())
		require.Contains(t, outputs[len(outputs)-1], "the history store s3://history")
	}
	isSlow.Store(true)
	n.waitForStatus("n0", "call the store slow", func(status client.Status) bool { return strings.Contains(fmt.Sprint(status.Warnings), "is slow") })
	isSilent.Store(true)
	n.runReplay(200, "2s")
	n.runCommand("down")
	require.NoError(t, filepath.WalkDir(n.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !strings.Contains(path, "/releases/") {
			data, _ := os.ReadFile(path)
			outputs = append(outputs, string(data))
		}
		return err
	}))
	for _, output := range outputs {
		require.False(t, strings.Contains(output, keyID) || strings.Contains(output, secret), "%.2000s", output)
	}
}

// The blocks of a copied network that shares the store would extend the chain in its own epoch.
func TestRecoveryReadsNoStoreBesideAnIntactQuorum(t *testing.T) {
	t.Parallel()
	n, directory := newNetwork(t), filepath.Join(t.TempDir(), "store")
	n.runCommand("up --nodes 3 --accounts %d --history-store %s --durable-store", accountCount, directory)
	n.waitForBlocks("n0", 1)
	require.NoError(t, os.RemoveAll(directory))
	n.runCommand("recover --yes --force")
}

func TestRecoveryReadsAStoreUntilItsRemovalHasFinished(t *testing.T) {
	t.Parallel()
	for name, isFinished := range map[string]bool{"interrupted": false, "finished": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, kept, removed := newNetwork(t), t.TempDir(), filepath.Join(t.TempDir(), "removed")
			n.runCommand("up --nodes 4 --accounts %d --history-store %s --history-store %s --durable-store %s", accountCount, kept, removed, shortSchedule)
			n.waitForVoters("n0 n1 n2 n3")
			if isFinished {
				n.runCommand("restart --all --history-store %s --durable-store", kept)
			} else { // This is refused after it has changed the settings.
				n.startCommand("restart --all --batch 4 --history-store %s --durable-store", kept).expectExit(1, "--batch")
			}
			n.runCommand("down")
			require.NoError(t, os.RemoveAll(removed))
			for _, name := range []string{"n0", "n1", "n2"} {
				require.NoError(t, os.RemoveAll(n.findNode(name).DataDirectory))
			}
			if isFinished {
				n.runCommand("recover --yes --destroyed n0,n1,n2")
				return
			}
			n.startCommand("recover --yes --destroyed n0,n1,n2").expectExit(1, removed+" may hold newer blocks")
			n.runCommand("recover --yes --destroyed n0,n1,n2,%s", removed)
		})
	}
}

func TestNoCommandMarksTheBareMountPointOfAnUpgradedNetwork(t *testing.T) {
	t.Parallel()
	n, directory := newNetwork(t), filepath.Join(t.TempDir(), "store")
	n.runCommand("generate --nodes 4 --history-store %s --durable-store %s", directory, prunedChainFlags)
	// Release 4 recorded no IDs.
	statePath := filepath.Join(n.directory, spec.StateFileName)
	state, err := statefile.ReadJSON[spec.State](statePath)
	require.NoError(t, err)
	state.Settings.HistoryStores.IDs = nil
	state.Settings.HistoryStoresSetAtUnixMs++
	require.NoError(t, errors.Join(statefile.WriteJSON(vfs.OS{}, statePath, state), os.Remove(filepath.Join(n.directory, "nodes", "n0", nodeconfig.StoreIDsFileName))))
	n.runCommand("up")
	n.waitForTieredHistory("n0")

	require.NoError(t, errors.Join(os.Rename(directory, directory+".volume"), os.Mkdir(directory, 0o700)))
	n.runCommand("fault wipe n0")
	n.runCommand("up --history-store %s --durable-store", directory)
	n.waitForStatus("n0", "miss the store's blocks", func(status client.Status) bool {
		return len(status.UnprovenRanges) > 0 && status.HistoryStores[0].Error != ""
	})
	n.runCommand("restart --all --history-store %s --durable-store", directory)
	require.NoError(t, os.Remove(directory), "the mount point is not empty")
}

// After an interrupted removal, only the archive's own configuration names the removed store.
func TestStoreIsNotRemovedFromAStoppedArchive(t *testing.T) {
	removed, kept := t.TempDir(), t.TempDir()
	n := startNetwork(t, 4, "--history-store", kept, "--durable-store")
	n.runCommand("fault kill n0")
	configPath := filepath.Join(n.directory, "nodes", "n0", "node.json")
	config, err := statefile.ReadJSON[nodeconfig.Config](configPath)
	require.NoError(t, err)
	config.HistoryStores = append(config.HistoryStores, "file://"+removed)
	require.NoError(t, statefile.WriteJSON(vfs.OS{}, configPath, config))
	n.startCommand("restart --all --history-store %s --durable-store", kept).expectExit(1, removed+" may hold the only copy of some blocks: start the archive node n0")
	n.runCommand("restart --all --history-store %s --durable-store --destroyed-store %s", kept, removed)
}
