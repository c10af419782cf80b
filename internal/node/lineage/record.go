package lineage

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// maxRetiredKeys bounds Record.RetiredKeys. The oldest is dropped.
const maxRetiredKeys = 256

// maxMembers bounds Record.Members. Keys are random, so the sample misses a quorum with a probability below 2^-32.
const maxMembers = 32

// Record is what a node knows regardless of its data directory.
type Record struct {
	// Epoch is the greatest epoch that the node has been in, or that a recovery has announced to it.
	// The node neither votes nor serves in a lower one.
	Epoch  uint32 `json:"epoch"`
	Starts Starts `json:"starts,omitempty"`
	// MemberKey is the last key with which the node served as a member of the roster, and RetiredKeys
	// are the earlier ones.
	MemberKey   chain.ValidatorID   `json:"member_key,omitzero"`
	RetiredKeys []chain.ValidatorID `json:"retired_keys,omitempty"`
	// Members is a sample of the roster in which the node last served. It lets a recovery find a running
	// quorum that no surviving data directory knows of.
	Members []p2p.Peer `json:"members,omitempty"`
}

// File is the stored Record of one node. It is safe for concurrent use within one process.
type File struct {
	files      vfs.FileSystem
	path       string
	writeMutex sync.Mutex
	record     atomic.Pointer[Record]
	// lacksChecksum makes the next update write the file. writeMutex guards it.
	lacksChecksum bool
}

// Open reads the Record of a node. With an error it returns a usable File whose Record is empty.
// Only a *storage.DamageError shows that the Record is lost.
// Nodes of several networks may share markDirectory.
func Open(files vfs.FileSystem, markDirectory, nodeName string, genesisHash chain.Hash) (*File, error) {
	file := &File{files: files, path: filepath.Join(markDirectory, fmt.Sprintf("%s-%.16s.json", nodeName, genesisHash))}
	data, err := storage.ReadRequiredFile(vfs.OS{}, file.path)
	var stored storedRecord
	if err == nil {
		if stored, err = decodeRecord(data); err != nil {
			stored, err = storedRecord{}, &storage.DamageError{Path: file.path, Reason: err.Error()}
		}
	}
	file.lacksChecksum = err == nil && stored.Checksum == nil
	if file.record.Store(&stored.Record); errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	return file, err
}

// storedRecord is the file's contents. Checksum is nil if a release that has none wrote the file.
type storedRecord struct {
	Record
	Checksum *uint32 `json:"checksum,omitempty"`
}

// computeChecksum covers the compact JSON of every other field in data, also of one that this release does not know.
func computeChecksum(data []byte) (uint32, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		return 0, err
	}
	delete(fields, "checksum")
	compact, err := json.Marshal(fields)
	return crc32.ChecksumIEEE(compact), err
}

func decodeRecord(data []byte) (stored storedRecord, err error) {
	if err := json.Unmarshal(data, &stored); err != nil || stored.Checksum == nil {
		return stored, err
	}
	checksum, err := computeChecksum(data)
	if err == nil && checksum != *stored.Checksum {
		err = fmt.Errorf("its checksum is %d, expected %d", checksum, *stored.Checksum)
	}
	return stored, err
}

// GetRecord returns the Record, whose slices the caller must not modify.
func (f *File) GetRecord() Record { return *f.record.Load() }

// RecordEpoch raises Record.Epoch to epoch, and adds starts.
func (f *File) RecordEpoch(epoch uint32, starts Starts) error {
	return f.updateRecord(func(record *Record) {
		record.Epoch, record.Starts = max(record.Epoch, epoch), record.Starts.Merge(starts)
	})
}

// RecordMemberKey sets Record.MemberKey, and retires the previous one.
func (f *File) RecordMemberKey(key chain.ValidatorID) error {
	return f.updateRecord(func(record *Record) {
		if record.MemberKey != 0 && record.MemberKey != key {
			kept := record.RetiredKeys[max(0, len(record.RetiredKeys)+1-maxRetiredKeys):]
			record.RetiredKeys = append(slices.Clone(kept), record.MemberKey)
		}
		record.MemberKey = key
	})
}

// RecordMembers keeps the members with the lowest keys, so that few joins cause a write. It modifies members.
func (f *File) RecordMembers(members []p2p.Peer) error {
	slices.SortFunc(members, func(a, b p2p.Peer) int { return cmp.Compare(a.ID, b.ID) })
	var sample []p2p.Peer
	for _, member := range members[:min(len(members), maxMembers)] {
		member.LastHeard = time.Time{}
		sample = append(sample, member)
	}
	return f.updateRecord(func(record *Record) { record.Members = sample })
}

// IsRetired reports whether a later key of the node has replaced key in the roster.
func (f *File) IsRetired(key chain.ValidatorID) bool {
	return slices.Contains(f.GetRecord().RetiredKeys, key)
}

// updateRecord writes the file only if change modifies the Record.
func (f *File) updateRecord(change func(*Record)) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	record := f.GetRecord()
	if change(&record); reflect.DeepEqual(record, f.GetRecord()) && !f.lacksChecksum {
		return nil
	}
	data, encodingErr := json.Marshal(record)
	checksum, checksumErr := computeChecksum(data)
	if err := cmp.Or(encodingErr, checksumErr); err != nil {
		return err
	} else if err := statefile.WriteJSON(f.files, f.path, storedRecord{record, &checksum}); err != nil {
		return err
	}
	f.lacksChecksum = false
	f.record.Store(&record)
	return nil
}
