package ledgerclient

import (
	"context"
	"maps"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	keptNoncesVersion = 1
	// keptNoncesFileName lacks the extension .json, which marks a heightRecord.
	keptNoncesFileName = "kept.nonces"
)

// NonceRanges maps an account to its lowest and highest nonce in a trace.
type NonceRanges map[uint32][2]uint64

type keptNoncesRecord struct {
	Version     int         `json:"version"`
	GenesisHash chain.Hash  `json:"genesis_hash"`
	Ranges      NonceRanges `json:"ranges"`
}

// ReadKeptNonces returns the ranges that RecordKeptNonces has stored, or none if their file cannot be read.
func (c *Client) ReadKeptNonces() NonceRanges {
	record, err := statefile.ReadJSON[keptNoncesRecord](c.getLeasePath(keptNoncesFileName))
	if err != nil || record.Version != keptNoncesVersion || record.GenesisHash != c.Genesis.Hash || record.Ranges == nil {
		return NonceRanges{}
	}
	return record.Ranges
}

// RecordKeptNonces stores the ranges that a replay sends without renumbering, and deletes those of renumberedAccounts.
func (c *Client) RecordKeptNonces(ctx context.Context, kept NonceRanges, renumberedAccounts []uint32) error {
	if len(kept) == 0 && len(renumberedAccounts) == 0 {
		return nil
	}
	return c.runLocked(ctx, func() error {
		ranges := c.ReadKeptNonces()
		previousCount := len(ranges)
		for _, account := range renumberedAccounts {
			delete(ranges, account)
		}
		if len(kept) == 0 && len(ranges) == previousCount {
			return nil
		}
		maps.Copy(ranges, kept)
		return statefile.WriteJSON(c.getLeasePath(keptNoncesFileName), keptNoncesRecord{keptNoncesVersion, c.Genesis.Hash, ranges})
	})
}
