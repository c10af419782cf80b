package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/host"
)

// migrationTimeout bounds the migration of one host's nodes, which may execute the whole chain.
const migrationTimeout = time.Hour

// ErrNotUpgraded is the error for a network that only an earlier release has run.
var ErrNotUpgraded = errors.New("the network belongs to an earlier release: run 'snownet down', add this binary with " +
	"'snownet release add NAME BINARY', and run 'snownet up --to-release NAME' (see docs/upgrade.md)")

// stateVersion1 holds the fields that only version 1 of the state has. They stay until the
// migration, since the release that wrote them can still run the network.
type stateVersion1 struct {
	ReservedEpoch  uint32 `json:"reserved_epoch,omitempty"`
	ReservedRoster struct {
		Epoch   uint32          `json:"epoch"`
		Members json.RawMessage `json:"members"`
	} `json:"reserved_roster,omitzero"`
	LostArchives json.RawMessage `json:"lost_archives,omitempty"`
}

// CheckUpgraded returns ErrNotUpgraded if that applies. It ignores a missing or unreadable network.
func (n *Network) CheckUpgraded() error {
	if current, err := n.readState(); err == nil && current.Version != stateVersion {
		return ErrNotUpgraded
	}
	return nil
}

// MigrateNodes lets release migrate the stopped nodes that need it, drained ones included. It changes nothing unless release
// has the rule versions of every readable disk. Any other failure of a node is only reported, and its next start tries again.
func (n *Network) MigrateNodes(ctx context.Context, release string) error {
	current, err := n.readState()
	if err != nil {
		return err
	}
	group := n.groupAllHosts(current)
	descriptions, failures := describeHosts(ctx, group)
	if len(descriptions) == 0 {
		return joinHostFailures(failures)
	}
	group.addresses = filterSlice(group.addresses, func(address string) bool { return len(descriptions[address].UnmigratedNodes) > 0 })
	runTask := func(isCheck bool) ([]host.MigrationResult, error) {
		results, failures := callHosts(ctx, group, migrationTimeout, func(ctx context.Context, address string, target host.Host) ([]host.MigrationResult, error) {
			return host.MigrateTask.Call(ctx, target, host.MigrationRequest{Names: descriptions[address].UnmigratedNodes, Release: release, IsCheck: isCheck})
		})
		return slices.Concat(slices.Collect(maps.Values(results))...), joinHostFailures(failures)
	}
	checks, err := runTask(true)
	if err := errors.Join(err, findMigrationRefusal(checks, current.Version == stateVersion)); err != nil {
		return fmt.Errorf("%w\nNo data was migrated", err)
	}
	if current.Version != stateVersion {
		if err := n.updateState(ctx, (*state).migrate); err != nil {
			return err
		}
	}
	if len(checks) > 0 {
		n.ReportProgress("migrating the data of %s", FormatNodeCount(len(checks)))
	}
	results, err := runTask(false)
	for _, result := range results {
		if result.Error != "" {
			n.ReportProgress("%s is not migrated: %s", result.Name, result.Error)
		}
		for _, warning := range result.Warnings {
			n.ReportProgress("%s: %s", result.Name, warning)
		}
	}
	return err
}

// findMigrationRefusal fails if the release lacks a rule version, or if the upgrade would begin although no check has passed.
func findMigrationRefusal(checks []host.MigrationResult, isUpgraded bool) error {
	hasPassed := isUpgraded || slices.ContainsFunc(checks, func(check host.MigrationResult) bool { return check.Error == "" })
	for _, check := range checks {
		if check.LacksRules || !hasPassed {
			return fmt.Errorf("%s: %s", check.Name, check.Error)
		}
	}
	return nil
}

// migrate converts version 1, after which earlier releases refuse the directory.
func (s *state) migrate() error {
	if s.ReservedEpoch > s.ReservedRoster.Epoch { // Release 2 records neither a roster nor whether the epoch began.
		s.Settings.mergeRecovery(RecoveryRecord{Epoch: s.ReservedEpoch})
	}
	s.Version, s.stateVersion1 = stateVersion, stateVersion1{}
	return nil
}
