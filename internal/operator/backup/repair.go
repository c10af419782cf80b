package backup

import (
	"context"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/objectstore"
)

// repairBackups writes each missing or damaged object with blocks of earlier again, from the blocks of s.
// A node's files have other boundaries than those from which such an object was cut, so s may not name it.
func (s *saver) repairBackups(ctx context.Context, earlier []listedBackup) error {
	isChecked := map[string]bool{}
	for _, stored := range s.Segments {
		isChecked[stored.Key] = true
	}
	for _, listed := range earlier {
		other, err := readManifest(ctx, s.bucket, listed.key)
		if err != nil && !objectstore.IsRepairable(err) {
			return err
		}
		for _, stored := range other.Segments {
			if isChecked[stored.Key] {
				continue
			}
			isChecked[stored.Key] = true
			if isIntact, err := s.repairSegment(ctx, stored); err != nil {
				return err
			} else if !isIntact {
				s.network.ReportProgress("the backup at height %d lacks an intact object %s, and the network no longer has its contents", listed.height, stored.Key)
			}
		}
	}
	return nil
}

// repairSegment reports whether the object of damaged is intact when it returns.
func (c *contents) repairSegment(ctx context.Context, damaged segment) (isIntact bool, err error) {
	if _, err := c.bucket.Read(ctx, damaged.Key); !objectstore.IsRepairable(err) {
		return err == nil, err
	}
	var selected []chain.ExecutedBlock
	for index, _ := c.findSegment(damaged.LastHeight); index < len(c.Segments) && c.Segments[index].LastHeight >= damaged.FirstHeight; index++ {
		blocks, err := c.readBlocks(ctx, c.Segments[index])
		if err != nil {
			return false, err
		}
		for _, block := range blocks {
			if damaged.getHeights().Contains(block.Height) {
				selected = append(selected, block)
			}
		}
	}
	keyPrefix, encoded := history.FormatBlockObjectPrefix(damaged.getHeights(), damaged.BlockID), history.EncodeBlocks(selected)
	if objectstore.FormatKey(keyPrefix, encoded) != damaged.Key {
		return false, nil
	}
	_, err = c.bucket.Write(ctx, keyPrefix, encoded)
	return err == nil, err
}
