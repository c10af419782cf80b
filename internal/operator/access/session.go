// Package access changes who may use a network: it issues, rotates and revokes credentials, and pushes signed releases.
//
// The owner's directory stores each policy before any host gets it, and keeps every authority that a host may still
// use. So an interrupted change can always be finished, and a host that has missed changes can always be reached.
// Only the TLS setting goes to the hosts first, so that no directory holds a switch for a later command to apply.
package access

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	// confirmationTimeout bounds the wait for the nodes to report a policy. Each reads its files every second.
	confirmationTimeout  = 8 * time.Second
	confirmationInterval = 250 * time.Millisecond
	// offeringHostCount hosts offer a change to those that have missed it.
	offeringHostCount = 8
)

var errNotOwner = errors.New("only the directory of 'snownet init', or one that has attached its operator.json, has the certificate authority")

// session is one change of the credentials, under spec.CredentialLockName.
type session struct {
	network *apply.Executor
	owner   *credential.Credential
	// group has no address for a one-machine network, whose nodes read the directory's own file.
	group      observe.HostGroup
	hasNetwork bool
	// states has the hosts that answer, and failures all others.
	states   map[string]credential.HostState
	failures map[string]error
	// lagging names the nodes that have not confirmed the last policy, and may use an earlier one. unexplained are
	// those of them whose host is not in failures.
	lagging, unexplained []string
	abandonsRotation     bool
}

// runSession reads the policies of the network's hosts and of those at extraAddresses, merges them, and calls run.
func runSession(ctx context.Context, network *apply.Executor, extraAddresses []string, abandonsRotation bool, run func(*session) error) error {
	if !network.HasCredential() {
		return fmt.Errorf("%s has no credential: run 'snownet init', or pass another --dir", network.GetDirectory())
	}
	return statefile.RunLocked(ctx, network.Environment.Files, network.GetPath(spec.CredentialLockName), func() error {
		owner, err := network.ReadOperatorCredential()
		if err != nil {
			return err
		} else if !owner.IsOwner() && !owner.IsLegacy() {
			return errNotOwner
		}
		current, err := network.ReadState()
		s := &session{network: network, owner: owner, hasNetwork: err == nil, abandonsRotation: abandonsRotation}
		if err == nil && len(current.Hosts) > 0 {
			current, err = s.findAllHosts(ctx)
		}
		if errors.Is(err, spec.ErrNoNetwork) {
			current = &spec.State{}
		} else if err != nil {
			return err
		}
		s.group = network.NewHostGroup(current, collections.AppendAllUnique(listAddresses(current), extraAddresses))
		s.states, s.failures = s.callAgents(ctx, s.group.Addresses, observe.QueryTimeout, func(ctx context.Context, _ string, target *agent.Client) (credential.HostState, error) {
			return target.ReadCredential(ctx)
		})
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if owner.IsOwner() {
			if err := s.storeMerged(s.owner); err != nil {
				return err
			}
		}
		return run(s)
	})
}

// findAllHosts returns the state with the hosts that other operators have added. A retired authority is no longer trusted at any other.
func (s *session) findAllHosts(ctx context.Context) (*spec.State, error) {
	_, queryErr := s.collectStatuses(ctx)
	current, err := s.network.ReadState()
	if err = cmp.Or(queryErr, err); err == nil && s.owner.IsOwner() {
		s.owner = s.owner.RetainAuthorities(slices.Concat(listAddresses(current), listUnlistedHosts(current)))
	}
	return current, err
}

func listAddresses(current *spec.State) []string {
	return collections.Map(current.Hosts, func(record inventory.HostRecord) string { return record.Address })
}

// listUnlistedHosts returns the host names of the validators that an agent which current lacks may have started.
func listUnlistedHosts(current *spec.State) (hostNames []string) {
	for _, node := range current.UnmanagedNodes {
		if hostName, _, err := net.SplitHostPort(node.PeerAddress); err == nil && inventory.IsLauncherName(node.Name) {
			hostNames = collections.AppendUnique(hostNames, hostName)
		}
	}
	return hostNames
}

// storeMerged stores next with the changes that the hosts have.
func (s *session) storeMerged(next *credential.Credential) error {
	merged, err := next.MergePolicies(collections.Map(slices.Sorted(maps.Keys(s.states)), func(address string) credential.HostState { return s.states[address] }), s.abandonsRotation)
	if err != nil {
		return err
	}
	return s.store(merged)
}

