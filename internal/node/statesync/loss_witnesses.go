package statesync

import (
	"maps"
	"slices"
	"sync"

	"rowena.example/snownet/internal/platform/interval"
)

// maxLossWitnesses bounds a lossWitnesses. A forgotten node counts as a possible holder again.
const maxLossWitnesses = 4096

// lossWitnesses records, by name, which of an archive node's missing heights each peer has said that it lacks.
type lossWitnesses struct {
	mutex        sync.Mutex
	absentRanges map[string][]interval.Range
}

func (w *lossWitnesses) recordSurvey(peers survey, missing interval.Range) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.absentRanges == nil || len(w.absentRanges) > maxLossWitnesses {
		w.absentRanges = map[string][]interval.Range{}
	}
	for _, offer := range peers.summaries {
		w.absentRanges[offer.Name] = interval.Subtract(interval.Merge(w.absentRanges[offer.Name], []interval.Range{missing}), offer.Ranges)
	}
}

// ListLossWitnesses returns the sorted names of the peers that have said that they lack all of lost, unless that is empty.
func (b *Backfiller) ListLossWitnesses(lost []interval.Range) []string {
	if len(lost) == 0 {
		return nil
	}
	b.witnesses.mutex.Lock()
	defer b.witnesses.mutex.Unlock()
	absentRanges := b.witnesses.absentRanges
	return slices.DeleteFunc(slices.Sorted(maps.Keys(absentRanges)), func(name string) bool { return len(interval.Subtract(lost, absentRanges[name])) > 0 })
}
