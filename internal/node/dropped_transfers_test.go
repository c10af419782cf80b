package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/engine"
)

func TestDroppedTransfersAreLogged(t *testing.T) {
	var output strings.Builder
	node := &Node{logger: slog.New(slog.NewTextHandler(&output, nil)), pendingTransfers: []engine.PendingTransfer{{IsDelegated: true}}}
	node.logDroppedTransfers()
	require.Empty(t, output.String())
	node.pendingTransfers = append(node.pendingTransfers, engine.PendingTransfer{})
	node.logDroppedTransfers()
	require.Contains(t, output.String(), "transfer_count=1")
}
