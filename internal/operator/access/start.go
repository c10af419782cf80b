package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/credential"
)

// policySourceCount hosts are offered to one that has to fetch the policy.
const policySourceCount = 3

// Prepare precedes the start of nodes. It replaces the credential of releases 1 to 3, finishes a rotation, and updates
// the hosts that have missed a change, those at extraAddresses included. The nodes can start without that, so it only
// reports a failure. While the credentials are as Init wrote them, it calls no host.
func Prepare(ctx context.Context, network *apply.Executor, extraAddresses []string) error {
	own, err := network.Credential.Read()
	// The hosts or the nodes name the cause of err.
	if err != nil || !own.IsLegacy() && (!own.IsOwner() || own.GetVersion() == 1 && !own.IsRotating()) {
		return nil
	}
	return reconcileHosts(ctx, network, extraAddresses)
}

// FollowNodes is Prepare for a directory that statuses show to be outdated, because another one has changed the credentials.
func FollowNodes(ctx context.Context, network *apply.Executor, statuses []inventory.NodeStatus) error {
	own, err := network.Credential.Read()
	isOutdated := err == nil && own.IsOwner() && slices.ContainsFunc(statuses, func(status inventory.NodeStatus) bool {
		return status.Detail != nil && status.Detail.CredentialVersion > own.GetVersion()
	})
	if !isOutdated {
		return nil
	}
	return reconcileHosts(ctx, network, nil)
}

// MergeHostPolicies gives an owner's directory the changes since its operator file was copied. It changes no host.
func MergeHostPolicies(ctx context.Context, network *apply.Executor) error {
	if own, err := network.Credential.Read(); err != nil || !own.IsOwner() {
		return err
	}
	_, err := List(ctx, network)
	if errors.Is(err, credential.ErrForeignRotation) {
		network.ReportProgress("%v", err)
		return nil
	}
	return err
}

// reconcileHosts is the part of Prepare that calls the hosts.
func reconcileHosts(ctx context.Context, network *apply.Executor, extraAddresses []string) error {
	err := runSession(ctx, network, extraAddresses, false, func(s *session) error {
		if err := s.checkNotLockedOut(); err != nil {
			return err
		}
		if s.owner.IsLegacy() {
			if err := s.beginRotation(); err != nil {
				return err
			}
			network.ReportProgress("replacing the shared credential by one for each role. Earlier copies of %s stop working, so back it up again. Other operators must attach it, and nodes that are started by hand need the new %s",
				spec.OperatorFileName, spec.CredentialFileName)
		}
		var err error
		if s.hasUnfinishedRotation() || len(s.listHosts(s.needsUpdate)) > 0 {
			err = s.publish(ctx, false)
		} else {
			err = s.retainAuthorities()
		}
		if len(s.failures) > 0 && err == nil {
			network.ReportProgress("%s may lack credential version %d", inventory.FormatNames(slices.Sorted(maps.Keys(s.failures))), s.owner.GetVersion())
		}
		return err
	})
	if err != nil && ctx.Err() == nil && !errors.Is(err, spec.ErrNetworkStopped) {
		network.ReportProgress("the credentials were not updated: %v", err)
		return nil
	}
	return err
}

func (s *session) needsUpdate(state credential.HostState) bool {
	_, isNeeded := s.owner.BuildUpdate(state)
	return isNeeded
}

// DescribeCurrentHosts is observe.DescribeHosts for a command that creates nodes. A host that lacks a change of the
// credentials fetches it from the others, and is among the failures too if it cannot.
func DescribeCurrentHosts(ctx context.Context, group observe.HostGroup) (map[string]host.Description, map[string]error) {
	descriptions, failures := observe.DescribeHosts(ctx, group)
	addresses := sortByPolicy(descriptions)
	if len(addresses) == 0 {
		return descriptions, failures
	}
	newest := *descriptions[addresses[0]].Policy
	group.Addresses = collections.Filter(addresses, func(address string) bool { return !descriptions[address].Policy.CanServeBeside(newest) })
	sources := collections.Filter(addresses[:min(len(addresses), policySourceCount)], func(address string) bool { return !slices.Contains(group.Addresses, address) })
	_, fetchFailures := observe.CallHosts(ctx, group, observe.QueryTimeout, func(ctx context.Context, address string, _ host.Host) (struct{}, error) {
		target, err := group.ConnectAgent(address)
		var fetched credential.Summary
		if err == nil {
			fetched, err = target.FetchPolicy(ctx, sources)
		}
		if err != nil || !fetched.CanServeBeside(newest) {
			err = errors.Join(fmt.Errorf("it is revoked, or lacks credential version %d, which the owner's 'snownet credential sync' sends", newest.Version), err)
		}
		return struct{}{}, err
	})
	maps.Copy(failures, fetchFailures)
	return descriptions, failures
}

