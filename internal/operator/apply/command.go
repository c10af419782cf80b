package apply

import (
	"context"
	"fmt"

	"rowena.example/snownet/internal/operator/reservation"
	"rowena.example/snownet/internal/operator/spec"
)

// BeginCommand registers an operation that changes nodes, and returns the context in which it runs.
// endCommand releases all its reservations. If ctx belongs to another command, the new one has its
// own reservations, and is refused once the other is canceled.
func (e *Executor) BeginCommand(ctx context.Context) (_ context.Context, endCommand func(), err error) {
	if err := e.CheckChainIsInstalled(); err != nil {
		return ctx, nil, err
	}
	e.withdrawOrphanedAnnouncements(ctx)
	return e.BeginRestoration(ctx)
}

// BeginRestoration is BeginCommand for a restore, which also runs before its chain is installed.
func (e *Executor) BeginRestoration(ctx context.Context) (_ context.Context, endCommand func(), err error) {
	return e.RegisterCommand(ctx, func(table *reservation.Table, _ *reservation.Command) error {
		if down := table.FindCommand(func(other *reservation.Command) bool { return other.StopsNetwork }); down != nil {
			return fmt.Errorf("%w by %s", spec.ErrNetworkStopped, down.Description)
		}
		_, err := spec.FindSelf(ctx, table)
		return err
	})
}
