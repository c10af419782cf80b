package snow

import (
	"cmp"
	"slices"

	"rowena.example/snownet/internal/chain/roster"
)

// maxClaims caps the claims of one Decision. Past it, the claim of the lowest ballot is dropped,
// which loses evidence and so costs only time.
const maxClaims = 64

// ClaimKind is what a claim says that its backers have done with a Choice.
type ClaimKind uint8

// All claims are counted. A Locked claim also has a pooled test.
const (
	Voted ClaimKind = iota
	Locked
	rejected
	// forgone is backed by those rejecters of the owned child that have never locked it, and never will.
	forgone
)

// claim is a statement that stays true of a validator once it is true, and the validators known to back it.
type claim struct {
	kind ClaimKind
	Choice
	backers Set
}

type claimList []*claim

func (l claimList) find(kind ClaimKind, choice Choice) *claim {
	for _, candidate := range l {
		if candidate.kind == kind && candidate.Choice == choice {
			return candidate
		}
	}
	return nil
}

func (l claimList) getBackers(kind ClaimKind, choice Choice) Set {
	if found := l.find(kind, choice); found != nil {
		return found.backers
	}
	return nil
}

// ensure returns the claim, and adds it if it is new.
func (l *claimList) ensure(kind ClaimKind, choice Choice) *claim {
	if found := l.find(kind, choice); found != nil {
		return found
	}
	if len(*l) == maxClaims {
		lowest := slices.MinFunc(*l, func(a, b *claim) int { return cmp.Compare(a.Ballot, b.Ballot) })
		*l = slices.DeleteFunc(*l, func(other *claim) bool { return other == lowest })
	}
	*l = append(*l, &claim{kind: kind, Choice: choice})
	return (*l)[len(*l)-1]
}

func (l *claimList) addBacker(kind ClaimKind, choice Choice, slot roster.Slot) {
	if choice.IsSet() {
		l.ensure(kind, choice).backers.Add(slot)
	}
}

func (l *claimList) addBackers(kind ClaimKind, choice Choice, backers Set) {
	if choice.IsSet() && len(backers) > 0 {
		l.ensure(kind, choice).backers.Merge(backers)
	}
}