// callAgents uses a new connection for each call, since an update ends the authority of the previous one.
func (s *session) callAgents(ctx context.Context, addresses []string, timeout time.Duration,
	call func(ctx context.Context, address string, target *agent.Client) (credential.HostState, error),
) (map[string]credential.HostState, map[string]error) {
	owner := s.owner
	getConfig := func(address string) *tls.Config { return owner.AgentTLSConfig(address, !s.hasNetwork) }
	transport := agent.NewTransport(s.network.Environment.Transport, getConfig, observe.ConnectTimeout+s.group.ExtraTimeout)
	transport.DisableKeepAlives = true
	group, httpClient := s.group, &http.Client{Transport: transport}
	group.Addresses = addresses
	return observe.CallHosts(ctx, group, timeout, func(ctx context.Context, address string, _ host.Host) (credential.HostState, error) {
		return call(ctx, address, agent.NewClient(httpClient, address, chain.Hash{}))
	})
}

func (s *session) store(next *credential.Credential) error {
	s.owner = next
	return s.network.StoreCredential(next)
}

// updateHosts sends the owner's policy to the hosts that answer.
func (s *session) updateHosts(ctx context.Context) error {
	addresses := slices.Sorted(maps.Keys(s.states))
	missed := collections.Filter(slices.Sorted(maps.Keys(s.failures)), func(address string) bool {
		return !errors.Is(s.failures[address], credential.ErrRevoked) && !isOtherCredential(s.failures[address])
	})
	states, failures := s.callAgents(ctx, addresses, observe.ActionTimeout, func(ctx context.Context, address string, target *agent.Client) (credential.HostState, error) {
		state := s.states[address]
		update, isNeeded := s.owner.BuildUpdate(state)
		if !isNeeded {
			return state, nil
		}
		if state.Policy = update.Policy; slices.Index(addresses, address) < offeringHostCount {
			update.MissedHosts = missed
		}
		return state, target.UpdateCredential(ctx, update)
	})
	s.states = states
	s.network.CloseAgentConnections()
	maps.Copy(s.failures, failures)
	for address, err := range failures {
		if errors.Is(err, credential.ErrOutdated) {
			return fmt.Errorf("host %s: %w", address, err)
		}
	}
	return context.Cause(ctx)
}

func (s *session) collectStatuses(ctx context.Context) ([]inventory.NodeStatus, error) {
	if !s.hasNetwork {
		return nil, nil
	}
	whole, err := s.network.QueryWholeNetwork(ctx, observe.DecisionLimits)
	return whole.Filter(func(status inventory.NodeStatus) bool {
		// In a stopped network, the owner of a validator that was started by hand gives it the credential before its next start.
		isStoppedByHand := whole.IsMember == nil && status.Unmanaged && status.Detail == nil && !inventory.IsLauncherName(status.Name)
		return status.IsPresent() && !isStoppedByHand
	}), errors.Join(err, context.Cause(ctx))
}

// waitForNodes returns once every node that can get the owner's policy has reported it, or after confirmationTimeout.
func (s *session) waitForNodes(ctx context.Context) (coverage, error) {
	for deadline := time.Now().Add(confirmationTimeout); ; clock.Sleep(ctx, confirmationInterval) {
		statuses, err := s.collectStatuses(ctx)
		if err != nil {
			return coverage{}, err
		}
		measured := measureCoverage(statuses, s.owner.GetVersion(), s.failures)
		isAwaited := func(name string) bool { return !slices.Contains(s.lagging, name) }
		if !slices.ContainsFunc(measured.awaited, isAwaited) || time.Now().After(deadline) {
			s.lagging = measured.lagging
			s.unexplained = inventory.ListNames(collections.Filter(statuses, func(status inventory.NodeStatus) bool {
				return s.failures[status.Host] == nil && slices.Contains(s.lagging, status.Name)
			}))
			return measured, nil
		}
	}
}

// publish gives the owner's policy to the hosts and their nodes, and runs each rotation that is unfinished or needed. Unless isForced,
// it fails before a step that would cut off too many nodes.
func (s *session) publish(ctx context.Context, isForced bool) error {
	for {
		if !s.owner.IsRotating() && s.owner.NeedsRotation() {
			if err := s.store(s.owner.BeginNeededRotation()); err != nil {
				return err
			}
		}
		if err := s.updateHosts(ctx); err != nil {
			return err
		}
		measured, err := s.waitForNodes(ctx)
		if err != nil {
			return err
		} else if !s.owner.IsRotating() {
			break
		} else if err := measured.checkCutoff(); err != nil && !isForced {
			return errors.Join(plan.JoinHostFailures(s.failures), fmt.Errorf("the rotation is unfinished, and the earlier secrets still work: %w", err))
		}
		s.network.ReportProgress("credential version %d is on %d of %d nodes", s.owner.GetVersion(), measured.nodeCount-len(measured.lagging), measured.nodeCount)
		if err := s.store(s.owner.AdvanceRotation()); err != nil {
			return err
		}
	}
	return s.retainAuthorities()
}

