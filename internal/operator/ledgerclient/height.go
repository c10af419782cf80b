package ledgerclient

import (
	"cmp"
	"context"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	heightVersion  = 1
	heightFileName = "height.json"
)

// heightRecord is the contents of heightFileName. The files INDEX.json, which release 1 wrote for
// each of its nonce partitions, have the same fields.
type heightRecord struct {
	Version     int        `json:"version"`
	GenesisHash chain.Hash `json:"genesis_hash"`
	// Epoch is the latest epoch in which the chain was found shorter than an earlier record.
	Epoch          uint32 `json:"epoch,omitempty"`
	AnsweredHeight uint64 `json:"answered_height"`
}

func (r heightRecord) exceeds(other heightRecord) bool {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.AnsweredHeight, other.AnsweredHeight)) > 0
}

// readHeightRecord returns the latest record of this network, or an empty one.
func (c *Client) readHeightRecord() heightRecord {
	latest := heightRecord{Version: heightVersion, GenesisHash: c.Genesis.Hash}
	for _, path := range c.listLeasePaths(".json") {
		record, err := statefile.ReadJSON[heightRecord](path)
		if err == nil && record.Version == heightVersion && record.GenesisHash == c.Genesis.Hash && record.exceeds(latest) {
			latest = record
		}
	}
	return latest
}

// RecordHeight makes every later read in this directory reflect the block at height.
func (c *Client) RecordHeight(ctx context.Context, height uint64) error {
	return c.recordHeightInEpoch(ctx, 0, height)
}

// recordHeightInEpoch discards the recorded height if epoch is above the recorded one.
func (c *Client) recordHeightInEpoch(ctx context.Context, epoch uint32, height uint64) error {
	return c.runLocked(ctx, func() error {
		previous := c.readHeightRecord()
		record := previous
		if record.Epoch, record.AnsweredHeight = max(epoch, previous.Epoch), height; !record.exceeds(previous) {
			return nil
		}
		return statefile.WriteJSON(c.getLeasePath(heightFileName), record)
	})
}

// ReadAnsweredHeight returns the highest height at which a command in this directory got an answer.
func (c *Client) ReadAnsweredHeight() uint64 { return c.readHeightRecord().AnsweredHeight }
