package cluster

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/reservation"
)

// BeginRecovery registers the directory's only recovery. The returned context ends when another
// command's Down cancels it.
func BeginRecovery(ctx context.Context, network *apply.Executor) (_ context.Context, endRecovery func(), err error) {
	ctx, endCommand, err := network.BeginCommand(ctx)
	if err != nil {
		return ctx, nil, err
	}
	err = network.UpdateCommand(ctx, func(table *reservation.Table, self *reservation.Command) error {
		if other := table.FindCommand(func(other *reservation.Command) bool { return other.RecoversNetwork }); other != nil {
			return fmt.Errorf("another recovery is running: wait for %s, or cancel it with 'snownet down'", other.Description)
		}
		self.RecoversNetwork = true
		return nil
	})
	if err != nil {
		endCommand()
		return ctx, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { cancel(network.SleepUntil(ctx, time.Now().Add(math.MaxInt64))) })
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
		endCommand()
	}, nil
}

// StartRecovered is the Up that ends a recovery. FinishRecovery repeats it after an interruption.
func StartRecovered(ctx context.Context, network *apply.Executor, minReady float64) error {
	err := network.SetRecoveryMinReady(ctx, cmp.Or(minReady, DefaultMinReady))
	if err == nil {
		_, err = Up(ctx, network, UpOptions{MinReady: minReady})
	}
	return err
}

// FinishRecovery repeats StartRecovered unless an Up has completed since. A quorum serves before that has copied any history.
func FinishRecovery(ctx context.Context, network *apply.Executor) error {
	current, err := network.ReadState()
	if err != nil || current.RecoveryMinReady == 0 {
		return err
	}
	network.ReportProgress("finishing the last step of an interrupted recovery")
	return StartRecovered(ctx, network, current.RecoveryMinReady)
}
