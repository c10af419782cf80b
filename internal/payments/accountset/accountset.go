// Package accountset represents sets of account indexes as sorted ranges, written as "0-99,512".
package accountset

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"rowena.example/snownet/internal/platform/interval"
)

// Range is the accounts from First to Last, inclusive.
type Range struct{ First, Last uint32 }

// Count returns the number of accounts in r.
func (r Range) Count() int { return int(r.Last-r.First) + 1 }

// Set is ascending ranges that neither overlap nor touch. No method modifies it.
type Set []Range

// NewPrefix returns the accounts from 0 to count-1.
func NewPrefix(count int) Set {
	if count <= 0 {
		return nil
	}
	return Set{{0, uint32(count - 1)}}
}

// Collect returns the set of accounts, which must be ascending.
func Collect(accounts iter.Seq[uint32]) (set Set) {
	for account := range accounts {
		set = interval.Append(set, Range{account, account})
	}
	return set
}

// Union returns the accounts that are in s or in other.
func (s Set) Union(other Set) Set { return interval.Merge(s, other) }

// Parse reads comma-separated indexes and FIRST-LAST ranges, in any order. "" is the empty set.
func Parse(text string) (set Set, err error) {
	if text == "" {
		return nil, nil
	}
	var ranges []Range
	for part := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), 10, 32)
		last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), 10, 32)
		if firstErr != nil || lastErr != nil || first > last {
			return nil, fmt.Errorf("%.40q must be an account index, or FIRST-LAST with FIRST at most LAST, such as 1000-1999", part)
		}
		ranges = append(ranges, Range{uint32(first), uint32(last)})
	}
	return interval.Merge(ranges), nil
}

func (s Set) String() string {
	parts := make([]string, len(s))
	for index, member := range s {
		if parts[index] = fmt.Sprint(member.First); member.Last > member.First {
			parts[index] += fmt.Sprint("-", member.Last)
		}
	}
	return strings.Join(parts, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (s Set) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Set) UnmarshalText(text []byte) (err error) {
	*s, err = Parse(string(text))
	return err
}

// Count returns the number of accounts in s.
func (s Set) Count() (count int) {
	for _, member := range s {
		count += member.Count()
	}
	return count
}

// GetEnd returns the highest account plus one, or 0 for the empty set.
func (s Set) GetEnd() int {
	if len(s) == 0 {
		return 0
	}
	return int(s[len(s)-1].Last) + 1
}

// All yields the accounts in ascending order.
func (s Set) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, member := range s {
			for offset := range member.Count() {
				if !yield(member.First + uint32(offset)) {
					return
				}
			}
		}
	}
}

// findRange returns the index of the first range that ends at or above account.
func (s Set) findRange(account uint32) int {
	index, _ := slices.BinarySearchFunc(s, account, func(member Range, account uint32) int { return cmp.Compare(member.Last, account) })
	return index
}

// Contains reports whether account is in s.
func (s Set) Contains(account uint32) bool {
	index := s.findRange(account)
	return index < len(s) && s[index].First <= account
}

// Overlaps reports whether some account is in both sets.
func (s Set) Overlaps(other Set) bool { return s.Subtract(other).Count() < s.Count() }

// Subtract returns the accounts of s that are not in other.
func (s Set) Subtract(other Set) Set { return interval.Subtract(s, other) }

// Slice returns the accounts at the positions from begin to end-1, counted in ascending order.
func (s Set) Slice(begin, end int) (part Set) {
	for _, member := range s {
		if low, high := max(begin, 0), min(end, member.Count()); low < high {
			part = append(part, Range{member.First + uint32(low), member.First + uint32(high-1)})
		}
		begin, end = begin-member.Count(), end-member.Count()
	}
	return part
}
