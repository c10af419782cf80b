package e2e

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/statefile"
)

// buildStoredRelease builds the source that scripts/store-source.sh stored.
func buildStoredRelease(t *testing.T, release uint8) (releasePath string) {
	sourceDirectory := t.TempDir()
	releasePath = filepath.Join(sourceDirectory, "snownet")
	for _, arguments := range [][]string{
		{"tar", "-xzf", fmt.Sprintf("testdata/release%d-source.tar.gz", release), "-C", sourceDirectory},
		{"go", "build", "-C", sourceDirectory, "-trimpath", "-buildvcs=false", "-o", releasePath, "./cmd/snownet"},
	} {
		output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%q: %s", arguments, output)
	}
	return releasePath
}

// hashNodeFiles returns the SHA-256 of each file in the nodes' directories, by path.
func (n *testNetwork) hashNodeFiles() map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(n.t, filepath.WalkDir(filepath.Join(n.directory, "nodes"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(data)
		return err
	}))
	require.NotEmpty(n.t, hashes)
	return hashes
}

// upgradeAndKill runs the network that release stored on this build, and kills it under load once every
// node has stored a new snapshot. It returns the stored rows, the load, and the nodes' validator IDs.
func (n *testNetwork) upgradeAndKill(release uint8) (rows [][]string, load backgroundLoad, validatorIDs []string) {
	rows = n.upgradeStoredNetwork(release)
	load, validatorIDs = n.startLoad(), n.listValidatorIDs()
	height := n.getStatus("n0").AcceptedHeight
	n.waitForStatus(storedNodeNames, "store a snapshot", func(status client.Status) bool { return status.SnapshotHeight > height })
	n.runCommand("fault kill --all")
	return rows, load, validatorIDs
}

func (n *testNetwork) listValidatorIDs() (validatorIDs []string) {
	for name := range strings.FieldsSeq(storedNodeNames) {
		validatorIDs = append(validatorIDs, n.waitForVoters(name).ValidatorID)
	}
	return validatorIDs
}

func (n *testNetwork) waitForRelease(releaseName string) {
	n.t.Helper()
	n.waitForStatus(storedNodeNames, "run the release "+releaseName, func(status client.Status) bool { return status.Release == releaseName })
}

func TestRollbackToRelease1IsRefusedAndChangesNoFile(t *testing.T) { checkRollbackIsRefused(t, 1) }

func TestRollbackToRelease2IsRefusedAndChangesNoFile(t *testing.T) { checkRollbackIsRefused(t, 2) }

func TestRollbackToRelease3IsRefusedAndChangesNoFile(t *testing.T) { checkRollbackIsRefused(t, 3) }

func checkRollbackIsRefused(t *testing.T, release uint8) {
	t.Parallel()
	releasePath, n := buildStoredRelease(t, release), newNetwork(t)
	rows, load, validatorIDs := n.upgradeAndKill(release)
	n.runCommand("release add previous %s", releasePath)

	const refusal = "starts no node on an earlier one"
	hashes := n.hashNodeFiles()
	for _, line := range []string{"up --to-release previous", "restart --all --force --to-release previous"} {
		n.startCommand("%s", line).expectExit(1, refusal)
	}
	for _, line := range []string{"up", "recover --yes --force", "fault wipe --all", "down --delete"} {
		startProgram(n.ctx, t, releasePath, append(strings.Fields(line), "--dir", n.directory)...).expectExit(1, "network.json has format version 2")
	}
	// A host keeps its earlier credential file, with which the earlier release gets as far as the data directory.
	credentialDirectory := t.TempDir()
	startProgram(n.ctx, t, releasePath, "init", "--dir", credentialDirectory).expectExit(0)
	for name := range strings.FieldsSeq(storedNodeNames) {
		n.startStoredNode(releasePath, name, credentialDirectory).expectExit(1, "has format version 2")
		record, err := statefile.ReadJSON[struct{ Version int }](filepath.Join(n.directory, "nodes", name, "record.json"))
		require.NoError(t, err)
		require.Equal(t, 2, record.Version, "an older agent refuses this version")
	}
	require.Equal(t, hashes, n.hashNodeFiles())

	n.runCommand("up")
	n.startCommand("restart --all --force --to-release previous").expectExit(1, refusal)
	n.waitForRelease("next")
	load.finishLoad()
	n.expectStoredNetworkWhole(append(rows, n.readResults()[1:]...))
	require.Equal(t, validatorIDs, n.listValidatorIDs())
}

func TestRollingUpgradeAndRollbackKeepEveryAnswer(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	rows := n.upgradeStoredNetwork(3)
	load, validatorIDs := n.startLoad(), n.listValidatorIDs()
	n.runCommand("release add candidate %s", binaryPath)
	for _, releaseName := range []string{"candidate", "next"} {
		n.runCommand("restart --all --to-release %s", releaseName)
		n.waitForRelease(releaseName)
	}
	load.finishLoad()
	n.expectStoredNetworkWhole(append(rows, n.readResults()[1:]...))
	require.Equal(t, validatorIDs, n.listValidatorIDs())
}
