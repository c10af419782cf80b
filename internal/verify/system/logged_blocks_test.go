package system

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/storage/store"
)

// A node can drain after its log has accepted a block, and before its history has it. Deleting the newest segments gives that state.
func TestCopyFromADrainedNodeIncludesTheBlocksOfItsLog(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		defer w.exemptFromLatency()()
		w.continueEpisode()
		leaver, operator := w.listNodeDirectories()[1], w.operators[0]
		w.requireCommand(operator, "drain", leaver.name)
		w.sleep(stopCheckDelay)
		paths, _ := filepath.Glob(filepath.Join(leaver.getDataPath(), "history", "*.ascending.*"))
		for _, path := range paths[max(0, len(paths)-2):] { // The last one may be empty.
			w.requireSuccess(os.Remove(path))
		}
		loggedHeight, _, err := store.ReadHead(leaver.getDataPath())
		w.requireSuccess(err)

		// The others prune that block from their logs, and then lose their histories and stores.
		w.sleep(time.Minute)
		w.noteNodeDeath()
		w.requireCommand(operator, "down")
		w.endangerHeights(inventory.AllHeights())
		paths, _ = filepath.Glob(filepath.Join(w.directory, "store*", "blocks", "*"))
		for _, other := range w.listNodeDirectories() {
			segments, _ := filepath.Glob(filepath.Join(other.getDataPath(), "history", "0*scending.*"))
			paths = append(paths, segments...)
		}
		for _, path := range paths {
			w.requireSuccess(os.Remove(path))
		}
		isHeld := func(directory nodeDirectory) bool {
			return readIntactHeights(directory.getDataPath()).Contains(loggedHeight)
		}
		if slices.ContainsFunc(w.listAllNodeDirectories(), isHeld) {
			w.fail("test", "a history still holds height %d", loggedHeight)
		}

		w.requireCommand(operator, "up")
		if !slices.ContainsFunc(w.listArchives(), isHeld) || !isHeld(leaver) {
			w.fail("last-copy", "no archive node holds height %d, which the log of %s has accepted", loggedHeight, leaver.name)
		}
	}))
}
