package step

import (
	"fmt"
	"reflect"
	"strings"
	"time"
)

// Timing holds the durations of the main path, which affect speed only. Most are floors, caps or margins of a
// timeout that follows a measured time. Nodes run with DefaultTiming, and the simulator can sweep each field.
type Timing struct {
	// Round trips, in package peers.

	// InitialRoundTrip is the estimate before any answer, and MaxRoundTrip the cap on it.
	InitialRoundTrip, MaxRoundTrip time.Duration
	// TimeoutMargin is added to each timeout that is a multiple of a round trip.
	TimeoutMargin time.Duration
	// AckHalfLife is the time after which the slowest recent acknowledgement counts half as much.
	AckHalfLife time.Duration
	// Routes avoid a peer for MinPenalty after one missing acknowledgement, and twice as long after each further
	// one, up to MaxPenalty. MinRacingPenalty outlasts the next height of a race, which would otherwise time out too.
	MinPenalty, MinRacingPenalty, MaxPenalty time.Duration
	// A node whose every round trip exceeds DegradedRoundTrip is degraded.
	// Routes avoid a peer for SlowLinkPenalty after an acknowledgement that took that much longer than the others'.
	DegradedRoundTrip, SlowLinkPenalty time.Duration
	// A few changes of who is live wait up to RebuildTimePerSlot for each slot of the roster.
	RebuildTimePerSlot time.Duration

	// The failure detector, in packages peers and propose.

	// ProbeInterval is the least time between a backup's probes of the proposer. Each is also an offer to succeed
	// it, and expires OfferLifetime after the next one was due.
	ProbeInterval, OfferLifetime time.Duration
	// MaxLateness is the accumulated time past its deadlines from which a proposer has failed.
	MaxLateness time.Duration
	// A proposer hands over once its own blocks have accumulated MaxOwnLateness, unless another did so within MinTenure.
	MaxOwnLateness, MinTenure time.Duration
	// The deadlines for blocks allow for the delay that load causes, up to MaxLoadDelay. It halves in LoadHalfLife.
	MaxLoadDelay, LoadHalfLife time.Duration
	// BackupStep is how much longer each backup waits than the one before. It exceeds the time for a block to reach
	// everyone, so a backup that proposes silences those behind it. One whose own link is in doubt adds UnfitDelay.
	BackupStep, UnfitDelay time.Duration
	// A demoted validator ranks last for DemotionTime. One that was only silent has probably been restarted.
	DemotionTime, SilentDemotionTime time.Duration
	// FenceTime ends a fence, in case a quorum needs the vote of the fenced proposer although enough others are live.
	FenceTime time.Duration
	// ShutdownNotice is how long a stopping node goes on working with its heartbeat still, so that its peers route around it.
	ShutdownNotice time.Duration

	// The pace, in package propose.

	// For CatchUpTime after a stall, a backlog leaves CPU to the validators that are last to resume.
	CatchUpTime time.Duration
	// DeepRelayTime is what the two further hops of a large roster take for a large block without any queue.
	DeepRelayTime time.Duration
	// A suspended race resumes after SuspensionTime, in which returning validators catch up.
	SuspensionTime time.Duration

	// Polls.

	// LateBlockMargin allows for jitter in the arrival of a block, and MaxHoldTime caps how long a peer holds a query.
	LateBlockMargin, MaxHoldTime time.Duration
	// MinGossipInterval is the least time between gossip rounds, and SuspectProbeInterval that between queries to suspects.
	MinGossipInterval, SuspectProbeInterval time.Duration
	// MaxTurnInterval bounds the time between a validator's first rounds, while that leaves it a turn at every second height or less often.
	MaxTurnInterval time.Duration
	// FollowUpInterval is the least mean time between the rounds that late answers cause.
	FollowUpInterval time.Duration
	// MinPlainRoundInterval is the least time between the rounds that look for a block that is late.
	MinPlainRoundInterval time.Duration
	// The time between blocks rises from MinBlockInterval to LoadedBlockInterval with the load, and to MaxBlockInterval under congestion.
	MinBlockInterval, LoadedBlockInterval, MaxBlockInterval time.Duration
	// AggregationDelay is how long an aggregator waits for more reports, unless it has its whole group's.
	AggregationDelay time.Duration

	// The relay.

	// The relay may take MinRelayGrace to deliver a block that a peer has already named, and GraceByteTime more for
	// each byte that it carries at one height. A block is fetched until MissingLifetime after the last peer named it.
	MinRelayGrace, GraceByteTime, MissingLifetime time.Duration
	// A root counts as slow for SlowRootMemory if its acknowledgement takes SlowRootMargin longer than a usual round trip and the block's bytes.
	SlowRootMargin, SlowRootMemory time.Duration
	// A node that has caught up is suspected, and so gets no relayed blocks, for up to CatchUpMemory more. After a long
	// pause it paces its fetches for PacingTime.
	CatchUpMemory, PacingTime time.Duration
	// BusyTime is how long the trees avoid a machine after it last had little spare CPU.
	BusyTime time.Duration
	// StreamRefreshInterval is the time between the empty messages that keep the streams of idle trees open.
	StreamRefreshInterval time.Duration

	// Verdicts.

	// A batch waits up to MaxVerdictWait for the verdicts of a build that P3 needs, and up to MinorVerdictWait for another's.
	// SaturatedVerdictWait replaces the first while the machines are saturated.
	MaxVerdictWait, MinorVerdictWait, SaturatedVerdictWait time.Duration

	// Forwarding.

	// EntryInterval and CollectorInterval are the least times between two batches of such a validator, unless one is full.
	// VerdictBatchInterval replaces the second while batches get verdicts.
	EntryInterval, CollectorInterval, VerdictBatchInterval time.Duration
	// MinCollectorSearchTime is the least time for which an entry validator tries collectors before it turns to the proposer.
	MinCollectorSearchTime time.Duration
	// A block waits MaxSealWait for the verification of its transfers, or without limit once that has taken MaxVerifyTime.
	MaxSealWait, MaxVerifyTime time.Duration
	// A proposer asks for no more recent transfers while one has waited there for MaxQueueDelay and a block interval.
	MaxQueueDelay time.Duration
	// While blocks leave a backlog, an entry validator waits at least BacklogInclusionTimeout for a transfer to be in one.
	BacklogInclusionTimeout time.Duration
	// Above the signature budget, nothing is sent again for lack of a block while the next one is late by up to MaxTakeoverTime.
	MaxTakeoverTime time.Duration
}

