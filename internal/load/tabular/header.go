package tabular

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// headerCandidate is one line, split by one delimiter and compared with the expected columns.
type headerCandidate struct {
	line       int
	fields     []string
	positions  []int
	matchCount int
	missing    []string // canonical names of the required columns that the line lacks
	ambiguity  error    // set if two fields name the same column
}

func matchHeader(line string, lineNumber int, delimiter rune, columns []Column) headerCandidate {
	fields, err := newCSVReader(strings.NewReader(line), delimiter).Read()
	if err != nil {
		fields = nil // A title line need not be valid CSV.
	}
	for i, field := range fields {
		fields[i] = strings.TrimSpace(field)
	}
	candidate := headerCandidate{line: lineNumber, fields: trimEmptyFields(fields)}
	for _, column := range columns {
		positions := findFields(candidate.fields, column.Names[:1])
		if len(positions) == 0 {
			positions = findFields(candidate.fields, column.Names[1:])
		}
		if len(positions) == 0 {
			candidate.positions = append(candidate.positions, -1)
			if !column.Optional {
				candidate.missing = append(candidate.missing, column.Names[0])
			}
			continue
		}
		if len(positions) > 1 {
			candidate.ambiguity = fmt.Errorf("line %d: columns %d (%.40q) and %d (%.40q) can both be %q; rename or remove one",
				lineNumber, positions[0]+1, fields[positions[0]], positions[1]+1, fields[positions[1]], column.Names[0])
		}
		candidate.positions = append(candidate.positions, positions[0])
		candidate.matchCount++
	}
	return candidate
}

// findFields returns the indexes of the fields that equal one of names after normalization.
func findFields(fields, names []string) (positions []int) {
	for position, field := range fields {
		normalized := normalizeName(field)
		if slices.ContainsFunc(names, func(name string) bool { return normalizeName(name) == normalized }) {
			positions = append(positions, position)
		}
	}
	return positions
}

// normalizeName keeps only letters and digits, in lower case: "Time (ms)" equals "time_ms".
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

func trimEmptyFields(fields []string) []string {
	for len(fields) > 0 && fields[len(fields)-1] == "" {
		fields = fields[:len(fields)-1]
	}
	return fields
}

// describeMismatch explains why c, the line closest to a header, is not one.
func (c headerCandidate) describeMismatch(columns []Column) error {
	var required []string
	for _, column := range columns {
		if !column.Optional {
			required = append(required, column.Names[0])
		}
	}
	if c.matchCount == 0 {
		return fmt.Errorf("no header in the first %d lines; add a line that names the columns %s", maxTitleLines, strings.Join(required, ","))
	}
	return fmt.Errorf("line %d: the header %.200q lacks the column %s; the required columns are %s",
		c.line, strings.Join(c.fields, ","), strings.Join(c.missing, " and "), strings.Join(required, ","))
}
