package p2p

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"net/netip"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/platform/credential"
)

const (
	// MaxDatagramSize bounds the payload of a Datagram.
	MaxDatagramSize = 1336

	headerSize    = 42
	macSize       = 12
	maxPacketSize = headerSize + MaxDatagramSize + macSize
)

type packetKind uint8

const (
	kindPayload packetKind = iota + 1
	kindGossipRequest
	kindGossipReply
	kindGossipRecords
)

var (
	errMalformed       = errors.New("datagram has an invalid size, version or sender")
	errUnauthenticated = errors.New("datagram has an invalid MAC")
)

type packetHeader struct {
	kind             packetKind
	sender, receiver chain.ValidatorID
	side             uint64
	recordVersion    uint64
	siteTag          uint32
	// addressTag is computeAddressTag of the address in the sender's record.
	addressTag uint32
}

// packetCodec encodes and authenticates datagrams without allocating. The key binds a MAC to the
// credential and the genesis, and the header binds it to the sender and the receiver. A codec is
// not safe for concurrent use.
type packetCodec struct {
	credential *credential.Credential
	// macs has one key for each accepted secret, so two during a rotation. The codec sends with the first.
	macs []hash.Hash
	sum  [sha256.Size]byte
}

func newPacketCodec(own *credential.Credential, genesisHash chain.Hash) *packetCodec {
	codec := &packetCodec{credential: own}
	for _, secret := range own.ListSecrets() {
		key := requireValue(hkdf.Key(sha256.New, secret, genesisHash[:], "snownet datagram MAC v2", sha256.Size))
		codec.macs = append(codec.macs, hmac.New(sha256.New, key))
	}
	return codec
}

func (c *packetCodec) computeMAC(mac hash.Hash, data []byte) []byte {
	mac.Reset()
	mac.Write(data)
	return mac.Sum(c.sum[:0])[:macSize]
}

// isMACPrefix reports whether the MAC of data under any accepted secret begins with prefix.
func (c *packetCodec) isMACPrefix(data, prefix []byte) bool {
	return slices.ContainsFunc(c.macs, func(mac hash.Hash) bool { return hmac.Equal(prefix, c.computeMAC(mac, data)[:len(prefix)]) })
}

// encodeTaggedAddress returns the input of an address tag, which is shorter than any datagram.
func encodeTaggedAddress(address netip.AddrPort) []byte {
	ip := address.Addr().As16()
	return binary.BigEndian.AppendUint16(ip[:], address.Port())
}

// computeAddressTag returns a keyed hash of address.
func (c *packetCodec) computeAddressTag(address netip.AddrPort) uint32 {
	return binary.BigEndian.Uint32(c.computeMAC(c.macs[0], encodeTaggedAddress(address)))
}

func (c *packetCodec) isAddressTag(address netip.AddrPort, tag uint32) bool {
	return c.isMACPrefix(encodeTaggedAddress(address), binary.BigEndian.AppendUint32(nil, tag))
}

// encodePacket overwrites buffer with the datagram and returns it.
func (c *packetCodec) encodePacket(buffer []byte, header packetHeader, body []byte) []byte {
	buffer = append(buffer[:0], ProtocolVersion, byte(header.kind))
	for _, field := range [...]uint64{uint64(header.sender), uint64(header.receiver), header.side, header.recordVersion} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	buffer = binary.BigEndian.AppendUint32(buffer, header.siteTag)
	buffer = append(binary.BigEndian.AppendUint32(buffer, header.addressTag), body...)
	return append(buffer, c.computeMAC(c.macs[0], buffer)...)
}

// decodePacket authenticates data. The returned body aliases it.
func (c *packetCodec) decodePacket(data []byte) (packetHeader, []byte, error) {
	if len(data) < headerSize+macSize || len(data) > maxPacketSize || data[0] != ProtocolVersion {
		return packetHeader{}, nil, errMalformed
	}
	signed, mac := data[:len(data)-macSize], data[len(data)-macSize:]
	if !c.isMACPrefix(signed, mac) {
		return packetHeader{}, nil, errUnauthenticated
	}
	reader := wire.NewReader(signed[1:])
	header := packetHeader{
		kind:   packetKind(reader.ReadUint8()),
		sender: chain.ValidatorID(reader.ReadUint64()), receiver: chain.ValidatorID(reader.ReadUint64()),
		side: reader.ReadUint64(), recordVersion: reader.ReadUint64(), siteTag: reader.ReadUint32(), addressTag: reader.ReadUint32(),
	}
	if header.sender == 0 {
		return packetHeader{}, nil, errMalformed
	}
	return header, reader.ReadRest(), nil
}

// readOtherVersion returns the protocol version of a datagram that another version sent to receiver,
// or 0. Every version keeps the fields up to receiver. The datagram cannot be authenticated.
func readOtherVersion(data []byte, receiver chain.ValidatorID) uint8 {
	reader := wire.NewReader(data)
	version, _, _ := reader.ReadUint8(), reader.ReadUint8(), reader.ReadUint64()
	if chain.ValidatorID(reader.ReadUint64()) != receiver || version == ProtocolVersion {
		return 0
	}
	return version
}
