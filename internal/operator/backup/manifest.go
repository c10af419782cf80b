// Package backup saves a running network at one height, and creates a new network from that.
//
// A backup is a manifest and the objects that it names, in an objectstore.Bucket. The manifest is written last,
// so an interrupted backup is none. Backups at one location share their objects, and are of one chain.
//
//	manifests/HEIGHT-BLOCKID-HASH    a manifest, in JSON
//	blocks/FIRST-LAST-BLOCKID-HASH   consecutive blocks and their outcomes, highest first, shared with a history store
//	ids/FIRST-LAST-HASH              the block IDs of a span that has discarded blocks
//	snapshots/HEIGHT-HASH            an encoded state, whose hash one of the blocks carries
//	network/NAME-HASH                the genesis, the accounts, the account seed, and the caller's files
//
// It holds no validator's key or votes, and no credential. A restored network has new ones, and begins an epoch.
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sort"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/objectstore"
)

const (
	formatVersion  = 1
	manifestPrefix = "manifests/"
)

// manifest describes one backup. Its strings are the keys of objects.
type manifest struct {
	Version     int           `json:"version"`
	Head        ancestry.Head `json:"head"`
	Genesis     string        `json:"genesis"`
	Accounts    string        `json:"accounts"`
	AccountSeed string        `json:"account_seed"`
	Snapshot    string        `json:"snapshot"`
	// Segments descend, and cover every height up to Head that the chain has not discarded.
	Segments []segment `json:"segments"`
	// IDLists is indexed by the first height of a span.
	IDLists map[uint64]string `json:"id_lists,omitempty"`
	// Files is indexed by a path within the network's directory.
	Files          map[string]string `json:"files,omitempty"`
	ClientAccounts accountset.Set    `json:"client_accounts,omitempty"`
	// UsesAPITLS is nil in a backup of release 4.
	UsesAPITLS *bool `json:"api_tls,omitempty"`
}

// segment describes an object with consecutive blocks.
type segment struct {
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
	// ParentID is the block below FirstHeight, and BlockID the one at LastHeight.
	ParentID chain.Hash `json:"parent_id"`
	BlockID  chain.Hash `json:"block_id"`
	Bytes    int64      `json:"bytes"`
	Key      string     `json:"key"`
	// IsUnchecked says that the source had not proven outcomes to which the blocks' headers do not commit.
	IsUnchecked bool `json:"is_unchecked,omitempty"`
}

func (s segment) getHeights() interval.Range {
	return interval.Range{First: s.FirstHeight, Last: s.LastHeight}
}

// decodeSegment checks that encoded holds blocks of which each is the parent of the one before. The result has no Key.
func decodeSegment(encoded []byte) (segment, []chain.ExecutedBlock, error) {
	blocks, err := history.DecodeBlocks(encoded)
	if err != nil || len(blocks) == 0 {
		return segment{}, nil, cmp.Or(err, errors.New("a segment must hold a block"))
	}
	lowest := blocks[0]
	for _, parent := range blocks[1:] {
		if lowest.Parent != parent.ID {
			return segment{}, nil, fmt.Errorf("block %d has parent %s, but is followed by block %d (%s)", lowest.Height, lowest.Parent, parent.Height, parent.ID)
		}
		lowest = parent
	}
	return segment{FirstHeight: lowest.Height, LastHeight: blocks[0].Height, ParentID: lowest.Parent, BlockID: blocks[0].ID, Bytes: int64(len(encoded))}, blocks, nil
}

// listMissingHeights returns those of heights that no segment covers, in ascending order.
func (m *manifest) listMissingHeights(heights interval.Range) []interval.Range {
	var covered []interval.Range
	for _, stored := range m.Segments {
		covered = append(covered, stored.getHeights())
	}
	return interval.Subtract([]interval.Range{heights}, interval.Merge(covered))
}

// findSegment returns the index of the segment that holds height, or that at which one would be inserted.
func (m *manifest) findSegment(height uint64) (index int, isFound bool) {
	index = sort.Search(len(m.Segments), func(i int) bool { return m.Segments[i].FirstHeight <= height })
	return index, index < len(m.Segments) && m.Segments[index].LastHeight >= height
}

func (m *manifest) sumBlockBytes() (size int64) {
	for _, stored := range m.Segments {
		size += stored.Bytes
	}
	return size
}

func (m *manifest) write(ctx context.Context, bucket *objectstore.Bucket) (key string, err error) {
	encoded, err := json.Marshal(m)
	if err != nil {
		return "", err
	}
	return bucket.Write(ctx, formatManifestPrefix(m.Head.Height, m.Head.BlockID), encoded)
}

func formatManifestPrefix(height uint64, blockID chain.Hash) string {
	return fmt.Sprintf("%s%016d-%s-", manifestPrefix, height, blockID)
}

func readManifest(ctx context.Context, bucket *objectstore.Bucket, key string) (decoded manifest, err error) {
	encoded, err := bucket.Read(ctx, key)
	if err != nil {
		return manifest{}, err
	}
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return manifest{}, fmt.Errorf("decode %s: %w", key, err)
	}
	if decoded.Version != formatVersion {
		return manifest{}, fmt.Errorf("%s has format version %d, expected %d: use the release that wrote it", key, decoded.Version, formatVersion)
	}
	return decoded, nil
}

// listedBackup is what the key of a manifest states.
type listedBackup struct {
	key     string
	height  uint64
	blockID chain.Hash
}

// listBackups returns the backups in bucket, the highest last. It skips every other file, such as the temporary one of a killed backup.
func listBackups(ctx context.Context, bucket *objectstore.Bucket) (backups []listedBackup, err error) {
	objects, err := bucket.ListObjects(ctx, manifestPrefix)
	for _, object := range objects {
		key := object.Key
		listed, blockID := listedBackup{key: key}, ""
		if _, err := fmt.Sscanf(key, manifestPrefix+"%d-%64s-", &listed.height, &blockID); err != nil || listed.blockID.UnmarshalText([]byte(blockID)) != nil {
			continue
		}
		if len(key) == len(formatManifestPrefix(listed.height, listed.blockID))+len(chain.Hash{}.String()) {
			backups = append(backups, listed)
		}
	}
	return backups, err
}
