package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/backup"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// readBlockRange returns the IDs and the transfers of the blocks from firstHeight to lastHeight, as the named node serves them.
func (n *testNetwork) readBlockRange(name string, firstHeight, lastHeight uint64) (blocks []client.Block) {
	for height := firstHeight; height <= lastHeight; height++ {
		block, err := n.getClient(name).GetBlock(n.ctx, height)
		require.NoError(n.t, err)
		blocks = append(blocks, client.Block{BlockHeader: client.BlockHeader{ID: block.ID, Height: block.Height}, Transfers: block.Transfers})
	}
	return blocks
}

func TestRestoreOntoOtherHostsHasEveryOutcomeUpToTheBackup(t *testing.T) {
	original, location := startNetwork(t, 3, shortSchedule), t.TempDir()
	load := original.startCommand("replay --rate 200 --duration %s", commandTimeout)
	original.waitForBlocks("n0", 20)
	first := decodeOutput[backup.Report](original.runCommand("backup %s", location))
	answeredHeight := original.waitForBlocks("n0", 30).AcceptedHeight
	saved := decodeOutput[backup.Report](original.runCommand("backup %s", location))
	require.GreaterOrEqual(t, saved.Height, answeredHeight)
	require.Positive(t, saved.SnapshotHeight)
	require.Equal(t, saved.BlockBytes, sumFileSizes(t, filepath.Join(location, "blocks")), "the blocks up to height %d are stored once", first.Height)
	later := original.waitForBlocks("n0", 5)
	load.sendSignal(syscall.SIGINT).waitForExit()
	expected := original.readBlockRange("n0", 1, saved.Height)

	restored := newNetwork(t)
	hostsPath, _ := restored.startAgents("east", "west")
	require.Equal(t, saved, decodeOutput[backup.Report](restored.runCommand("restore file://%s --hosts %s --nodes 4", location, hostsPath)))
	restored.waitForVoters("n3 n4 n5 n6")
	require.Equal(t, expected, restored.readBlockRange("n6", 1, saved.Height))

	changes, api := map[uint32]int64{}, restored.getClient("n5")
	for _, block := range expected {
		for _, transfer := range block.Transfers {
			if transfer.Status == client.StatusAccepted {
				changes[transfer.From] -= int64(transfer.Amount)
				changes[transfer.To] += int64(transfer.Amount)
			}
		}
		for _, transfer := range block.Transfers[:min(len(block.Transfers), 1)] {
			result, err := api.GetTransfer(restored.ctx, chain.Payment(transfer.Payment).FormatID(saved.GenesisHash))
			require.NoError(t, err)
			require.Equal(t, []any{transfer.Status, block.Height}, []any{result.Status, result.Height})
		}
	}
	require.NotEmpty(t, changes)
	for index := range uint32(accountCount) {
		account, err := api.GetAccount(restored.ctx, index)
		require.NoError(t, err)
		require.EqualValues(t, cluster.DefaultBalance+changes[index], account.Balance, "account %d", index)
	}

	for position, expectedCode := range map[string]int{
		fmt.Sprintf("%d:%s:0", saved.Height, saved.BlockID):                 http.StatusOK,
		fmt.Sprintf("%d:%s:0", later.AcceptedHeight, later.AcceptedBlockID): http.StatusConflict,
	} {
		response, err := http.Get(restored.findNode("n5").APIURL + "/v1/accounts/0?position=" + position)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedCode, response.StatusCode, position)
	}
	resultsPath := filepath.Join(t.TempDir(), "results.csv")
	restored.runCommand("replay --rate 100 --duration 1s --results %s", resultsPath)
	checkAudit(restored.startCommand("audit --results %s", resultsPath), "P1 P2")
	restored.startCommand("restore %s", location).expectExit(1, "already holds a network")

	original.runCommand("backup %s", location)
	restored.startCommand("backup %s", location).expectExit(1, "no proven ancestor")
}

func sumFileSizes(t *testing.T, directory string) (size int64) {
	entries, err := vfs.OS{}.ListFiles(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		size += entry.Size
	}
	return size
}

