package statesync

import (
	"maps"
	"slices"
	"sync"

	"rowena.example/snownet/internal/storage/store"
)

// maxLossWitnesses bounds a lossWitnesses. A forgotten node counts as a possible holder again.
const maxLossWitnesses = 4096

// lossWitnesses records, by name, which of an archive node's missing heights each peer has said that it lacks.
type lossWitnesses struct {
	mutex        sync.Mutex
	absentRanges map[string][]store.Range
}

func (w *lossWitnesses) recordSurvey(peers survey, missing store.Range) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.absentRanges == nil || len(w.absentRanges) > maxLossWitnesses {
		w.absentRanges = map[string][]store.Range{}
	}
	for _, offer := range peers.summaries {
		w.absentRanges[offer.Name] = store.SubtractRanges(store.MergeRanges(w.absentRanges[offer.Name], []store.Range{missing}), offer.Ranges)
	}
}

// ListLossWitnesses returns the sorted names of the peers that have said that they lack all of lost, unless that is empty.
func (b *Backfiller) ListLossWitnesses(lost []store.Range) []string {
	if len(lost) == 0 {
		return nil
	}
	b.witnesses.mutex.Lock()
	defer b.witnesses.mutex.Unlock()
	absentRanges := b.witnesses.absentRanges
	return slices.DeleteFunc(slices.Sorted(maps.Keys(absentRanges)), func(name string) bool { return len(store.SubtractRanges(lost, absentRanges[name])) > 0 })
}
