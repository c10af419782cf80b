package cluster

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	reservationsFileName = "reservations.json"
	// cancellationPollInterval is how soon a command that sleeps notices Down.
	cancellationPollInterval = 200 * time.Millisecond
)

// ErrNetworkStopped is the cause of the error for an operation that Down has canceled.
var ErrNetworkStopped = host.ErrNetworkStopped

// commandKey is the context key of the ID of the reservation.Command that an operation runs as.
type commandKey struct{}

func (n *Network) getReservations() reservation.File {
	return reservation.File{Path: n.getPath(reservationsFileName), Environment: n.Environment}
}

// beginCommand registers an operation that changes nodes, and returns the context in which it runs.
// endCommand releases all its reservations. If ctx belongs to another command, the new one has its
// own reservations, and is refused once the other is canceled.
func (n *Network) beginCommand(ctx context.Context) (_ context.Context, endCommand func(), err error) {
	if err := n.checkChainIsInstalled(); err != nil {
		return ctx, nil, err
	}
	n.withdrawOrphanedAnnouncements(ctx)
	return n.registerCommand(ctx, func(table *reservation.Table, _ *reservation.Command) error {
		if down := table.FindCommand(func(other *reservation.Command) bool { return other.StopsNetwork }); down != nil {
			return fmt.Errorf("%w by %s", ErrNetworkStopped, down.Description)
		}
		_, err := findSelf(ctx, table)
		return err
	})
}

// registerCommand is beginCommand with admit as its only condition.
func (n *Network) registerCommand(ctx context.Context, admit func(*reservation.Table, *reservation.Command) error) (_ context.Context, endCommand func(), err error) {
	if err := n.CheckExists(); err != nil {
		return ctx, nil, err
	}
	self := &reservation.Command{ID: 1 + rand.Uint64N(maxCutID), Process: n.Environment.IdentifySelf(), Description: n.describeCommand()}
	err = n.getReservations().Update(func(table *reservation.Table) error {
		err := admit(table, self)
		table.Commands = append(table.Commands, self)
		return err
	})
	if err != nil {
		return ctx, nil, err
	}
	return context.WithValue(withStopWatch(ctx), commandKey{}, self.ID), func() {
		n.updateIfExists(func(table *reservation.Table) {
			table.RemoveCommands(func(command *reservation.Command) bool { return command.ID == self.ID })
		})
	}, nil
}

func (n *Network) describeCommand() string {
	return fmt.Sprintf("'snownet %s' (%s, process %d)", n.Origin.Command, cmp.Or(n.Origin.User, "unknown user"), n.Environment.IdentifySelf().PID)
}

// findSelf returns the command of ctx, or nil if ctx has none. It fails if Down has canceled the command.
func findSelf(ctx context.Context, table *reservation.Table) (*reservation.Command, error) {
	id, isCommand := ctx.Value(commandKey{}).(uint64)
	self := table.FindCommand(func(command *reservation.Command) bool { return command.ID == id })
	switch {
	case isCommand && self == nil:
		return nil, fmt.Errorf("%w and deleted, or its %s was", ErrNetworkStopped, reservationsFileName)
	case isCommand && self.CanceledBy != "":
		return nil, fmt.Errorf("%w by %s", ErrNetworkStopped, self.CanceledBy)
	}
	return self, nil
}

// updateCommand applies change to the table and to the command of ctx, unless that is canceled.
func (n *Network) updateCommand(ctx context.Context, change func(table *reservation.Table, self *reservation.Command) error) error {
	if err := n.CheckExists(); err != nil {
		return err
	}
	return n.getReservations().Update(func(table *reservation.Table) error {
		self, err := findSelf(ctx, table)
		if err != nil {
			return err
		}
		return change(table, self)
	})
}

// releaseNodes ends the reservations of kinds that the command of ctx has on names. It works for a canceled command too.
func (n *Network) releaseNodes(ctx context.Context, names []string, kinds ...reservation.Kind) {
	n.updateIfExists(func(table *reservation.Table) {
		if self := table.FindCommand(func(command *reservation.Command) bool { return ctx.Value(commandKey{}) == command.ID }); self != nil {
			table.Release(self, names, kinds...)
		}
	})
}

// updateIfExists applies change, unless the network has been deleted, with its reservations.
func (n *Network) updateIfExists(change func(*reservation.Table)) {
	if n.CheckExists() != nil {
		return
	}
	err := n.getReservations().Update(func(table *reservation.Table) error {
		change(table)
		return nil
	})
	if err != nil {
		n.ReportProgress("the reservations last until this process exits: %v", err)
	}
}

// sleepUntil returns nil at deadline, or an error as soon as ctx ends or Down cancels its command.
func (n *Network) sleepUntil(ctx context.Context, deadline time.Time) error {
	for clock.Sleep(ctx, min(cancellationPollInterval, time.Until(deadline))) && time.Now().Before(deadline) {
		if err := n.checkNotCanceled(ctx); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// checkNotCanceled fails if Down has canceled the command of ctx.
func (n *Network) checkNotCanceled(ctx context.Context) error {
	table, err := n.getReservations().Read()
	if err == nil {
		_, err = findSelf(ctx, table)
	}
	return err
}
