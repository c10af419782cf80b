package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"rowena.example/snownet/internal/platform/diagnostics"
)

// servePprof serves Go's profiles until ctx ends.
func servePprof(ctx context.Context, address string) error {
	server := &http.Server{Addr: address, Handler: diagnostics.NewProfileMux(), ReadHeaderTimeout: 5 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("cannot serve profiles at %s: %w", address, err)
	}
	return nil
}

// serveDiagnostics answers the node's host until ctx ends. The validator does not depend on it, so it never fails.
func (n *Node) serveDiagnostics(ctx context.Context) error {
	if os.Getenv(diagnostics.EnabledVariable) == "" {
		return nil
	}
	if err := diagnostics.Serve(ctx, n.config.Name, n.getUsage); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		n.logger.Warn("the node cannot serve profiles to its host", "error", err)
	}
	return nil
}

func (n *Node) getUsage() diagnostics.Usage {
	status := n.GetStatus()
	return diagnostics.Usage{
		CPUSeconds: status.CPUSeconds, VerificationSeconds: readMetric(n.metrics.verificationSeconds).GetCounter().GetValue(),
		VerifiedSignatures: status.Counters["verified_signatures"], IssuedVerdicts: status.Counters["issued_verdicts"],
		AcceptedTransfers: status.Traffic.AcceptedTransfers, ProposedBlocks: status.Counters["proposed_blocks"],
		SentBytes:    status.Counters["p2p_datagram_bytes_sent"] + status.Counters["p2p_stream_bytes_sent"],
		WrittenBytes: uint64(readMetric(n.metrics.writtenBytes).GetCounter().GetValue()),
		IsBackup:     status.Backup == status.Name, IsCollector: slices.Contains(status.Collectors, status.Name),
	}
}
