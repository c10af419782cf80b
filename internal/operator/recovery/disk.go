package recovery

import (
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storedstate"
)

// Lock is a durable lock above a disk's accepted height.
type Lock struct {
	Ballot  uint32     `json:"ballot"`
	BlockID chain.Hash `json:"block_id"`
	Parent  chain.Hash `json:"parent"`
}

// Survey is what one disk knows.
type Survey struct {
	Key chain.ValidatorID `json:"key"`
	ancestry.Head
	Locks []Lock `json:"locks"`
	// Votes has every undecided block of the log, with the ballot of the last vote for it.
	Votes []Lock `json:"votes,omitempty"`
	// Sequence is that of the last vote in the log.
	Sequence uint64 `json:"sequence,omitempty"`
	// StoredHeight is that of the highest accepted block. It is above Height if the chain has a gap.
	StoredHeight uint64 `json:"stored_height,omitempty"`
	// Fragments has the last block of each run of linked accepted blocks above such a gap.
	Fragments []ancestry.Head `json:"fragments,omitempty"`
	// MissingIDs name accepted blocks in such gaps.
	MissingIDs []chain.Hash `json:"missing_ids,omitempty"`
	// KnownEpoch is the greatest epoch that the disk or its host knows of.
	KnownEpoch uint32 `json:"known_epoch,omitempty"`

	// The host sets the remaining fields. VerdictEpoch is that of the lineage.Verdict, if there is one.
	VerdictEpoch *uint32        `json:"verdict_epoch,omitempty"`
	Starts       lineage.Starts `json:"starts,omitempty"`
	// ErasedKeys is the result of host.Local.ListErasedKeys.
	ErasedKeys []chain.ValidatorID `json:"erased_keys,omitempty"`
}

// Disk is the data directory of a stopped node.
type Disk struct {
	store   *store.Store
	genesis *chain.Genesis
	// ruleTable is storedstate.Reader.RuleTable.
	ruleTable ledger.RuleTable
	// base is the newest snapshot, or the genesis with height 0.
	base snapshot.Manifest
	// accepted holds the blocks after base. The log accepts those up to loggedHeight. The rest come
	// from the history, which is ahead of a log that was lost or quarantined.
	accepted     []*chain.Block
	loggedHeight uint64
	// blocks holds every block after base, on any branch.
	blocks      map[chain.Hash]*chain.Block
	locks       []chain.Record
	voteBallots map[chain.Hash]uint32
	// salvaged holds, by height, the accepted blocks above loggedHeight that are in blocks.
	salvaged   map[uint64]*chain.Block
	missingIDs []chain.Hash
	sequence   uint64
}

// LoadDisk reads an open Store.
func LoadDisk(source *store.Store, genesis *chain.Genesis) (*Disk, error) {
	disk := &Disk{store: source, genesis: genesis, base: snapshot.Manifest{BlockID: genesis.Hash}, blocks: map[chain.Hash]*chain.Block{}}
	disk.voteBallots, disk.salvaged = map[chain.Hash]uint32{}, map[uint64]*chain.Block{}
	if manifests := source.Snapshots.List(); len(manifests) > 0 {
		disk.base = manifests[0]
	}
	if err := source.Log.Replay(disk.replayRecord); err != nil {
		return nil, err
	}
	disk.loggedHeight, _ = disk.getHead()
	if err := disk.salvageBlocks(); err != nil {
		return nil, err
	}
	for {
		height, id := disk.getHead()
		block, err := disk.readAccepted(height + 1)
		if block == nil || block.Parent != id {
			return disk, err
		}
		disk.accepted = append(disk.accepted, block)
	}
}

// isMissing reports whether err says that the history lacks a block, or holds it damaged.
func isMissing(err error) bool {
	_, isDamaged := errors.AsType[*storage.DamageError](err)
	return isDamaged || errors.Is(err, storage.ErrNotStored)
}

// readHistory returns nil if the history lacks height, or holds it damaged.
func (d *Disk) readHistory(height uint64) (*chain.Block, error) {
	executed, err := d.store.History.ReadBlock(height)
	if isMissing(err) {
		return nil, nil
	}
	return executed.Block, err
}

func (d *Disk) getHead() (height uint64, id chain.Hash) {
	if len(d.accepted) == 0 {
		return d.base.Height, d.base.BlockID
	}
	head := d.accepted[len(d.accepted)-1]
	return head.Height, head.ID
}

