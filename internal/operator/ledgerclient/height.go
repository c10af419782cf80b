package ledgerclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/lineage"
)

const (
	heightVersion  = 1
	heightFileName = "height.json"
	// maxEpochReportAge is less than the duration of a recovery.
	maxEpochReportAge = 2 * time.Second
)

// heightRecord is the contents of heightFileName. The files INDEX.json, which release 1 wrote for
// each of its nonce partitions, have the same fields.
type heightRecord struct {
	Version     int        `json:"version"`
	GenesisHash chain.Hash `json:"genesis_hash"`
	// Epoch is the latest epoch in which the chain was found shorter than an earlier record.
	Epoch          uint32 `json:"epoch,omitempty"`
	AnsweredHeight uint64 `json:"answered_height"`
	// DroppedCount is the number of blocks up to AnsweredHeight that recoveries have since dropped. Reads ignore it,
	// because a node of the old epoch may still answer.
	DroppedCount uint64 `json:"dropped_count,omitempty"`
	// AnswerEpoch is the epoch that served when AnsweredHeight was recorded, or nil if that is unknown.
	AnswerEpoch *uint32 `json:"answer_epoch,omitempty"`
	// ServingEpoch is the last epoch that a command found serving, at any height.
	ServingEpoch uint32 `json:"serving_epoch,omitempty"`
}

// epochReport is the client.Status.Epoch of a serving node.
type epochReport struct {
	epoch      *uint32
	receivedAt time.Time
}

func (r heightRecord) exceeds(other heightRecord) bool {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.AnsweredHeight, other.AnsweredHeight), cmp.Compare(r.DroppedCount, other.DroppedCount)) > 0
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

// ReadMinEpoch returns the greatest epoch that the directory records, or that the last probe found serving.
func (c *Client) ReadMinEpoch() (uint32, error) {
	epoch, err := c.network.GetAnnouncedEpoch()
	record := c.readHeightRecord()
	if record.AnswerEpoch != nil {
		epoch = max(epoch, *record.AnswerEpoch)
	}
	if report := c.servingEpoch.Load(); report != nil && report.epoch != nil {
		epoch = max(epoch, *report.epoch)
	}
	return max(epoch, record.Epoch, record.ServingEpoch), err
}

// RecordHeight makes every later read in this directory reflect the block at height.
func (c *Client) RecordHeight(ctx context.Context, height uint64) error {
	return c.recordHeightInEpoch(ctx, 0, height)
}

// recordHeightInEpoch discards the recorded height if epoch is above the recorded one.
func (c *Client) recordHeightInEpoch(ctx context.Context, epoch uint32, height uint64) error {
	return c.runLocked(ctx, func() error {
		previous := c.readHeightRecord()
		if initial := c.initialEpoch.Load(); epoch == 0 && initial != nil && *initial < previous.Epoch && height > previous.AnsweredHeight {
			// height may be that of a dropped block, which the new epoch need not have reached.
			height = min(height, c.findServingHeight(context.WithoutCancel(ctx)))
		}
		record := previous
		if record.Epoch, record.AnsweredHeight, record.DroppedCount = max(epoch, previous.Epoch), height, 0; !record.exceeds(previous) {
			report := c.servingEpoch.Load()
			if report == nil || report.epoch == nil || *report.epoch <= previous.ServingEpoch {
				return nil
			}
			previous.ServingEpoch = *report.epoch
			return statefile.WriteJSON(c.getLeasePath(heightFileName), previous)
		}
		if record.AnswerEpoch = c.findServingEpoch(context.WithoutCancel(ctx)); record.AnswerEpoch != nil {
			record.ServingEpoch = *record.AnswerEpoch
		}
		return statefile.WriteJSON(c.getLeasePath(heightFileName), record)
	})
}

// findServingEpoch returns the epoch that the last probe found, or nil. It repeats an old probe, since a recovery may have followed it.
func (c *Client) findServingEpoch(ctx context.Context) *uint32 {
	if report := c.servingEpoch.Load(); report == nil {
		return nil
	} else if time.Since(report.receivedAt) > maxEpochReportAge {
		_, _ = c.probeNodes(ctx, probeCount) // If no node serves, the earlier report stays.
	}
	return c.servingEpoch.Load().epoch
}

// findServingHeight returns the greatest accepted height in a sample of the serving nodes, or 0 if none answers.
func (c *Client) findServingHeight(ctx context.Context) uint64 {
	nodes, _ := c.probeNodes(ctx, probeCount)
	if index := slices.IndexFunc(nodes, probedNode.isServing); index >= 0 {
		return nodes[index].status.AcceptedHeight
	}
	return 0
}

// ReadAnsweredHeight returns the highest height at which a command in this directory got an answer,
// less the blocks that RecordRecovery has recorded as dropped.
func (c *Client) ReadAnsweredHeight() uint64 {
	record := c.readHeightRecord()
	return record.AnsweredHeight - record.DroppedCount
}

// ReadAnsweredHeightInEpoch is ReadAnsweredHeight, also less the blocks that the recoveries up to chainEpoch have dropped.
// Another directory may have run those.
func (c *Client) ReadAnsweredHeightInEpoch(starts lineage.Starts, chainEpoch uint32) uint64 {
	record := c.readHeightRecord()
	height := record.AnsweredHeight - record.DroppedCount
	if record.AnswerEpoch == nil || *record.AnswerEpoch > chainEpoch {
		return height
	}
	return starts.FindCommonHeight(chainEpoch, *record.AnswerEpoch, height)
}

// RecordRecovery records that a recovery has dropped the blocks above keptHeight.
func (c *Client) RecordRecovery(ctx context.Context, keptHeight uint64) error {
	if c.ReadAnsweredHeight() <= keptHeight {
		return nil
	}
	return c.runLocked(ctx, func() error {
		record := c.readHeightRecord()
		record.DroppedCount = max(record.DroppedCount, record.AnsweredHeight-min(record.AnsweredHeight, keptHeight))
		return statefile.WriteJSON(c.getLeasePath(heightFileName), record)
	})
}