// UpdateEarlierAgents is Prepare, if descriptions has an agent of release 4. Those fetch no policy.
func UpdateEarlierAgents(ctx context.Context, network *apply.Executor, descriptions map[string]host.Description) error {
	if len(sortByPolicy(descriptions)) == len(descriptions) {
		return nil
	}
	return Prepare(ctx, network, nil)
}

// CheckNewNodes fails if one of the named nodes would start without the TLS with which all of running serve.
func CheckNewNodes(network *apply.Executor, names []string, running []inventory.NodeStatus) error {
	current, err := network.ReadState()
	if err != nil || len(collections.Filter(running, inventory.NodeStatus.UsesAPITLS)) < len(running) {
		return err
	}
	for _, entry := range current.FindEntries(names) {
		if !entry.UsesAPITLS() {
			return fmt.Errorf("%s was not started, because the credential on host %s lacks TLS: run the owner's 'snownet up'", entry.Name, entry.Host)
		}
	}
	return nil
}

// sortByPolicy returns the hosts that describe their policy, the newest first.
func sortByPolicy(descriptions map[string]host.Description) []string {
	addresses := collections.Filter(slices.Sorted(maps.Keys(descriptions)), func(address string) bool { return descriptions[address].Policy != nil })
	slices.SortStableFunc(addresses, func(a, b string) int { return descriptions[b].Policy.CompareAge(*descriptions[a].Policy) })
	return addresses
}

// ChooseAPITLS returns requested, or else true if most of statuses have last run with TLS although their policy has never
// had it. The credentials were then replaced by new ones from Init, which must not open the API.
func ChooseAPITLS(ctx context.Context, network *apply.Executor, statuses []inventory.NodeStatus, requested *bool) *bool {
	isUnset := func(policy credential.Summary) bool { return !policy.UsesAPITLS && policy.APITLSVersion == 0 }
	own, credentialErr := network.Credential.Read()
	current, stateErr := network.ReadState()
	present := collections.Filter(statuses, inventory.NodeStatus.IsPresent)
	// The caller's next step reports an error.
	if requested != nil || credentialErr != nil || stateErr != nil || !isUnset(own.Summarize()) || 2*len(collections.Filter(present, inventory.NodeStatus.UsesAPITLS)) <= len(present) {
		return requested
	}
	descriptions, _ := observe.DescribeHosts(ctx, network.GroupAllHosts(current))
	if addresses := sortByPolicy(descriptions); len(addresses) > 0 && isUnset(*descriptions[addresses[0]].Policy) || len(addresses) == 0 && own.IsOwner() {
		return new(true)
	}
	return nil
}

