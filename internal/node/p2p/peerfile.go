package p2p

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	peerFileVersion = 1
	// The interval between writes doubles from the first to the last value, so that a node killed
	// soon after its start has a file, and a node under churn rarely writes.
	minSaveInterval = 250 * time.Millisecond
	maxSaveInterval = 30 * time.Second
	// restartSaveInterval is the first interval of a node that has a file already. After a restart
	// of all nodes every record changes, and the writes would compete with the node's recovery.
	restartSaveInterval = 8 * time.Second
)

// peerFile is the JSON form of the address book. It is a cache: an unusable file is ignored.
type peerFile struct {
	Version     int        `json:"version"`
	GenesisHash chain.Hash `json:"genesis_hash"`
	Peers       []record   `json:"peers"`
	// AbsenceMs has, by name, how long each absent peer had been absent when the file was written.
	AbsenceMs map[string]uint32 `json:"absence_ms,omitempty"`
}

func parsePeerFile(data []byte, genesisHash chain.Hash) ([]record, error) {
	var file peerFile
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	if file.Version != peerFileVersion || file.GenesisHash != genesisHash {
		return nil, fmt.Errorf("file has version %d and genesis %s, expected %d and %s", file.Version, file.GenesisHash, peerFileVersion, genesisHash)
	}
	for _, cached := range file.Peers {
		if err := cached.validate(); err != nil {
			return nil, err
		}
	}
	return file.Peers, nil
}

// loadPeerFile adds the cached peers as silent ones. The node sends to them, but does not list or
// gossip them until they are heard from, because it cannot tell how long it was stopped.
func (n *Network) loadPeerFile() {
	data, err := os.ReadFile(n.config.PeerFile)
	var records []record
	if err == nil {
		records, err = parsePeerFile(data, n.config.GenesisHash)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.config.Logger.Warn("ignoring the peer file", "path", n.config.PeerFile, "error", err)
	}
	if n.firstSaveInterval = minSaveInterval; len(records) > 0 {
		n.firstSaveInterval = restartSaveInterval
	}
	var file peerFile
	_ = json.Unmarshal(data, &file) // After an error there are no records.
	for _, cached := range records {
		n.gossip.mergeRecord(0, agedRecord{cached, listExpiry})
		if absenceMs, isAbsent := file.AbsenceMs[cached.Name]; isAbsent {
			n.gossip.book.addAbsence(0, cached.ID, -time.Duration(absenceMs)*time.Millisecond)
		}
	}
	n.gossip.book.hasRelease4Change = false
}

// maintainPeerFile writes the address book after it has changed, and a last time at Close. A new peer of release 4
// shortens the interval to minSaveInterval, since a node that has lost that record admits transfers that the peer cannot decode.
// So does the upgrade of the last such member, since a node that has kept its old record refuses them.
func (n *Network) maintainPeerFile() {
	if n.config.PeerFile == "" {
		return
	}
	var savedRevision uint64
	for interval, isRunning := n.firstSaveInterval, true; isRunning; {
		if clock.Sleep(n.ctx, minSaveInterval) {
			select {
			case <-time.After(interval - minSaveInterval):
			case <-n.peerFileWakeup:
			case <-n.ctx.Done():
			}
		}
		isRunning = n.ctx.Err() == nil
		var revision uint64
		n.updateGossip(func(time.Duration) { revision = n.gossip.book.revision })
		if revision == savedRevision {
			continue
		}
		interval = min(2*interval, maxSaveInterval)
		if err := n.savePeerFile(); err != nil {
			n.config.Logger.Warn("cannot write the peer file; a restart will need a bootstrap address", "path", n.config.PeerFile, "error", err)
			continue
		}
		savedRevision = revision
	}
}

func (n *Network) savePeerFile() error {
	// Writing would create a deleted or moved data directory again.
	if _, err := os.Stat(filepath.Dir(n.config.PeerFile)); err != nil {
		return err
	}
	file := peerFile{Version: peerFileVersion, GenesisHash: n.config.GenesisHash, AbsenceMs: map[string]uint32{}}
	n.updateGossip(func(now time.Duration) {
		n.gossip.book.deleteEndedAbsences(now)
		for _, absent := range n.gossip.book.absences {
			file.AbsenceMs[absent.record.Name] = encodeMilliseconds(now - absent.since)
		}
	})
	for _, listed := range n.listRecords() {
		file.Peers = append(file.Peers, listed.record)
	}
	return statefile.WriteJSON(n.config.Files, n.config.PeerFile, file)
}
