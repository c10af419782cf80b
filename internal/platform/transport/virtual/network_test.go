package virtual

import (
	"io"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/transport"
)

const testDelay = 25 * time.Millisecond

var clientAddress, serverAddress = netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")

func connectHosts(t *testing.T) (network *Network, dialed, accepted transport.Stream) {
	network = NewNetwork(testDelay)
	client := network.NewHost(clientAddress.Addr())
	_, err := client.DialStream(t.Context(), serverAddress)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	listener, _, err := network.NewHost(serverAddress.Addr()).BindPort(serverAddress)
	require.NoError(t, err)
	dialed, err = client.DialStream(t.Context(), serverAddress)
	require.NoError(t, err)
	accepted, err = listener.AcceptStream()
	require.NoError(t, err)
	return network, dialed, accepted
}

func TestStreamDeliversAllDataAfterACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, dialed, accepted := connectHosts(t)
		network.SetLink(clientAddress.Addr(), serverAddress.Addr(), Link{IsCut: true})
		expected := make([]byte, 3*windowBytes+1)
		for index := range expected {
			expected[index] = byte(index % 251)
		}
		go func() {
			_, _ = dialed.Write(expected) // The comparison below shows a failure.
			_ = dialed.Close()
		}()
		require.NoError(t, accepted.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err := accepted.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		network.SetLink(clientAddress.Addr(), serverAddress.Addr(), Link{Delay: testDelay})
		require.NoError(t, accepted.SetReadDeadline(time.Time{}))
		actual, err := io.ReadAll(accepted)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestAcknowledgementTimeoutAbortsACutStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, dialed, _ := connectHosts(t)
		network.SetLink(clientAddress.Addr(), serverAddress.Addr(), Link{IsCut: true})
		require.NoError(t, dialed.SetAcknowledgementTimeout(time.Second))
		sentAt := time.Now()
		_, err := dialed.Write([]byte{1})
		require.NoError(t, err)
		_, err = dialed.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ETIMEDOUT)
		require.Equal(t, time.Second, time.Since(sentAt))
	})
}

func TestDatagramIsDelayedOrDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := NewNetwork(testDelay)
		_, sender, err := network.NewHost(clientAddress.Addr()).BindPort(clientAddress)
		require.NoError(t, err)
		_, receiver, err := network.NewHost(serverAddress.Addr()).BindPort(serverAddress)
		require.NoError(t, err)
		sentAt := time.Now()
		sender.SendBatch([]transport.Packet{{Address: serverAddress, Data: []byte("truncated")}})
		network.SetLink(clientAddress.Addr(), serverAddress.Addr(), Link{IsCut: true})
		sender.SendBatch([]transport.Packet{{Address: serverAddress, Data: []byte("lost")}})
		time.AfterFunc(time.Minute, func() { _ = receiver.Close() })

		batches := map[time.Duration][]transport.Packet{}
		require.Error(t, receiver.ReceiveBatches(5, 0, func(batch []transport.Packet, _ time.Duration) {
			if batches[time.Since(sentAt)] = batch; len(batch) > 0 {
				receiver.WakeBy(sentAt.Add(time.Second))
			}
		}))
		require.Equal(t, map[time.Duration][]transport.Packet{testDelay: {{Address: clientAddress, Data: []byte("trunc")}}, time.Second: {}}, batches)
	})
}