// DefaultTiming returns the Timing of every node.
func DefaultTiming() Timing {
	return Timing{
		InitialRoundTrip: 100 * time.Millisecond, MaxRoundTrip: 800 * time.Millisecond,
		TimeoutMargin: 20 * time.Millisecond,
		AckHalfLife:   2 * time.Second,
		MinPenalty:    100 * time.Millisecond, MinRacingPenalty: 800 * time.Millisecond, MaxPenalty: 3200 * time.Millisecond,
		DegradedRoundTrip: 150 * time.Millisecond, SlowLinkPenalty: time.Second, RebuildTimePerSlot: 250 * time.Microsecond,

		ProbeInterval: 100 * time.Millisecond, OfferLifetime: 300 * time.Millisecond,
		MaxLateness:    200 * time.Millisecond,
		MaxOwnLateness: 100 * time.Millisecond, MinTenure: 2 * time.Second,
		MaxLoadDelay: time.Second, LoadHalfLife: 2 * time.Second,
		BackupStep: 150 * time.Millisecond, UnfitDelay: time.Second,
		DemotionTime: time.Minute, SilentDemotionTime: 10 * time.Second,
		FenceTime:      time.Second,
		ShutdownNotice: 700 * time.Millisecond,

		// The pace.
		CatchUpTime: 1750 * time.Millisecond, DeepRelayTime: 100 * time.Millisecond, SuspensionTime: 3 * time.Second,

		// Polls.
		LateBlockMargin: 30 * time.Millisecond, MaxHoldTime: time.Second,
		MinGossipInterval: 15 * time.Millisecond, SuspectProbeInterval: 250 * time.Millisecond,
		MaxTurnInterval: 450 * time.Millisecond, MinPlainRoundInterval: 130 * time.Millisecond, FollowUpInterval: time.Second,
		MinBlockInterval: 50 * time.Millisecond, LoadedBlockInterval: 150 * time.Millisecond, MaxBlockInterval: 400 * time.Millisecond,
		AggregationDelay: 10 * time.Millisecond,

		// The relay.
		MinRelayGrace: 25 * time.Millisecond, GraceByteTime: 400 * time.Nanosecond, MissingLifetime: time.Second,
		SlowRootMargin: 75 * time.Millisecond, SlowRootMemory: 3 * time.Second,
		CatchUpMemory: time.Second, PacingTime: 2 * time.Second,
		BusyTime: 10 * time.Second, StreamRefreshInterval: 5 * time.Second,

		MaxVerdictWait: 400 * time.Millisecond, MinorVerdictWait: 150 * time.Millisecond, SaturatedVerdictWait: time.Second,

		// Forwarding.
		EntryInterval: 10 * time.Millisecond, CollectorInterval: 25 * time.Millisecond, VerdictBatchInterval: 50 * time.Millisecond,
		MinCollectorSearchTime: 300 * time.Millisecond,
		MaxSealWait:            80 * time.Millisecond, MaxVerifyTime: 600 * time.Millisecond, MaxQueueDelay: 150 * time.Millisecond,
		BacklogInclusionTimeout: time.Second, MaxTakeoverTime: 900 * time.Millisecond,
	}
}

// ParseTiming returns DefaultTiming with the fields that settings name, each as FIELD=DURATION.
func ParseTiming(settings []string) (Timing, error) {
	timing := DefaultTiming()
	for _, setting := range settings {
		name, text, _ := strings.Cut(setting, "=")
		field := reflect.ValueOf(&timing).Elem().FieldByName(name)
		if !field.IsValid() {
			return Timing{}, fmt.Errorf("timing %q is unknown, expected one of %s", name, strings.Join(timing.listSettings(), ", "))
		}
		duration, err := time.ParseDuration(text)
		if err != nil || duration <= 0 {
			return Timing{}, fmt.Errorf("timing %s is %q, expected a positive duration such as %s", name, text, field.Interface())
		}
		field.SetInt(int64(duration))
	}
	return timing, nil
}

func (t Timing) listSettings() (settings []string) {
	for field, value := range reflect.ValueOf(t).Fields() {
		settings = append(settings, fmt.Sprint(field.Name, "=", value.Interface()))
	}
	return settings
}