func (d *Disk) replayRecord(record chain.Record) error {
	d.sequence = max(d.sequence, record.Sequence)
	if height, _ := d.getHead(); record.Height <= height {
		return nil
	}
	if d.noteRecord(record); record.Kind != chain.AcceptRecord {
		return nil
	}
	if d.blocks[record.BlockID] == nil {
		return fmt.Errorf("the log accepts block %d (%s), but does not hold it", record.Height, record.BlockID)
	}
	return d.acceptBlock(d.blocks[record.BlockID])
}

func (d *Disk) noteRecord(record chain.Record) {
	switch record.Kind {
	case chain.BlockRecord:
		d.blocks[record.BlockID] = record.Block
	case chain.LockRecord:
		d.locks = append(d.locks, record)
	case chain.VoteRecord:
		d.voteBallots[record.BlockID] = max(d.voteBallots[record.BlockID], record.Ballot)
	}
}

func (d *Disk) acceptBlock(block *chain.Block) error {
	if height, id := d.getHead(); block.Height != height+1 || block.Parent != id {
		return fmt.Errorf("block %d (%s) does not extend this disk's block %d (%s)", block.Height, block.ID, height, id)
	}
	d.accepted = append(d.accepted, block)
	return nil
}

// TakeSurvey reports the disk's key, accepted head and locks. It first restores quarantined history up
// to d.base, which may replace the key.
func (d *Disk) TakeSurvey() (survey Survey, err error) {
	if err := d.store.RestoreQuarantinedHistory(d.base.Height); err != nil {
		return Survey{}, err
	}
	survey.Key, survey.Sequence = d.store.GetIdentity(), d.sequence
	survey.Height, survey.BlockID = d.getHead()
	for _, lock := range d.locks {
		if block := d.blocks[lock.BlockID]; block != nil && block.Height > survey.Height {
			survey.Locks = append(survey.Locks, Lock{lock.Ballot, block.ID, block.Parent})
		}
	}
	for id, block := range d.blocks {
		if block.Height > survey.Height {
			survey.Votes = append(survey.Votes, Lock{d.voteBallots[id], id, block.Parent})
		}
	}
	highest := d.readHighestHeader()
	survey.StoredHeight, survey.KnownEpoch, survey.MissingIDs = highest.Height, highest.Epoch, d.missingIDs
	for height := range d.salvaged {
		survey.StoredHeight = max(survey.StoredHeight, height)
	}
	if len(d.accepted) > 0 {
		survey.Epoch = d.accepted[len(d.accepted)-1].Epoch
	} else if d.base.Height > 0 {
		state, err := d.decodeSnapshot(d.base.Height)
		if err != nil {
			return Survey{}, err
		}
		survey.Epoch = state.Epoch
	}
	survey.Fragments, err = d.listFragments(survey.Head)
	return survey, err
}

func (d *Disk) decodeSnapshot(height uint64) (*execution.State, error) {
	return storedstate.Reader{Genesis: d.genesis, Store: d.store}.DecodeSnapshot(height)
}

// GetLockedBlock returns the encoded block of one of the Survey's locks or votes.
func (d *Disk) GetLockedBlock(id chain.Hash) ([]byte, error) {
	if d.blocks[id] == nil {
		return nil, fmt.Errorf("the log holds no block %s", id)
	}
	return d.blocks[id].Bytes(), nil
}

// ListRecentBlocks returns the encodings of the accepted blocks from fromHeight on, as far as the disk has them.
func (d *Disk) ListRecentBlocks(fromHeight uint64) (encodings [][]byte, err error) {
	for height, _ := d.getHead(); height >= max(fromHeight, 1); height-- {
		var block *chain.Block
		if block, err = d.readAccepted(height); block == nil {
			break
		}
		encodings = append(encodings, block.Bytes())
	}
	slices.Reverse(encodings)
	return encodings, err
}

// AcceptBlocks extends the disk's chain with consecutive blocks, in one atomic commit to its log.
// It skips the heights that the disk has, so it can be repeated. The node executes the blocks
// when it starts.
func (d *Disk) AcceptBlocks(blocks []*chain.Block) error {
	for _, block := range blocks {
		height, id := d.getHead()
		if block.Height < height || block.ID == id {
			continue
		}
		if err := d.acceptBlock(block); err != nil {
			return err
		}
	}
	// The log comes first, since it must replace the valid blocks of the files that go to quarantine.
	if err := d.store.Log.CommitAccepted(d.accepted[d.loggedHeight-d.base.Height:], d.sequence); err != nil {
		return err
	}
	if err := d.store.Log.SyncLogEnd(); err != nil {
		return err
	}
	return d.quarantineDroppedBlocks()
}
