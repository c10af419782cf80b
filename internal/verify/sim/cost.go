package sim

import "time"

// costKind is a kind of work that occupies a machine's core.
type costKind int

const (
	// wakeUpCost is for a process that becomes runnable, and stepCost for each of its engine's steps.
	wakeUpCost costKind = iota
	stepCost
	// The costs of a datagram include the network stack's, and do not depend on its size.
	sendDatagramCost
	receiveDatagramCost
	// messageCost is for sending or receiving one write to a stream, and streamByteCost for each of its bytes.
	messageCost
	streamByteCost
	// The same within one machine, where no network card is involved. See journal/relay-by-machine.md.
	loopbackMessageCost
	loopbackByteCost
	// signatureCost is for one signature in a block's batch, and submissionCost for one transfer from a client.
	signatureCost
	submissionCost
	// executionCost is for one transfer of an accepted block.
	executionCost
	// syncCost is for one commit to the log, logEndCost for the sync of the log's end that follows it, and
	// diskByteCost for each byte of the log or the history.
	syncCost
	logEndCost
	diskByteCost
	costKindCount
)

// unitCosts has the time of one unit of each kind of work on the median machine of the reference
// network. journal/simulator-cost-model.md derives the values from measurements.
var unitCosts = [costKindCount]struct {
	name     string
	duration time.Duration
}{
	wakeUpCost:          {"wake-ups", 150 * time.Microsecond},
	stepCost:            {"steps", 20 * time.Microsecond},
	sendDatagramCost:    {"datagrams sent", 85 * time.Microsecond},
	receiveDatagramCost: {"datagrams received", 60 * time.Microsecond},
	messageCost:         {"messages", 200 * time.Microsecond},
	streamByteCost:      {"stream bytes", 10 * time.Nanosecond},
	loopbackMessageCost: {"loopback messages", 50 * time.Microsecond},
	loopbackByteCost:    {"loopback bytes", 2 * time.Nanosecond},
	signatureCost:       {"signatures", 4 * time.Microsecond},
	submissionCost:      {"submissions", 30 * time.Microsecond},
	executionCost:       {"execution", time.Microsecond},
	syncCost:            {"syncs", 1100 * time.Microsecond},
	logEndCost:          {"second syncs", 550 * time.Microsecond},
	diskByteCost:        {"disk bytes", 3 * time.Nanosecond},
}

const (
	// backgroundShare is the share of a core that an idle machine uses.
	backgroundShare = 0.06
	// idlePollTime is how long a virtual core polls before it halts. That counts as busy, but delays nothing.
	idlePollTime = 40 * time.Microsecond
	// contentionFactor multiplies the costs of a turn for which other processes wait, since they evict each other's caches.
	contentionFactor = 1.35
	// speedSpread is the speed of the fastest machine over that of the slowest.
	speedSpread = 2
	// signaturesPerTurn and submissionsPerTurn are each about one time slice.
	signaturesPerTurn, submissionsPerTurn = 512, 64
	// socketCapacity is the number of datagrams that fit in a socket's buffer at Linux's default limit.
	socketCapacity = 192
	// maxInterruptBacklog is how far the core may be behind before the network card drops datagrams.
	maxInterruptBacklog = 100 * time.Millisecond
)

// Hardware describes the machines of a run, and the settings of the driver that depend on them.
type Hardware struct {
	ValidatorsPerMachine int
	// CostScale multiplies every cost. It is 1 for the reference machines, and 0 for infinitely fast ones.
	CostScale float64
	// HasHypervisor preempts each machine for a share of its time, which is uneven and changes. That reproduces the stragglers of
	// rented machines. The fault families leave it off, since P3 assumes CPU to spare; turn it on to predict such a fleet. See journal/simulator-cost-model.md.
	HasHypervisor bool
	// ReceiveInterval is the least time between two reads of a validator's socket.
	ReceiveInterval time.Duration
}
