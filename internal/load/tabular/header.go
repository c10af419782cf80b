package tabular

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// headerCandidate is one line, split by one delimiter and compared with the expected columns.
type headerCandidate struct {
	line       int
	fields     []string
	width      int // the number of fields, with the empty ones at the end
	positions  []int
	matchCount int
	missing    []Column // the required columns that the line lacks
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
	candidate := headerCandidate{line: lineNumber, fields: trimEmptyFields(fields), width: len(fields)}
	for _, column := range columns {
		positions := column.findPositions(candidate.fields)
		if len(positions) == 0 {
			candidate.positions = append(candidate.positions, -1)
			if !column.Optional {
				candidate.missing = append(candidate.missing, column)
			}
			continue
		}
		if len(positions) > 1 {
			candidate.ambiguity = fmt.Errorf("line %d: columns %d (%.40q) and %d (%.40q) can both be %q; %s",
				lineNumber, positions[0]+1, fields[positions[0]], positions[1]+1, fields[positions[1]], column.Names[0], column.adviseChoice())
		}
		candidate.positions = append(candidate.positions, positions[0])
		candidate.matchCount++
	}
	return candidate
}

// isTitle reports whether c names one column only by chance, as "Opening balance" does: a header comes
// in the lines of following before any value of that column.
func (c headerCandidate) isTitle(following string, delimiter rune, columns []Column) bool {
	if c.matchCount != 1 {
		return false
	}
	position := slices.Max(c.positions)
	for _, line := range strings.SplitN(following, "\n", maxTitleLines-c.line) {
		for _, otherDelimiter := range delimiters {
			if other := matchHeader(line, 0, otherDelimiter, columns); len(other.missing) == 0 && (other.matchCount > 1 || len(other.fields) == 1) {
				return true
			}
		}
		if fields := matchHeader(line, 0, delimiter, columns).fields; position < len(fields) &&
			strings.ContainsFunc(fields[position], unicode.IsDigit) && !strings.ContainsFunc(fields[position], unicode.IsLetter) {
			break
		}
	}
	return false
}

func (c Column) adviseChoice() string {
	if c.Option == "" {
		return "rename or remove one"
	}
	return "choose one with " + c.Option + " NAME, or NAME#2 for the second of one name"
}

// findPositions returns the indexes of the fields that can be this column. The canonical name wins over the others.
func (c Column) findPositions(fields []string) (positions []int) {
	for rank, name := range c.Names {
		found := slices.DeleteFunc(findFields(fields, name), func(position int) bool {
			return c.After != "" && (position == 0 || normalizeName(fields[position-1]) != normalizeName(c.After))
		})
		if positions = append(positions, found...); len(positions) > 0 && (rank == 0 || c.IsRanked) {
			break
		}
	}
	if slices.Sort(positions); c.IsRanked {
		return positions[:min(1, len(positions))]
	}
	return positions
}

// findFields returns the indexes of the fields that equal name after normalization.
func findFields(fields []string, name string) (positions []int) {
	normalized := normalizeName(name)
	for position, field := range fields {
		if normalizeName(field) == normalized {
			positions = append(positions, position)
		}
	}
	base, suffix, _ := strings.Cut(name, "#")
	if occurrence, err := strconv.Atoi(suffix); err == nil && occurrence > 0 && !slices.Contains(fields, name) {
		positions = findFields(fields, base)
		return positions[min(occurrence-1, len(positions)):min(occurrence, len(positions))]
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

// isCloserThan reports whether c names more of the columns than other. Among lines that name none,
// the first with the most fields is the likeliest header.
func (c headerCandidate) isCloserThan(other headerCandidate) bool {
	return cmp.Or(c.matchCount-other.matchCount, len(c.fields)-len(other.fields)) > 0
}

// describeMismatch explains why c, the line closest to a header, is not one.
func (c headerCandidate) describeMismatch(columns []Column) error {
	var required, missing, options []string
	for _, column := range columns {
		if !column.Optional {
			required = append(required, column.Names[0])
		}
	}
	for _, column := range c.missing {
		if missing = append(missing, column.Names[0]); column.Option != "" {
			options = append(options, column.Option)
		}
	}
	advice := ""
	if len(options) > 0 {
		advice = ", or name the file's own with " + strings.Join(options, " and ")
	}
	if c.matchCount == 0 {
		return fmt.Errorf("no header in the first %d lines, of which the closest is %.200q; add a line that names the columns %s%s",
			maxTitleLines, strings.Join(c.fields, ","), strings.Join(required, ","), advice)
	}
	return fmt.Errorf("line %d: the header %.200q lacks the column %s; the required columns are %s%s",
		c.line, strings.Join(c.fields, ","), strings.Join(missing, " and "), strings.Join(required, ","), advice)
}
