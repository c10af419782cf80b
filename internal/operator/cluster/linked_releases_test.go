package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
)

func TestNewNetworkDoesNotReuseTheLinkedReleaseOfADeletedOne(t *testing.T) {
	for _, isLinked := range []bool{false, true} {
		directory, targetDirectory := t.TempDir(), t.TempDir()
		releasesPath, binaryPath := filepath.Join(directory, "releases"), filepath.Join(t.TempDir(), "snownet")
		for _, program := range []string{"first", "second"} {
			require.NoError(t, errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(binaryPath, []byte(program), 0o600)))
			if isLinked {
				require.NoError(t, os.Symlink(targetDirectory, releasesPath))
			}
			network, err := apply.NewExecutor(directory)
			require.NoError(t, err)
			options := UpOptions{NodeCount: 1, AccountCount: 2, Release: "candidate", Executable: binaryPath}
			if isLinked && program == "second" {
				// A copy of the deleted network may still run the first binary.
				require.ErrorContains(t, Create(t.Context(), network, options), "snownet release remove candidate")
				require.NoError(t, RemoveRelease(t.Context(), network, "candidate"))
			}
			require.NoError(t, Create(t.Context(), network, options))
			stored, err := os.ReadFile(filepath.Join(releasesPath, "candidate"))
			require.NoError(t, errors.Join(err, deleteNetwork(t.Context(), network, false)))
			require.Equal(t, program, string(stored))
		}
	}
}

func TestUpRefusesAReleaseWhoseBinaryWasReplaced(t *testing.T) {
	network := startNetwork(t, UpOptions{NodeCount: 1})
	runDown(t, network)
	otherPath := writeMockBinary(t, "other", "suffix")
	require.NoError(t, errors.Join(AddRelease(t.Context(), network, "other", otherPath), os.Rename(otherPath, network.GetPath("releases", host.DefaultRelease))))
	_, err := Up(t.Context(), network, UpOptions{})
	require.ErrorContains(t, err, "restore that binary")
	_, err = Up(t.Context(), network, UpOptions{ToRelease: "other"})
	require.NoError(t, err)
}

func TestReleaseIsBoundWhileItMayBeInUse(t *testing.T) {
	describe := func(hashes ...byte) map[string]host.Description {
		descriptions := map[string]host.Description{}
		for index, hash := range hashes {
			descriptions[fmt.Sprint(index)] = host.Description{GenesisHash: chain.Hash{1}, Releases: []host.Release{{Name: "v1", SHA256: chain.Hash{hash}}}}
		}
		return descriptions
	}
	bound := plan.ReleaseBindings{{Name: "v1", SHA256: chain.Hash{1}}}
	for name, test := range map[string]struct {
		before, expected plan.ReleaseBindings
		hashes           []byte
		usedRelease      string
	}{
		"hosts agree":       {nil, bound, []byte{1, 1}, "v1"},
		"hosts differ":      {nil, nil, []byte{1, 1, 2}, "v1"},
		"all hosts changed": {bound, bound, []byte{2, 2}, "v1"},
		"unknown release":   {bound, bound, []byte{2}, ""},
		"unused":            {bound, nil, []byte{1}, "v2"},
	} {
		nodes := []inventory.NodeStatus{{Node: inventory.Node{State: inventory.Active}, Release: test.usedRelease}}
		require.ElementsMatch(t, test.expected, test.before.Update(describe(test.hashes...), nodes), name)
	}
}

func TestRestartAndFaultRefuseAReleaseWhoseBinaryWasReplaced(t *testing.T) {
	network := startNetwork(t, UpOptions{NodeCount: 1})
	require.NoError(t, os.Rename(writeMockBinary(t, "other", "suffix"), network.GetPath("releases", host.DefaultRelease)))
	before, selector := getStatuses(t, network)[0], selectNames("n0")
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selector})
	require.ErrorContains(t, err, "restore that binary")
	_, err = Fault(t.Context(), network, FaultOptions{Action: host.Kill, Selector: selector, Duration: time.Millisecond})
	require.ErrorContains(t, err, "restore that binary")
	require.Equal(t, before.PID, getStatuses(t, network)[0].PID)

	_, err = Fault(t.Context(), network, FaultOptions{Action: host.Kill, Selector: selector})
	require.NoError(t, err)
	_, err = Fault(t.Context(), network, FaultOptions{Action: host.Start, Selector: selector})
	require.ErrorContains(t, err, "restore that binary")
	_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: selector, Release: host.DefaultRelease})
	require.ErrorContains(t, err, "restore that binary")
}

func TestDrainDoesNotStartAReleaseWhoseBinaryWasReplaced(t *testing.T) {
	network := startNetwork(t, UpOptions{NodeCount: 4})
	applyFault(t, network, host.Kill, "n3")
	previousOutputPath := network.GetPath("nodes", "n3", "output.log.1") // The second start creates it.
	require.NoFileExists(t, previousOutputPath)
	require.NoError(t, os.Rename(writeMockBinary(t, "other", "suffix"), network.GetPath("releases", host.DefaultRelease)))
	_, err := Drain(t.Context(), network, selectNames("n3"))
	require.NoError(t, err)
	require.NoFileExists(t, previousOutputPath, "n3 has started the replaced binary")
}
