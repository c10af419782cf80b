package host

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
)

func TestDataDirectoryWithoutARecordIsKept(t *testing.T) {
	for name, isLinked := range map[string]bool{"directory": false, "link": true} {
		t.Run(name, func(t *testing.T) {
			local := newInstalledHost(t, Options{})
			dataDirectory, savedDirectory := local.getPath(nodesDirectoryName, "n0", dataDirectoryName), filepath.Join(t.TempDir(), "saved")
			require.NoError(t, store.Use(savedDirectory, store.Options{InitialID: 7}, func(opened *store.Store) error {
				return opened.History.Append(chain.ExecutedBlock{Block: chain.NewBlock(chain.Header{Rules: chain.Rules1, Proposer: 7, Height: 1}, nil, nil)})
			}))
			require.NoError(t, os.MkdirAll(filepath.Dir(dataDirectory), 0o700))
			restoreDirectory := os.Rename
			if isLinked {
				restoreDirectory = os.Symlink
			}
			require.NoError(t, restoreDirectory(savedDirectory, dataDirectory))

			require.ErrorContains(t, local.UninstallDrained(t.Context(), UninstallConditions{}), "holds blocks")
			_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease, GenesisID: 8}}})
			require.ErrorContains(t, err, "holds blocks")
			_, err = createNodes(t, local, "n0")
			require.NoError(t, err)
			_, err = store.ReadAcceptedHeader(dataDirectory, 1)
			require.NoError(t, err)
		})
	}
}

func TestInterruptedCreationOfAGenesisValidatorIsRepeated(t *testing.T) {
	local := newInstalledHost(t, Options{})
	require.NoError(t, store.CreateIdentity(local.getPath(nodesDirectoryName, "n0", dataDirectoryName), 7))
	_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease, GenesisID: 7}}})
	require.NoError(t, err)
}

func TestNodeIsNotCreatedOnDataOfALaterRelease(t *testing.T) {
	const olderArchives, newerArchives = `{"seen_at": {"n9": ""}}`, `{"seen_at": {"n9": ""}, "disk_generation": 1}`
	release1, release2 := ProgramVersion{PeerProtocol: 1}, ProgramVersion{PeerProtocol: 2}
	for name, test := range map[string]struct {
		program        ProgramVersion
		rules          chain.RuleVersion
		archives       string
		retentionBytes int64
		isArchive      bool
		expectedError  string
	}{
		"release 1 on its own chain":        {program: release1, rules: chain.Rules1, archives: olderArchives, retentionBytes: 2},
		"release 1 on a later chain":        {program: release1, rules: chain.Rules2, expectedError: "cannot read the chain"},
		"release 2 on its own data":         {program: release2, rules: chain.Rules2, archives: olderArchives, retentionBytes: 2},
		"release 2 on later, old blocks":    {program: release2, rules: chain.Rules2, archives: newerArchives, retentionBytes: 2, expectedError: "would prune"},
		"release 2 on later, recent blocks": {program: release2, rules: chain.Rules2, archives: newerArchives},
		"release 2 as an archive node":      {program: release2, rules: chain.Rules2, archives: newerArchives, retentionBytes: 2, isArchive: true},
		"this release":                      {program: GetProgramVersion(), rules: chain.Rules2, archives: newerArchives, retentionBytes: 2},
	} {
		t.Run(name, func(t *testing.T) {
			local := newInstalledHost(t, Options{})
			dataDirectory := local.getPath(nodesDirectoryName, "n0", dataDirectoryName)
			require.NoError(t, store.Use(dataDirectory, store.Options{InitialID: 7}, func(opened *store.Store) error {
				block := chain.NewBlock(chain.Header{Rules: test.rules, Proposer: 7, Height: 1, OutcomesHash: chain.ComputeHash(nil)}, nil, nil)
				return errors.Join(opened.Log.CommitAccepted([]*chain.Block{block}, 0), opened.History.Append(chain.ExecutedBlock{Block: block}))
			}))
			require.NoError(t, errors.Join(
				os.WriteFile(filepath.Join(dataDirectory, nodeconfig.ArchiveFileName), []byte(test.archives), 0o600),
				os.WriteFile(local.getPath(releasesDirectoryName, "chosen"), nil, 0o600),
				statefile.WriteJSON(local.getMetadataPath("chosen"), releaseMetadata{releaseMetadataVersion, chain.ComputeHash(nil), test.program})))
			spec := NodeSpec{Name: "n0", Site: "site0", Release: "chosen", Archive: test.isArchive}
			_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{spec}, RetentionBytes: test.retentionBytes})
			if test.expectedError == "" {
				require.NoError(t, err)
				return
			}
			require.ErrorContains(t, err, test.expectedError)
			require.NoFileExists(t, local.getPath(nodesDirectoryName, "n0", recordFileName))
		})
	}
}

