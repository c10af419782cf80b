package p2p

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/clock/clocktest"
	"rowena.example/snownet/internal/platform/credential"
)

func TestRotationKeepsPeersAndEndsTheStreamsOfOneThatMissedIt(t *testing.T) {
	t.Parallel()
	owner := credential.NewOwner()
	configs := []Config{newTestConfig(1), newTestConfig(2), newTestConfig(3)}
	var nodes []*testNode
	for _, config := range configs {
		if config.Credential = owner.IssueHost(credential.SharedHostName); len(nodes) > 0 {
			config.BootstrapAddresses = []string{nodes[0].address}
		}
		nodes = append(nodes, startNode(t, config))
	}
	waitForFullMesh(t, nodes...)
	first, second, outdated := nodes[0], nodes[1], nodes[2]
	outdated.requireEcho(t, 1)
	for owner = owner.BeginRotation(); ; owner = owner.AdvanceRotation() {
		for _, node := range []*testNode{first, second} {
			node.SetCredential(owner.IssueHost(credential.SharedHostName))
			first.sendText(2, "there")
			second.sendText(1, "back")
			require.Equal(t, "there back", string((<-second.datagrams).Payload)+" "+string((<-first.datagrams).Payload))
		}
		if !owner.IsRotating() {
			break
		}
	}
	clocktest.WaitUntil(t, testTimeout, "the open stream is refused", func() bool {
		_, err := outdated.Call(t.Context(), 1, "echo", nil)
		return err != nil
	})
	second.requireEcho(t, 1)
	_, _, err := newPacketCodec(first.GetCredential(), testGenesis).decodePacket(newPacketCodec(outdated.GetCredential(), testGenesis).encodePacket(nil, packetHeader{sender: 3}, nil))
	require.ErrorIs(t, err, errUnauthenticated)
}
