package node

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/statefile"
)

// duplicateProbeTimeout is how long a node that has left a dead machine waits before it publishes its new address.
const duplicateProbeTimeout = 2 * time.Second

// ListMembers implements api.Backend.
func (n *Node) ListMembers() (members []client.Member, height uint64, err error) {
	d, err := n.getServingDriver()
	if err != nil {
		return nil, 0, err
	}
	var validators []chain.Validator
	err = d.readLedger(func(_ api.Ledger, ledgerHeight uint64) {
		validators, height = d.runner.engine.GetState().Roster.ListMembers(ledgerHeight+1), ledgerHeight
	})
	if err != nil {
		return nil, 0, err
	}
	peers, network := map[string]p2p.Peer{}, n.currentSession.Load().network
	for _, peer := range append(network.ListPeers(), network.GetSelf()) {
		peers[peer.Name] = peer
	}
	for _, validator := range validators {
		peer := peers[validator.Name]
		members = append(members, client.Member{
			Name: validator.Name, Site: validator.Site, ValidatorID: validator.ID.String(), APIURL: peer.APIURL, PeerAddress: peer.Address,
		})
	}
	return members, height, nil
}

// getCurrentRoster returns nil unless the node serves reads, since the roster may then be outdated.
func (n *Node) getCurrentRoster() *roster.Roster {
	if view := n.health.rules.Load(); view != nil && n.health.getReport().servesReads {
		return view.members
	}
	return nil
}

// BeginDrain implements api.Backend. With a control file, the drain continues after a restart.
func (n *Node) BeginDrain(token string) error {
	s := n.currentSession.Load()
	if s == nil {
		return api.ErrUnavailable
	}
	if err := n.checkOperatorProof(nodeconfig.FormatDrainText(s.self.ID.String()), token); err != nil {
		return err
	}
	control := *n.control.Load()
	control.Drain = true
	if n.config.ControlFile != "" {
		if err := statefile.WriteJSON(n.stateFiles, n.config.ControlFile, control); err != nil {
			return fmt.Errorf("write control file: %w", err)
		}
	}
	n.logger.Info("the operator has requested a drain")
	n.control.Store(&control)
	return nil
}

// checkDuplicate fails if duplicate is a running process with this node's name that started first. The two would
// otherwise replace each other in the roster without end. Both compare the same two start times, and
// then instances, so exactly one exits, whatever their clocks.
func (n *Node) checkDuplicate(ctx context.Context, duplicate p2p.Peer) error {
	// The transport uses no proxy, and keeps no connection.
	httpClient := credential.Connector{Dialer: n.transport, Source: n.access.source}.NewHTTPClient(&http.Transport{DisableKeepAlives: true})
	httpClient.Timeout = duplicateProbeTimeout
	other, err := client.New(duplicate.APIURL).WithHTTPClient(httpClient).GetStatus(ctx)
	switch order := cmp.Or(cmp.Compare(other.StartedAtUnixMs, n.startedAt.UnixMilli()), cmp.Compare(other.Instance, n.GetInstance().String())); {
	case err != nil || other.Name != n.config.Name || other.GenesisHash != n.config.GenesisHash.String() || other.Health == client.HealthDraining:
		// The record is that of an earlier process.
	case other.StartedAtUnixMs == n.startedAt.UnixMilli() && other.Instance == "":
		// That may be this process, whose status names no instance yet.
	case order < 0:
		return fmt.Errorf("duplicate node: another process named %s already runs at %s; stop it, or give this one its own name and an empty data directory", other.Name, duplicate.APIURL)
	case order > 0:
		n.logger.Warn("duplicate node: a later process has this node's name, and is expected to exit", "api_url", duplicate.APIURL)
	}
	return nil
}