// SwitchAPITLS gives the hosts usesTLS, unless that is nil or their setting. Nothing else changes the setting. It takes
// the owner and a stopped network. newAddresses are the hosts of a network that is being created.
func SwitchAPITLS(ctx context.Context, network *apply.Executor, newAddresses []string, usesTLS *bool) error {
	if usesTLS == nil {
		return nil
	}
	own, err := network.Credential.Read()
	if err != nil {
		return err
	}
	current, err := network.ReadState()
	if errors.Is(err, spec.ErrNoNetwork) {
		current = &spec.State{}
	} else if err != nil {
		return err
	}
	// The directory's own copy of the setting may be outdated.
	descriptions, _ := observe.DescribeHosts(ctx, network.NewHostGroup(current, collections.AppendAllUnique(listAddresses(current), newAddresses)))
	isSet := own.UsesAPITLS() == *usesTLS
	if addresses := sortByPolicy(descriptions); len(addresses) > 0 {
		isSet = descriptions[addresses[0]].Policy.UsesAPITLS == *usesTLS && (isSet || !own.IsOwner())
	} else if own.IsOwner() && len(descriptions) > 0 { // Agents of release 4 tell it only to a session.
		isSet = false
	}
	// The nodes of a network with new credentials from Init start without TLS only after a switch.
	needsSwitch := func(owner *credential.Credential) bool {
		return owner.GetVersion() == 1 && slices.ContainsFunc(current.ListNodes(), inventory.Node.UsesAPITLS)
	}
	if isSet && (!own.IsOwner() || !needsSwitch(own)) {
		return nil
	}
	err = runSession(ctx, network, newAddresses, false, func(s *session) error {
		if err := s.checkHasRoles(); err != nil || s.owner.UsesAPITLS() == *usesTLS && !needsSwitch(s.owner) {
			return err
		} else if err := cmp.Or(s.checkNotLockedOut(), s.checkNetworkIsStopped(ctx, descriptions, *usesTLS)); err != nil {
			return err
		}
		s.owner = s.owner.SetAPITLS(*usesTLS)
		if err := s.updateHosts(ctx); err != nil || len(s.states) == 0 && len(s.failures) > 0 {
			return cmp.Or(err, plan.JoinHostFailures(s.failures))
		}
		return s.store(s.owner)
	})
	if err != nil {
		return fmt.Errorf("switch to --api-tls=%t: %w", *usesTLS, err)
	}
	return nil
}

// checkNetworkIsStopped fails if the hosts may run validators, or hold a network that is not the directory's.
func (s *session) checkNetworkIsStopped(ctx context.Context, descriptions map[string]host.Description, usesTLS bool) error {
	for _, address := range slices.Sorted(maps.Keys(descriptions)) {
		if genesisHash := descriptions[address].GenesisHash; !genesisHash.IsZero() && genesisHash != s.group.GenesisHash {
			return fmt.Errorf("the setting would also apply to host %s: %w", address, host.NewOtherNetworkError(genesisHash))
		}
	}
	statuses, err := s.collectStatuses(ctx)
	if err != nil {
		return err
	}
	isRunning := func(status inventory.NodeStatus) bool { return status.PID != 0 || status.Detail != nil }
	if slices.ContainsFunc(statuses, isRunning) || len(s.listHosts(func(state credential.HostState) bool { return len(state.NodeHolders) > 0 })) > 0 {
		return plan.NewOptionError("--api-tls=%t contradicts the running network: run 'snownet down' first", usesTLS)
	}
	if silent := collections.Filter(statuses, func(status inventory.NodeStatus) bool { return status.HostUnreachable }); 2*len(silent) > len(statuses) {
		return errors.Join(plan.JoinHostFailures(s.failures), fmt.Errorf("%s may be running", inventory.FormatNames(inventory.ListNames(silent))))
	}
	return nil
}

// CheckAPIScheme fails if one of statuses serves with another setting than usesTLS or, if that is nil, without the TLS of the
// newest policy. If usesTLS is true, so does a node on a silent host that has last run without TLS.
func CheckAPIScheme(network *apply.Executor, statuses []inventory.NodeStatus, usesTLS *bool) error {
	var expectsTLS bool
	var version uint64
	if own, err := network.Credential.Read(); err == nil && own.IsOwner() {
		expectsTLS, version = own.UsesAPITLS(), own.GetVersion()
	}
	for _, status := range statuses {
		if status.Detail != nil && status.Detail.CredentialVersion > version {
			expectsTLS, version = status.UsesAPITLS(), status.Detail.CredentialVersion
		}
	}
	if usesTLS != nil {
		expectsTLS = *usesTLS
	}
	outdated := collections.Filter(statuses, func(status inventory.NodeStatus) bool {
		if status.Detail == nil {
			return usesTLS != nil && expectsTLS && status.HostUnreachable && status.IsPresent() && !status.UsesAPITLS()
		}
		return status.UsesAPITLS() != expectsTLS && (expectsTLS || usesTLS != nil)
	})
	if len(outdated) == 0 {
		return nil
	}
	return fmt.Errorf("the API of %s lacks --api-tls=%t, because the credential there is outdated: run 'snownet credential sync' when the hosts answer, or give a node that was started by hand the current %s",
		inventory.FormatNames(inventory.ListNames(outdated)), expectsTLS, spec.CredentialFileName)
}