// retainAuthorities keeps each retired authority only for the hosts that may still use it.
func (s *session) retainAuthorities() error {
	if !s.hasNetwork { // The hosts are unknown.
		return nil
	}
	current, err := s.network.ReadState()
	if err != nil {
		return err
	}
	for _, address := range listAddresses(current) {
		if !slices.Contains(s.group.Addresses, address) {
			s.failures[address] = errors.New("another operator has just added it")
		}
	}
	return s.store(s.owner.RetainAuthorities(slices.Concat(slices.Sorted(maps.Keys(s.failures)), listUnlistedHosts(current))))
}

// Report describes the credentials after a command. It has no secret.
type Report struct {
	Version uint64 `json:"version"`
	// IsRotating means that a rotation is unfinished.
	IsRotating  bool           `json:"rotating"`
	UsesAPITLS  bool           `json:"api_tls"`
	Credentials []GrantSummary `json:"credentials"`
	// OutdatedHosts has the reason for each host that may lack this version, and OutdatedNodes lists such nodes.
	OutdatedHosts map[string]string `json:"outdated_hosts,omitempty"`
	OutdatedNodes []string          `json:"outdated_nodes,omitempty"`
}

// GrantSummary describes one issued credential.
type GrantSummary struct {
	credential.Holder
	IsRevoked bool `json:"revoked"`
	// Hosts lists the hosts whose agent or nodes use it.
	Hosts []string `json:"hosts,omitempty"`
}

func (s *session) buildReport() Report {
	report := Report{Version: s.owner.GetVersion(), IsRotating: s.hasUnfinishedRotation(), UsesAPITLS: s.owner.UsesAPITLS(), OutdatedHosts: map[string]string{}, OutdatedNodes: s.lagging}
	for _, grant := range s.owner.ListGrants() {
		report.Credentials = append(report.Credentials, GrantSummary{grant.Holder, grant.IsRevoked, s.listHosts(func(state credential.HostState) bool {
			return state.Name == grant.Name || slices.Contains(slices.Collect(maps.Values(state.NodeHolders)), grant.Name)
		})})
	}
	for address, err := range s.failures {
		report.OutdatedHosts[address] = err.Error()
	}
	for address, state := range s.states {
		if state.GetVersion() != report.Version {
			report.OutdatedHosts[address] = fmt.Sprintf("it has version %d", state.GetVersion())
		}
	}
	return report
}

func (s *session) hasUnfinishedRotation() bool {
	return s.owner.IsRotating() || s.owner.IsOwner() && s.owner.NeedsRotation()
}

func (s *session) listHosts(isListed func(credential.HostState) bool) []string {
	return collections.Filter(slices.Sorted(maps.Keys(s.states)), func(address string) bool { return isListed(s.states[address]) })
}

// checkComplete fails if a host or a node may still accept what the policy refuses. A revoked host is expected to.
func (s *session) checkComplete() error {
	missed := maps.Clone(s.failures)
	maps.DeleteFunc(missed, func(address string, err error) bool {
		if errors.Is(err, credential.ErrRevoked) {
			s.network.ReportProgress("host %s is cut off: install a new credential there, or run 'snownet host remove %[1]s'", address)
		}
		return errors.Is(err, credential.ErrRevoked)
	})
	if !s.hasNetwork {
		s.network.ReportProgress("%s holds no network, so no host has this change yet: 'snownet up --hosts' sends it", s.network.GetDirectory())
	}
	var hostErr, nodeErr error
	if len(missed) > 0 {
		hostErr = fmt.Errorf("%w\nThese hosts lack the change, and the others have it. When they answer, run 'snownet credential sync' or 'snownet up'", plan.JoinHostFailures(missed))
	}
	if len(s.unexplained) > 0 {
		nodeErr = fmt.Errorf("%s did not confirm the change. A node that was started by hand needs a new copy of %s, and one on a host that this directory lacks needs 'snownet up --hosts'",
			inventory.FormatNames(s.unexplained), s.network.GetPath(spec.CredentialFileName))
	}
	return errors.Join(hostErr, nodeErr)
}
