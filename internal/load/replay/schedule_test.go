package replay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func parseSchedule(t *testing.T, text string) (schedule Schedule) {
	t.Helper()
	require.NoError(t, schedule.UnmarshalText([]byte(text)))
	return schedule
}

func TestScheduleYieldsItsRateInEachSecond(t *testing.T) {
	for _, test := range []struct {
		text     string
		duration time.Duration
		expected []int
	}{
		{"0:2s, 500:2s,500-100:2s", 0, []int{0, 0, 500, 500, 400, 200}},
		{"0-400:2s,0:1s,400-0:2s,0:1s", 0, []int{100, 300, 0, 300, 100, 0}},
		{"0-800:4s", 2 * time.Second, []int{100, 300}},
		{"10:1s,20-40:1s", 4 * time.Second, []int{10, 30, 40, 40}},
	} {
		options := Options{Schedule: parseSchedule(t, test.text), Duration: test.duration}
		require.Equal(t, options.Schedule, parseSchedule(t, options.Schedule.String()))
		source, err := newGeneratedLoad(options, buildAccountTable(100, 1e9), listAccounts(100))
		require.NoError(t, err)
		counts, previous := make([]int, source.getDuration()/time.Second), time.Duration(0)
		for next, err := range source.listSteps() {
			require.NoError(t, err)
			require.GreaterOrEqual(t, next.dueAt, previous)
			previous = next.dueAt
			counts[next.dueAt/time.Second] += len(next.rows)
		}
		require.Equal(t, test.expected, counts, test.text)
	}
}

func TestInvalidLoadShapesAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"": "segment 1", "100": "segment 1", "100:5": "segment 1", "100:1s,": "segment 2", "-5:1s": "segment 1", "1-2-3:1s": "segment 1",
		"NaN:1s": "rates of segment 1", "5-2e6:1s": "rates of segment 1", "5:0s": "duration of segment 1", "0:1s,0:1s": "every rate",
		"1:2000000h,1:2000000h": "duration of segment 1",
	} {
		require.ErrorContains(t, new(Schedule).UnmarshalText([]byte(text)), expected, text)
	}
	schedule := parseSchedule(t, "0:5s,10:1s")
	require.ErrorContains(t, Options{Schedule: schedule, Rate: 5}.Validate(), "excludes --rate")
	require.ErrorContains(t, Options{Schedule: schedule, Duration: time.Second}.Validate(), "before the first transfer")
	require.ErrorContains(t, Options{Senders: SendersUniform, TracePath: "trace.csv"}.Validate(), "exclude a trace")
	require.ErrorContains(t, Options{Senders: "Zipf"}.Validate(), "zipf, uniform or moving")
}

func TestSendersFollowTheirDistribution(t *testing.T) {
	const accountCount, rate, intervalCount = 100_000, 5000, 4
	for senders, expected := range map[Senders]struct {
		topShare        float64
		distinctTopKeys int
	}{SendersZipf: {0.135, 1}, SendersMoving: {0.135, intervalCount}, SendersUniform: {0, intervalCount}} {
		options := Options{Rate: rate, Duration: intervalCount * movingInterval, Senders: senders, Seed: 1}
		source, err := newGeneratedLoad(options, buildAccountTable(accountCount, 1e9), listAccounts(accountCount))
		require.NoError(t, err)
		counts := make([]map[uint32]int, 0, intervalCount)
		for next := range source.listSteps() {
			if int(next.dueAt/movingInterval) == len(counts) {
				counts = append(counts, map[uint32]int{})
			}
			counts[len(counts)-1][next.rows[0].payment.From]++
		}
		topAccounts := map[uint32]bool{}
		for _, byAccount := range counts {
			top := slices.MaxFunc(slices.Sorted(maps.Keys(byAccount)), func(a, b uint32) int { return byAccount[a] - byAccount[b] })
			topAccounts[top] = true
			require.InDelta(t, expected.topShare, float64(byAccount[top])/rate/movingInterval.Seconds(), 0.015, senders)
		}
		require.Len(t, topAccounts, expected.distinctTopKeys, senders)
	}
}
