package liveness

import "rowena.example/snownet/internal/chain/roster"

// Load classifies how busy a validator's processors are, counting every process and the hypervisor. It
// travels in the low bits of the heartbeat counter.
type Load uint8

// A validator that has not been heard of has LowLoad.
const (
	LowLoad Load = iota
	MediumLoad
	HighLoad
	FullLoad
	// degradedBit is the counter's next bit.
	degradedBit = 4
	// BeatIncrement is what one Beat adds to a counter.
	BeatIncrement = 8
)

// minBusyShares has the busy share at which each Load begins.
var minBusyShares = [...]float64{MediumLoad: 0.55, HighLoad: 0.75, FullLoad: 0.9}

const (
	// A Load is left only once the share is loadHysteresis outside its range.
	loadHysteresis = 0.03
	// loadSampleWeight is the weight of one sample in the moving average.
	loadSampleWeight = 0.5
)

// LoadMeter turns samples of the busy share into a Load that changes rarely. The zero value has LowLoad.
type LoadMeter struct {
	busyShare float64
	load      Load
}

// AddSample takes the busy share, from 0 to 1, of the time since the last sample.
func (m *LoadMeter) AddSample(busyShare float64) Load {
	m.busyShare += loadSampleWeight * (busyShare - m.busyShare)
	for m.load < FullLoad && m.busyShare > minBusyShares[m.load+1]+loadHysteresis {
		m.load++
	}
	for m.load > LowLoad && m.busyShare < minBusyShares[m.load]-loadHysteresis {
		m.load--
	}
	return m.load
}

// SetOwnLoad sets what the next Beat publishes.
func (t *Table) SetOwnLoad(load Load) { t.ownLoad = load }

// GetOwnLoad returns the last argument of SetOwnLoad.
func (t *Table) GetOwnLoad() Load { return t.ownLoad }

// GetLoad returns the last Load that the validator in slot is known to have published.
func (t *Table) GetLoad(slot roster.Slot) Load { return Load(t.getCounter(int(slot)) % degradedBit) }

// CountLoadChanges returns a number that grows whenever a result of GetLoad changes.
func (t *Table) CountLoadChanges() uint64 { return t.loadChangeCount }

// SetOwnDegraded sets whether the next Beat publishes that the node is slow.
func (t *Table) SetOwnDegraded(isDegraded bool) {
	if t.ownFlags = 0; isDegraded {
		t.ownFlags = degradedBit
	}
}

// IsDegraded reports whether the last known beat of the validator in slot says that it is slow.
func (t *Table) IsDegraded(slot roster.Slot) bool { return t.getCounter(int(slot))&degradedBit != 0 }