// addOlderRelease adds the release "older", whose process exits at once.
func addOlderRelease(t *testing.T, local *Local, program ProgramVersion) {
	binary := []byte("#!/bin/sh\n")
	require.NoError(t, errors.Join(
		os.WriteFile(local.getPath(releasesDirectoryName, "older"), binary, 0o700),
		statefile.WriteJSON(local.getMetadataPath("older"), releaseMetadata{releaseMetadataVersion, chain.ComputeHash(binary), program})))
}

// storeFirstBlock gives n0 a block of version rules, and returns its data directory.
func storeFirstBlock(t *testing.T, local *Local, rules chain.RuleVersion) string {
	dataDirectory := local.getPath(nodesDirectoryName, "n0", dataDirectoryName)
	require.NoError(t, store.Use(dataDirectory, store.Options{}, func(opened *store.Store) error {
		block := chain.NewBlock(chain.Header{Rules: rules, Proposer: 7, Height: 1, OutcomesHash: chain.ComputeHash(nil)}, nil, nil)
		return errors.Join(opened.Log.CommitAccepted([]*chain.Block{block}, 0), opened.History.Append(chain.ExecutedBlock{Block: block}),
			opened.SaveSnapshot(snapshot.NewManifest(1, block.ID, []byte("state")), []byte("state")))
	}))
	return dataDirectory
}

func createOnOlderRelease(t *testing.T, local *Local) error {
	_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: "older"}}})
	return err
}

func TestNodeIsCreatedOnRelease1DespiteADamagedSnapshot(t *testing.T) {
	local := newInstalledHost(t, Options{})
	addOlderRelease(t, local, ProgramVersion{PeerProtocol: 1})
	paths, err := snapshot.ListFiles(storeFirstBlock(t, local, chain.Rules1))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[0], 20))
	require.NoError(t, createOnOlderRelease(t, local))
}

func TestRecordedRelease1DoesNotStartOnLaterData(t *testing.T) {
	local := newInstalledHost(t, Options{})
	addOlderRelease(t, local, ProgramVersion{PeerProtocol: 1})
	require.NoError(t, createOnOlderRelease(t, local))
	storeFirstBlock(t, local, chain.Rules2)
	current, err := local.readRecord("n0")
	require.NoError(t, err)
	require.ErrorContains(t, local.startNode(t.Context(), current, ActionRequest{}), "cannot read the chain")
}

func TestDataDirectoryRecordsItsRollback(t *testing.T) {
	local := newInstalledHost(t, Options{})
	addOlderRelease(t, local, ProgramVersion{PeerProtocol: 2})
	require.NoError(t, createOnOlderRelease(t, local))
	dataDirectory := storeFirstBlock(t, local, chain.Rules2)
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, nodeconfig.ArchiveFileName), []byte(`{"seen_at": {"n9": ""}, "disk_generation": 1}`), 0o600))
	require.ErrorContains(t, local.checkReleaseKeepsData(NodeSpec{Release: "older"}, dataDirectory, 2), "would prune")
	current, err := local.readRecord("n0")
	require.NoError(t, err)
	require.NoError(t, local.prepareDataForRelease(current, 0))
	require.NoError(t, local.checkReleaseKeepsData(NodeSpec{Release: "older"}, dataDirectory, 2))
	require.EqualValues(t, 1, readArchiveFile(dataDirectory).DiskGeneration)
}

func TestRecordedRelease2DoesNotStartOnUnarchivedBlocks(t *testing.T) {
	local := newInstalledHost(t, Options{})
	addOlderRelease(t, local, ProgramVersion{PeerProtocol: 2})
	require.NoError(t, createOnOlderRelease(t, local))
	dataDirectory := storeFirstBlock(t, local, chain.Rules2)
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, nodeconfig.ArchiveFileName), []byte(`{"seen_at": {"n9": ""}, "disk_generation": 1}`), 0o600))
	current, err := local.readRecord("n0")
	require.NoError(t, err)
	require.ErrorIs(t, local.prepareDataForRelease(current, 2), errUnarchivedBlocks)
	require.False(t, readArchiveFile(dataDirectory).IsRolledBack)

	require.NoError(t, errors.Join(local.SetRelease(t.Context(), "n0", DefaultRelease), local.SetRelease(t.Context(), "n0", "older")))
	current, err = local.readRecord("n0")
	require.NoError(t, err)
	require.NoError(t, local.prepareDataForRelease(current, 2), "a command has checked or forced this rollback")
}
