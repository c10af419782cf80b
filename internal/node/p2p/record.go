package p2p

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"net/netip"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/step"
)

// maxRecordSize lets a gossip request hold a digest and any record, and a reply any two records.
const maxRecordSize = 640

// Peer is what a node publishes about itself.
type Peer struct {
	chain.Validator
	// Address is the IP address and port of the node's UDP and TCP socket.
	Address string `json:"address"`
	APIURL  string `json:"api_url,omitempty"`
	Archive bool   `json:"archive,omitempty"`
	Release string `json:"release,omitempty"`
	step.Profile
	// LastHeard is set by ListPeers: the latest time, on this node's monotonic clock, at which
	// this node or a gossip partner is known to have heard from the peer.
	LastHeard time.Time `json:"-"`
}

// record is one version of a Peer. Of two records with the same name, the higher Version wins.
// Only the node itself creates versions.
type record struct {
	Peer
	Version uint64 `json:"version"`
}

// agedRecord is a record in transit. age is the time since its node was last heard from.
type agedRecord struct {
	record
	age time.Duration
}

func (r *record) validate() error {
	if err := r.Validate(); err != nil {
		return err
	}
	if r.Version == 0 {
		return fmt.Errorf("record of node %s has version 0", r.Name)
	}
	if _, err := netip.ParseAddrPort(r.Address); err != nil {
		return fmt.Errorf("address %q of node %s: %w", r.Address, r.Name, err)
	}
	if max(len(r.Address), len(r.APIURL), len(r.Release)) > wire.MaxStringLength || r.getEncodedSize() > maxRecordSize {
		return fmt.Errorf("address, API URL and release of node %s must have at most %d bytes each and fit a record of %d bytes",
			r.Name, wire.MaxStringLength, maxRecordSize)
	}
	return nil
}

func (r *record) getEncodedSize() int {
	const fixedSize = 4 + 8 + 8 + 5 + 16 + 1 // ageMs, version, ID, five string lengths, profile, archive
	return fixedSize + len(r.Name) + len(r.Site) + len(r.Address) + len(r.APIURL) + len(r.Release)
}

func (r *record) appendEncoded(buffer []byte, age time.Duration) []byte {
	// Rounding up keeps a record from getting younger each time it is forwarded.
	buffer = binary.BigEndian.AppendUint32(buffer, encodeMilliseconds(age))
	buffer = r.AppendEncoded(binary.BigEndian.AppendUint64(buffer, r.Version))
	buffer = wire.AppendString(wire.AppendString(wire.AppendString(buffer, r.Address), r.APIURL), r.Release)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(r.Machine)), r.Build)
	if r.Archive {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func readRecord(reader *wire.Reader) agedRecord {
	var r agedRecord
	r.age, r.Version, r.Validator = readMilliseconds(reader), reader.ReadUint64(), chain.ReadValidator(reader)
	r.Address, r.APIURL, r.Release = reader.ReadString(), reader.ReadString(), reader.ReadString()
	r.Machine, r.Build, r.Archive = step.MachineID(reader.ReadUint64()), reader.ReadUint64(), reader.ReadUint8() != 0
	if err := r.validate(); err != nil {
		reader.Fail("peer record: %w", err)
	}
	return r
}

// encodeMilliseconds rounds duration up and clamps it to the range of a four-byte field.
func encodeMilliseconds(duration time.Duration) uint32 {
	clamped := min(max(duration, 0), math.MaxUint32*time.Millisecond)
	return uint32((clamped + time.Millisecond - 1) / time.Millisecond)
}

func readMilliseconds(reader *wire.Reader) time.Duration {
	return time.Duration(reader.ReadUint32()) * time.Millisecond
}

// computeFingerprint returns a 24-bit hash of the ID and version above a low byte of 1, so that
// the low byte of a sum of fingerprints counts the records.
func (r *record) computeFingerprint() uint32 {
	var key [16]byte
	binary.BigEndian.PutUint64(key[:], uint64(r.ID))
	binary.BigEndian.PutUint64(key[8:], r.Version)
	hash := chain.ComputeHash(key[:])
	return binary.BigEndian.Uint32(hash[:])<<8 | 1
}

// computeSiteTag returns the fixed-size form of a site name that datagram headers carry.
func computeSiteTag(site string) uint32 { return crc32.ChecksumIEEE([]byte(site)) }
