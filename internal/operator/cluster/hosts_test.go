package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
)

func listHostAddresses(count int) []string {
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = fmt.Sprintf("host%04d:7400", index)
	}
	return addresses
}

func TestLargeNetworkWaitsForSlowHostsAndOnceForDeadOnes(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	require.NoError(t, network.Init())
	group := network.NewHostGroup(&spec.State{}, listHostAddresses(1000))
	dead := group.Addresses[0]
	synctest.Test(t, func(t *testing.T) {
		// It returns the virtual time that the calls took.
		callWithDelay := func(delay time.Duration) time.Duration {
			startedAt := time.Now()
			results, failures := observe.CallHosts(t.Context(), group, observe.ReportLimits.HostTimeout, func(ctx context.Context, address string, _ host.Host) (bool, error) {
				if address == dead {
					<-ctx.Done()
				} else {
					time.Sleep(delay)
				}
				return true, context.Cause(ctx)
			})
			require.Len(t, results, 999)
			require.ErrorContains(t, failures[dead], "no answer within")
			return time.Since(startedAt)
		}
		require.Equal(t, observe.ReportLimits.HostTimeout+15*time.Second, callWithDelay(10*time.Second))
		require.Equal(t, observe.ReportLimits.HostTimeout, callWithDelay(time.Second))
	})
}

func TestHostFailuresAreGroupedByCause(t *testing.T) {
	t.Parallel()
	failures := map[string]error{"other:7400": errors.New("disk full")}
	for _, address := range listHostAddresses(1000) {
		failures[address] = fmt.Errorf("dial tcp %s: connection refused", address)
	}
	groups := plan.GroupFailures("host ", failures)
	require.Len(t, groups, 2)
	require.ErrorContains(t, groups[0], "host0049:7400 and 950 more: dial tcp host0000:7400: connection refused")
	require.EqualError(t, groups[1], "host other:7400: disk full")
}

func TestCopiesAvoidFaultySourcesAndBoundUploads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		targets := listHostAddresses(1000)
		faultySource, faultyTarget := targets[0], targets[500]
		var mutex sync.Mutex
		copyCountsBySource, startedAt := map[string]int{}, time.Now()
		failures := apply.ScheduleCopies(nil, targets, func(source, target string) error {
			time.Sleep(time.Second)
			mutex.Lock()
			defer mutex.Unlock()
			if copyCountsBySource[source]++; source == faultySource || target == faultyTarget {
				return errors.New("connection reset")
			}
			return nil
		})
		require.Len(t, failures, 1)
		require.Error(t, failures[faultyTarget])
		require.Equal(t, apply.CopiesPerSource, copyCountsBySource[faultySource])
		require.LessOrEqual(t, copyCountsBySource[""], 2*apply.UploadCount)
		require.LessOrEqual(t, time.Since(startedAt), 12*time.Second, "rounds of copies")
	})
}