func TestDamagedOrIncompleteBackupIsRefused(t *testing.T) {
	original, location := startNetwork(t, 1, shortSchedule), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(original.directory, "customers.json"), []byte(`{"version":1,"names":[]}`), 0o600))
	original.runCommand("replay --rate 100 --duration 5s")
	original.runCommand("backup %s", location)
	paths, err := filepath.Glob(filepath.Join(location, "*", "*"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(paths), 7)

	restored := newNetwork(t)
	for _, path := range paths {
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		damaged := bytes.Clone(intact)
		damaged[len(damaged)/2] ^= 1
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		restored.startCommand("restore %s", location).expectExit(1, filepath.Base(path)+" is damaged")

		require.NoError(t, os.Remove(path))
		expected := filepath.Base(path) + " is missing"
		if filepath.Base(filepath.Dir(path)) == "manifests" {
			expected = "no complete backup"
		}
		restored.startCommand("restore %s", location).expectExit(1, expected)
		require.False(t, restored.exists())
		require.NoError(t, os.WriteFile(path, intact, 0o600))
	}

	// The next backup does not rely on a damaged object.
	require.NoError(t, os.Truncate(paths[0], 10))
	original.runCommand("transfer --from 1 --to 2 --amount 3")
	original.runCommand("backup %s", location)
	restored.runCommand("restore %s --nodes 1", location)
	require.FileExists(t, filepath.Join(restored.directory, "customers.json"))
}

func TestRepeatedBackupRepairsEarlierOnesBesideAGapAndStrayFiles(t *testing.T) {
	t.Parallel()
	n, location := newNetwork(t), t.TempDir()
	n.runCommand("generate --nodes 4 %s", prunedChainFlags)
	require.NoError(t, os.Remove(n.listFiles("n0", "history/*.sealed")[5]))
	n.runCommand("up")
	lost := n.waitForStatus("n0", "report the gap", func(status client.Status) bool { return len(status.LostRanges) == 1 }).LostRanges[0]
	n.runCommand("discard %d-%d", lost.First, lost.Last)
	first := decodeOutput[backup.Report](n.runCommand("backup %s", location))

	n.runCommand("drain n0") // Its successor's files have other boundaries.
	paths := listBlockObjects(t, location)
	require.NoError(t, errors.Join(os.Truncate(paths[4], 10), os.Remove(paths[8]), os.Truncate(paths[9], 10)))
	manifests, _ := filepath.Glob(filepath.Join(location, "manifests", "*"))
	for _, name := range []string{"._" + filepath.Base(manifests[0]), "." + filepath.Base(manifests[0]) + "123", filepath.Base(manifests[0]) + "0"} {
		require.NoError(t, os.WriteFile(filepath.Join(location, "manifests", name), nil, 0o600))
	}
	n.runCommand("backup %s", location)
	newNetwork(t).runCommand("restore %s --nodes 1 --height %d", location, first.Height)
}

func TestBackupFailsWhileTheOnlyCopyOfABlockIsUnreachable(t *testing.T) {
	t.Parallel()
	n, location := newNetwork(t), t.TempDir()
	hostsPath, agents := n.startAgents("east", "west")
	n.runCommand("generate --hosts %s --nodes 2 --archive 1 --accounts %d --transfers 3000 --block-transfers 50 %s", hostsPath, accountCount, shortSchedule)
	n.runCommand("up")
	agents[0].stop()
	n.startCommand("backup %s", location).expectExit(1, "the blocks from height 1 to")
	require.NoDirExists(t, filepath.Join(location, "manifests"))
	agents[0].start(n, "--site", "east")
	require.Zero(t, decodeOutput[backup.Report](n.runCommand("backup %s", location)).DiscardedBlocks)
	n.deleteNetwork(agents)
}

func TestInterruptedRestoreIsFinishedByTheSameCommand(t *testing.T) {
	original, location := startNetwork(t, 1, shortSchedule), t.TempDir()
	original.runCommand("transfer --from 1 --to 2 --amount 3")
	saved := decodeOutput[backup.Report](original.runCommand("backup %s", location))

	// The lock of the installation makes the command fail after it has created the nodes.
	restored := newNetwork(t)
	restored.runCommand("init")
	require.NoError(t, os.MkdirAll(filepath.Join(restored.directory, "genesis"), 0o700))
	lock, err := vfs.OS{}.Lock(filepath.Join(restored.directory, "genesis", "generate.lock"))
	require.NoError(t, err)
	restored.startCommand("restore %s --nodes 2", location).expectExit(1, vfs.ErrLocked.Error())
	require.NoError(t, lock.Close())
	for _, arguments := range []string{"up", "fault start --all", "fault wipe --all", "add", "recover --yes --force"} {
		restored.startCommand("%s", arguments).expectExit(1, "'snownet restore' has not finished")
	}

	original.runCommand("transfer --from 1 --to 2 --amount 4")
	original.runCommand("backup %s", location)
	require.Equal(t, saved, decodeOutput[backup.Report](restored.runCommand("restore %s --nodes 2", location)))
	account, err := restored.getClient("n2").GetAccount(restored.ctx, 2)
	require.NoError(t, err)
	require.EqualValues(t, cluster.DefaultBalance+3, account.Balance)
}

