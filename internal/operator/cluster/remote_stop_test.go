package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
)

func TestFirstReportCancelsOnlyACommandThatIsOlderThanTheStop(t *testing.T) {
	const commandAge = time.Second
	for stopAge, expected := range map[time.Duration]error{commandAge - 1: ErrNetworkStopped, commandAge + 1: nil} {
		watch := getStopWatch(withStopWatch(t.Context()))
		reports := map[string][]host.NodeStatus{"host": {{LastStop: host.NetworkStop{UnixNs: 1, Age: stopAge}}}}
		require.ErrorIs(t, watch.checkReports(watch.beganAt.Add(commandAge), reports), expected, "stopAge %s", stopAge)
	}
}
