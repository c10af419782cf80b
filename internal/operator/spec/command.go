package spec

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
	ReservationsFileName = "reservations.json"
	// CancellationPollInterval is how soon a command that sleeps notices Down.
	CancellationPollInterval = 200 * time.Millisecond
)

// ErrNetworkStopped is the cause of the error for an operation that Down has canceled.
var ErrNetworkStopped = host.ErrNetworkStopped

// CommandKey is the context key of the ID of the reservation.Command that an operation runs as.
type CommandKey struct{}

func (d *Directory) GetReservations() reservation.File {
	return reservation.File{Path: d.GetPath(ReservationsFileName), Environment: d.Environment}
}

// RegisterCommand is BeginCommand with admit as its only condition.
func (d *Directory) RegisterCommand(ctx context.Context, admit func(*reservation.Table, *reservation.Command) error) (_ context.Context, endCommand func(), err error) {
	if err := d.CheckExists(); err != nil {
		return ctx, nil, err
	}
	self := &reservation.Command{ID: 1 + rand.Uint64N(MaxRandomID), Process: d.Environment.IdentifySelf(), Description: d.describeCommand()}
	err = d.GetReservations().Update(func(table *reservation.Table) error {
		err := admit(table, self)
		table.Commands = append(table.Commands, self)
		return err
	})
	if err != nil {
		return ctx, nil, err
	}
	return context.WithValue(WithStopWatch(ctx), CommandKey{}, self.ID), func() {
		d.updateIfExists(func(table *reservation.Table) {
			table.RemoveCommands(func(command *reservation.Command) bool { return command.ID == self.ID })
		})
	}, nil
}

func (d *Directory) describeCommand() string {
	return fmt.Sprintf("'snownet %s' (%s, process %d)", d.Origin.Command, cmp.Or(d.Origin.User, "unknown user"), d.Environment.IdentifySelf().PID)
}

// FindSelf returns the command of ctx, or nil if ctx has none. It fails if Down has canceled the command.
func FindSelf(ctx context.Context, table *reservation.Table) (*reservation.Command, error) {
	id, isCommand := ctx.Value(CommandKey{}).(uint64)
	self := table.FindCommand(func(command *reservation.Command) bool { return command.ID == id })
	switch {
	case isCommand && self == nil:
		return nil, fmt.Errorf("%w and deleted, or its %s was", ErrNetworkStopped, ReservationsFileName)
	case isCommand && self.CanceledBy != "":
		return nil, fmt.Errorf("%w by %s", ErrNetworkStopped, self.CanceledBy)
	}
	return self, nil
}

// UpdateCommand applies change to the table and to the command of ctx, unless that is canceled.
func (d *Directory) UpdateCommand(ctx context.Context, change func(table *reservation.Table, self *reservation.Command) error) error {
	if err := d.CheckExists(); err != nil {
		return err
	}
	return d.GetReservations().Update(func(table *reservation.Table) error {
		self, err := FindSelf(ctx, table)
		if err != nil {
			return err
		}
		return change(table, self)
	})
}

// ReleaseNodes ends the reservations of kinds that the command of ctx has on names. It works for a canceled command too.
func (d *Directory) ReleaseNodes(ctx context.Context, names []string, kinds ...reservation.Kind) {
	d.updateIfExists(func(table *reservation.Table) {
		if self := table.FindCommand(func(command *reservation.Command) bool { return ctx.Value(CommandKey{}) == command.ID }); self != nil {
			table.Release(self, names, kinds...)
		}
	})
}

// updateIfExists applies change, unless the network has been deleted, with its reservations.
func (d *Directory) updateIfExists(change func(*reservation.Table)) {
	if d.CheckExists() != nil {
		return
	}
	err := d.GetReservations().Update(func(table *reservation.Table) error {
		change(table)
		return nil
	})
	if err != nil {
		d.ReportProgress("the reservations last until this process exits: %v", err)
	}
}

// SleepUntil returns nil at deadline, or an error as soon as ctx ends or Down cancels its command.
func (d *Directory) SleepUntil(ctx context.Context, deadline time.Time) error {
	for clock.Sleep(ctx, min(CancellationPollInterval, time.Until(deadline))) && time.Now().Before(deadline) {
		if err := d.CheckNotCanceled(ctx); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// CheckNotCanceled fails if Down has canceled the command of ctx.
func (d *Directory) CheckNotCanceled(ctx context.Context) error {
	table, err := d.GetReservations().Read()
	if err == nil {
		_, err = FindSelf(ctx, table)
	}
	return err
}
