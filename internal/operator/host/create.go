package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
)

// CreateNodes implements Host. A node that exists is returned as it is.
func (l *Local) CreateNodes(ctx context.Context, request CreateRequest) ([]NodeInfo, error) {
	if l.options.LoadOnly {
		return nil, errors.New("the host is load-only, and holds no validators")
	}
	for _, spec := range request.Nodes {
		_, releaseErr := l.findRelease(spec.Release)
		if err := errors.Join(validateNodeName(spec.Name), ValidateLabel("site", spec.Site), releaseErr); err != nil {
			return nil, err
		}
	}
	var nodes []NodeInfo
	err := l.runHostLocked(ctx, func() error {
		genesisHash, err := l.GetGenesisHash()
		if err = cmp.Or(err, l.checkNotCanceled(request.CommandStart)); err != nil || genesisHash.IsZero() {
			return cmp.Or(err, errNoNetwork)
		}
		if err := l.writeSettings(request.Settings); err != nil {
			return err
		}
		isUsed, err := l.findUsedPorts()
		if err != nil {
			return err
		}
		for _, spec := range request.Nodes {
			created, err := l.readRecord(spec.Name)
			if errors.Is(err, fs.ErrNotExist) {
				created, err = l.createNode(ctx, spec, request, genesisHash, isUsed)
			}
			if err != nil {
				return fmt.Errorf("create %s: %w", spec.Name, err)
			}
			isUsed[created.PeerPort] = true
			nodes = append(nodes, created.NodeInfo)
		}
		return nil
	})
	return nodes, err
}

func (l *Local) findUsedPorts() (map[int]bool, error) {
	names, err := l.resolveNames(nil)
	isUsed := map[int]bool{}
	for _, name := range names {
		if existing, err := l.readRecord(name); err == nil {
			isUsed[existing.PeerPort] = true
		}
	}
	return isUsed, err
}

// createNode writes the record last, so that an interrupted call leaves no node. It keeps what the node's
// directory holds, since an operator may have restored the data directory on a reinstalled host.
func (l *Local) createNode(ctx context.Context, spec NodeSpec, request CreateRequest, genesisHash chain.Hash, isUsed map[int]bool) (*record, error) {
	created := &record{Version: recordVersion, Cuts: request.Cuts, environment: l.Environment, directory: l.getPath(nodesDirectoryName, spec.Name)}
	dataDirectory := created.getPath(dataDirectoryName)
	created.NodeInfo = NodeInfo{Name: spec.Name, Site: spec.Site, Release: spec.Release, Archive: spec.Archive, DataDirectory: dataDirectory}
	if statefile.Exists(created.getPath(outputFileName)) {
		return nil, fmt.Errorf("%s belongs to a node that has run, but has no %s: move it away", created.directory, recordFileName)
	}
	if err := l.checkReleaseIsSupported(spec.Release); err != nil {
		return nil, err
	}
	if err := errors.Join(statefile.RemoveTree(l.Environment.Files, created.getPath(nodeconfig.DrainedFileName)), l.formatNewDisk(created, spec, genesisHash)); err != nil {
		return nil, err
	}
	peerPort, err := l.claimPorts(ctx, created.directory, isUsed)
	if err != nil {
		return nil, err
	}
	config := nodeconfig.Config{
		Name: spec.Name, Site: spec.Site, GenesisHash: genesisHash, Verify: request.Verify,
		HistoryStores: request.HistoryStores.URLs, DurableStore: request.HistoryStores.IsDurable,
		RetentionBytes: request.RetentionBytes, ReceiveIntervalMs: request.ReceiveIntervalMs,
		EmulatedRoundTripMs: request.EmulatedRoundTripMs[spec.Site],
	}
	if !request.SnapshotHash.IsZero() {
		config.SnapshotFile = l.getPath(snapshotsDirectoryName, request.SnapshotHash.String())
	}
	created.PeerPort = peerPort
	l.assignAddresses(created, &config, request.AdvertiseHost)
	if err := errors.Join(created.writeStoreIDs(request.HistoryStores), l.writeConfig(created, config)); err != nil {
		return nil, err
	}
	if err := created.create(); err != nil {
		return nil, err
	}
	return created, l.writeBinding(created)
}

// formatNewDisk gives a genesis validator its key. Any other node adopts what its data directory holds.
func (l *Local) formatNewDisk(created *record, spec NodeSpec, genesisHash chain.Hash) error {
	found := l.inspectLabels(created)
	if found.expected.GenesisHash = genesisHash; spec.GenesisID == 0 {
		return created.formatDisk(found, label.Adopt)
	}
	if err := checkHistoryIsEmpty(created.DataDirectory); err != nil {
		return err
	}
	if err := created.formatDisk(found, label.Format); err != nil {
		return err
	}
	return store.CreateIdentity(created.DataDirectory, spec.GenesisID)
}

// checkHistoryIsEmpty fails if dataDirectory, which belongs to no record, may hold a block.
func checkHistoryIsEmpty(dataDirectory string) error {
	ranges, historyErr := history.ListStoredRanges(dataDirectory)
	logged, logErr := store.ListLoggedRanges(dataDirectory)
	err := errors.Join(historyErr, logErr)
	if err == nil && len(ranges)+len(logged) > 0 {
		return fmt.Errorf("%s holds blocks, but its node has no %s: move it away", dataDirectory, recordFileName)
	}
	return err
}

// writeConfig writes config with the record's release and role, and with paths under the current
// root directory, so that a stopped network's directory can be moved or copied.
func (l *Local) writeConfig(current *record, config nodeconfig.Config) error {
	config.Release, config.Archive = current.Release, current.Archive
	config.DataDirectory, config.GenesisDirectory = current.DataDirectory, l.getPath(GenesisDirectoryName)
	if hostID, err := l.ReadID(); err == nil { // Only an agent's host has an ID.
		config.Machine = hostID
	} else if l.options.EmulatesMachines && config.Verify == chain.VerifyBudgeted {
		config.Machine = "validator " + config.Name
	}
	if config.Verify == chain.VerifyShared {
		if err := statefile.Write(l.Environment.Files, current.getPath(nodeconfig.SharedModeFileName), nil); err != nil {
			return err
		}
		config.Verify = ""
	}
	config.CredentialFile, config.CredentialUpdateFile = l.options.CredentialFile, l.options.CredentialUpdateFile
	if config.SnapshotFile != "" {
		config.SnapshotFile = l.getPath(snapshotsDirectoryName, filepath.Base(config.SnapshotFile))
	}
	config.ControlFile, config.LogFile = current.getPath(controlFileName), current.getPath(logFileName)
	return statefile.WriteJSONReserved(l.Environment.Files, current.getPath(configFileName), config)
}
