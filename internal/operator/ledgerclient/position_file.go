package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	positionVersion  = 2
	positionFileName = "position.json"
)

// positionRecord is the contents of positionFileName.
type positionRecord struct {
	Version     int        `json:"version"`
	GenesisHash chain.Hash `json:"genesis_hash"`
	// Positions has the highest answer of each epoch, in ascending order. There are several only if a recovery came
	// between concurrent commands, so that no node has proven the earlier ones yet.
	Positions []client.Position `json:"positions"`
	// MinEpoch is that of the last acknowledgement, which covers every answer of an earlier epoch.
	MinEpoch uint32 `json:"min_epoch,omitempty"`
	// AnsweredHeight is that of an answer whose block ID is unknown. It is 0 once a position is as high.
	AnsweredHeight uint64 `json:"answered_height,omitempty"`
}

func (r *positionRecord) getLatest() client.Position {
	if len(r.Positions) == 0 {
		return client.Position{}
	}
	return r.Positions[len(r.Positions)-1]
}

func (r *positionRecord) addPosition(position client.Position) {
	index, hasEpoch := slices.BinarySearchFunc(r.Positions, position, func(a, b client.Position) int { return cmp.Compare(a.Epoch, b.Epoch) })
	switch {
	case position.IsZero() || position.Epoch < r.MinEpoch:
		return
	case !hasEpoch:
		r.Positions = slices.Insert(r.Positions, index, position)
	case position.Height > r.Positions[index].Height:
		r.Positions[index] = position
	}
	if position.Height >= r.AnsweredHeight {
		r.AnsweredHeight = 0
	}
}

func (c *Client) readPositionRecord() (positionRecord, error) {
	path := c.getLeasePath(positionFileName)
	record, err := statefile.ReadJSON[positionRecord](path)
	if err == nil && record.Version != positionVersion {
		err = fmt.Errorf("%s has format version %d, expected %d", path, record.Version, positionVersion)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && record.GenesisHash != c.Genesis.Hash:
		return c.convertHeightRecords(), nil
	case err != nil:
		return positionRecord{}, fmt.Errorf("the position of earlier answers is unknown; `snownet acknowledge` continues without it: %w", err)
	}
	return record, nil
}

func (c *Client) writePositionRecord(record positionRecord) error {
	record.Version, record.GenesisHash = positionVersion, c.Genesis.Hash
	return statefile.WriteJSON(c.network.GetEnvironment().Files, c.getLeasePath(positionFileName), record)
}

// updatePositionRecord writes the record if change alters its positions.
func (c *Client) updatePositionRecord(ctx context.Context, change func(*positionRecord)) error {
	return c.runLocked(ctx, func() error {
		record, err := c.readPositionRecord()
		if err != nil {
			return err
		}
		previous := slices.Clone(record.Positions)
		if change(&record); slices.Equal(record.Positions, previous) {
			return nil
		}
		return c.writePositionRecord(record)
	})
}

// heightRecord is what releases 2 and 3 stored in height.json, and release 1 in a file INDEX.json for each nonce partition.
type heightRecord struct {
	Version        int        `json:"version"`
	GenesisHash    chain.Hash `json:"genesis_hash"`
	AnsweredHeight uint64     `json:"answered_height"`
	// DroppedCount is the number of blocks up to AnsweredHeight that this directory's recoveries have dropped.
	DroppedCount uint64 `json:"dropped_count"`
	// A record of a later Epoch replaces higher ones.
	Epoch        uint32 `json:"epoch"`
	AnswerEpoch  uint32 `json:"answer_epoch"`
	ServingEpoch uint32 `json:"serving_epoch"`
}

// convertHeightRecords migrates the latest heightRecord of this network, if there is one.
func (c *Client) convertHeightRecords() positionRecord {
	var latest heightRecord
	for _, path := range c.listLeasePaths(".json") {
		record, err := statefile.ReadJSON[heightRecord](path) // Release 3 told operators to empty these files.
		isLater := cmp.Or(cmp.Compare(record.Epoch, latest.Epoch), cmp.Compare(record.AnsweredHeight, latest.AnsweredHeight), cmp.Compare(record.DroppedCount, latest.DroppedCount)) > 0
		if err == nil && record.Version == 1 && record.GenesisHash == c.Genesis.Hash && isLater {
			latest = record
		}
	}
	return positionRecord{AnsweredHeight: latest.AnsweredHeight - latest.DroppedCount, MinEpoch: max(latest.Epoch, latest.AnswerEpoch, latest.ServingEpoch)}
}