func TestDownCancelsARestoreWhoseRepetitionNoticesTransfers(t *testing.T) {
	original, location := startNetwork(t, 1, shortSchedule), t.TempDir()
	original.runCommand("backup %s", location)

	// The lock of the installation makes the first command fail, and that of the creation makes the second wait.
	restored := newNetwork(t)
	restored.runCommand("init")
	require.NoError(t, os.MkdirAll(filepath.Join(restored.directory, "genesis"), 0o700))
	lock, err := vfs.OS{}.Lock(filepath.Join(restored.directory, "genesis", "generate.lock"))
	require.NoError(t, err)
	restored.startCommand("restore %s --nodes 1", location).expectExit(1, vfs.ErrLocked.Error())
	require.NoError(t, lock.Close())
	lock, err = vfs.OS{}.Lock(filepath.Join(restored.directory, "creation.lock"))
	require.NoError(t, err)
	canceled := restored.startCommand("restore %s --nodes 1", location)
	restored.waitUntil(canceled.checkHasBegun(restored.directory))
	restored.runCommand("down")
	require.NoError(t, lock.Close())
	canceled.expectExit(1, spec.ErrNetworkStopped.Error())
	require.Empty(t, restored.listProcesses())

	// A restore that is interrupted while its nodes start leaves this record.
	recordPath := filepath.Join(restored.directory, "genesis", "restoration.json")
	record, err := statefile.ReadJSON[spec.Restoration](recordPath)
	require.NoError(t, err)
	record.IsInstalled = true
	for range 2 {
		restored.runCommand("restore %s --nodes 1", location)
		require.NoError(t, statefile.WriteJSON(vfs.OS{}, recordPath, record))
	}
	restored.runCommand("transfer --from 1 --to 2 --amount 3")
	restored.runCommand("down")
	restored.startCommand("restore %s --nodes 1", location).expectExit(1, "nothing was restored")
	restored.startCommand("restore %s --nodes 1", location).expectExit(1, "already holds a network")
}

// For some seconds after it was cut off, a node still reports that it serves.
func TestBackupFailsIfOnlyACutOffNodeIsReadable(t *testing.T) {
	t.Parallel()
	n, location := newNetwork(t), t.TempDir()
	hostsPath, agents := n.startAgents("east", "west", "north")
	n.runCommand("up --hosts %s --nodes 3 --accounts %d", hostsPath, accountCount)
	n.runCommand("fault partition n0")
	agents[1].stop()
	agents[2].stop()
	answer := decodeOutput[client.Result](n.runCommand("transfer --from 1 --to 2 --amount 3 --nonce 0"))
	n.startCommand("backup %s", location).expectExit(1, "the head of the chain is unknown")
	n.waitForHealth("n0", client.HealthStalled)
	n.startCommand("backup %s", location).expectExit(1, "the head of the chain is unknown")
	require.NoDirExists(t, filepath.Join(location, "manifests"))

	// One readable disk is enough, since n2 answers without its agent.
	agents[1].start(n, "--site", "west")
	require.Positive(t, answer.Height)
	require.GreaterOrEqual(t, decodeOutput[backup.Report](n.runCommand("backup %s", location)).Height, answer.Height)
	agents[2].start(n, "--site", "north")
	n.deleteNetwork(agents)
}

func TestBackupFromAnAttachedDirectoryNeedsTheCustomersNames(t *testing.T) {
	t.Parallel()
	n, location := newNetwork(t), t.TempDir()
	hostsPath, _ := n.startAgents("east")
	balancesPath := filepath.Join(t.TempDir(), "balances.csv")
	require.NoError(t, os.WriteFile(balancesPath, []byte("name,balance\nshop,10.00\nbank,5.00\n"), 0o600))
	n.runCommand("up --hosts %s --nodes 1 --accounts %d --balances %s", hostsPath, accountCount, balancesPath)
	attached := newNetwork(t)
	attached.runCommand("attach %s", filepath.Join(n.directory, spec.OperatorFileName))
	attached.startCommand("backup %s", location).expectExit(1, "lacks the names of 2 of the network's customers")
	attached.runCommand("backup %s --force", t.TempDir())

	mapping, err := os.ReadFile(filepath.Join(n.directory, "customers.json"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(attached.directory, "customers.json"), mapping, 0o600))
	attached.runCommand("backup %s", location)
	restored := newNetwork(t)
	restored.runCommand("restore %s --nodes 1", location)
	restored.runCommand("transfer --from shop --to bank --amount 1")
}
