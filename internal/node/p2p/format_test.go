package p2p

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/vfs"
)

func TestNodeJoinsWithACredentialFromAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credential.pem")
	require.NoError(t, testCredential.Write(vfs.OS{}, path))
	config := newTestConfig(2, startNode(t, newTestConfig(1)).address)
	var err error
	config.Credential, err = credential.Read(path)
	require.NoError(t, err)
	node := startNode(t, config)
	clocktest.WaitUntil(t, testTimeout, "the node has joined", func() bool { return len(node.ListPeers()) == 1 })
	node.requireEcho(t, 1)
}

func TestTLSIgnoresWallClocksAndRequiresAClientCertificate(t *testing.T) {
	runHandshake := func(year int, hasCertificate bool) error {
		serverConfig, clientConfig := testCredential.ServerTLSConfig(), testCredential.ClientTLSConfig()
		serverConfig.Time = func() time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
		clientConfig.Time = serverConfig.Time
		if !hasCertificate {
			clientConfig.Certificates = nil
		}
		serverEnd, clientEnd := net.Pipe()
		var client sync.WaitGroup
		defer client.Wait()
		client.Go(func() { _, _ = io.Copy(io.Discard, tls.Client(clientEnd, clientConfig)) })
		return errors.Join(tls.Server(serverEnd, serverConfig).Handshake(), serverEnd.Close())
	}
	require.NoError(t, runHandshake(1970, true))
	require.NoError(t, runHandshake(2500, true))
	requireErrorContains(t, runHandshake(2030, false), "certificate")
}

// FuzzDecodePacket checks that any payload round-trips, and that no changed bit is accepted.
func FuzzDecodePacket(f *testing.F) {
	for bitIndex := range uint(8 * (headerSize + 1 + macSize)) {
		f.Add([]byte{1}, bitIndex)
	}
	codec := newPacketCodec(testCredential, testGenesis)
	f.Fuzz(func(t *testing.T, payload []byte, bitIndex uint) {
		if _, _, err := codec.decodePacket(payload); err == nil {
			t.Fatal("accepted a datagram without a MAC")
		}
		payload = payload[:min(len(payload), MaxDatagramSize)]
		expected := packetHeader{kindPayload, 2, 3, 4, 5, 6, 7}
		data := codec.encodePacket(nil, expected, payload)
		header, body, err := codec.decodePacket(data)
		require.NoError(t, err)
		requireEqual(t, header == expected && bytes.Equal(body, payload) && len(data) <= 1400, true)
		data[bitIndex/8%uint(len(data))] ^= 1 << (bitIndex % 8)
		if _, _, err := codec.decodePacket(data); err == nil {
			t.Fatalf("accepted a datagram with bit %d changed", bitIndex)
		}
	})
}

func FuzzReceiveGossip(f *testing.F) {
	newNode := func(self record) *gossiper { return newGossiper(newAddressBook(self, rand.New(rand.NewPCG(1, 2)))) }
	other := newNode(newTestRecord(2, "n2", 5, 2))
	other.setBootstrapAddresses(0, []netip.AddrPort{getSimulatedAddress(1)})
	f.Add(byte(kindGossipRequest), other.startRound(0)[0].body)
	f.Add(byte(kindGossipReply), other.book.self.record.appendEncoded(make([]byte, 16), 0))
	rival := newTestRecord(3, "n1", 9, 3)
	f.Add(byte(kindGossipRecords), rival.appendEncoded(nil, time.Second))
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		node := newNode(newTestRecord(1, "n1", 5, 1))
		replies, _ := node.receiveGossip(0, time.Time{}, incomingPacket{header: packetHeader{kind: packetKind(kind), sender: 2}, body: body})
		for _, sent := range append(replies, node.startRound(time.Second)...) {
			_, err := parseGossip(sent.kind, sent.body)
			require.NoError(t, err)
			requireEqual(t, len(sent.body) <= MaxDatagramSize, true)
		}
		requireEqual(t, node.book.byName["n1"], node.book.self)
	})
}

func FuzzReadStream(f *testing.F) {
	valid := hello{version: ProtocolVersion, genesisHash: testGenesis, purpose: purposeCall, receiver: 1, sender: newTestRecord(2, "n2", 5, 2)}
	for _, body := range [][]byte{valid.encode(), []byte("\x00\x00\x10\x00\x04echorequest")} {
		var buffer bytes.Buffer
		require.NoError(f, writeFrame(&buffer, 3, [][]byte{body}))
		f.Add(buffer.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		received, err := readFrame(bytes.NewReader(data), maxHelloSize)
		if err != nil {
			return
		}
		requireEqual(t, bytes.HasPrefix(data[frameHeaderSize:], received.body), true)
		if parsed, err := parseHello(received.body); err == nil {
			reparsed, err := parseHello(parsed.encode())
			require.NoError(t, err)
			requireEqual(t, *reparsed, *parsed)
		}
		if request, err := parseCallRequest(received.body); err == nil {
			requireEqual(t, request.timeout <= maxCallTimeout && bytes.HasSuffix(received.body, request.payload), true)
		}
	})
}

func FuzzParsePeerFile(f *testing.F) {
	f.Add(requireValue(json.Marshal(peerFile{Version: peerFileVersion, GenesisHash: testGenesis, Peers: []record{newTestRecord(2, "n2", 5, 2)}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		book := newAddressBook(newTestRecord(1, "n1", 5, 1), rand.New(rand.NewPCG(1, 2)))
		records, _ := parsePeerFile(data, testGenesis)
		for _, cached := range records {
			book.mergeRecord(0, agedRecord{cached, listExpiry})
		}
		for _, loaded := range book.entries {
			requireEqual(t, loaded.route.address.IsValid(), true)
		}
	})
}
