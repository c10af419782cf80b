package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/spec"
)

func TestFirstReportCancelsOnlyACommandThatIsOlderThanTheStop(t *testing.T) {
	const commandAge = time.Second
	for stopAge, expected := range map[time.Duration]error{commandAge - 1: spec.ErrNetworkStopped, commandAge + 1: nil} {
		watch := spec.GetStopWatch(spec.WithStopWatch(t.Context()))
		reports := map[string][]host.NodeStatus{"host": {{LastStop: host.NetworkStop{UnixNs: 1, Age: stopAge}}}}
		require.ErrorIs(t, watch.CheckReports(watch.BeganAt.Add(commandAge), reports), expected, "stopAge %s", stopAge)
	}
}
