// Package tabular reads and writes CSV files that pass through spreadsheets and editors.
//
// A Reader streams the records below a header in constant memory. It accepts a byte-order mark,
// UTF-16, any line ending, commas, semicolons, tabs or pipes, any header case and column order,
// padded fields, blank rows, repeated headers and title lines above the header. Its errors name
// the line and the column. A Reader is not safe for concurrent use.
package tabular

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxTitleLines bounds the search for the header.
	maxTitleLines = 100
	// maxRecordSize bounds one record, so that an unclosed quote cannot load a whole file.
	maxRecordSize        = 1 << 20
	bufferSize           = 64 << 10
	textFormatPrefixSize = 256
	delimiters           = ",;\t|"
)

var errRecordTooLong = fmt.Errorf("a row is longer than %d bytes; look for an unclosed quote", maxRecordSize)

// Column describes one column that a Reader looks for.
type Column struct {
	// Names are the accepted header names; the first is canonical. Case and punctuation are ignored.
	// NAME#2 is the second field with that name. An optional column without Names is always absent.
	Names    []string
	Optional bool
	// IsRanked takes the earliest of Names that the header has, where several would be ambiguous.
	IsRanked bool
	// After, unless empty, is the header name that must directly precede the column's.
	After string
	// Option is the flag with which a user names this column, if there is one.
	Option string
}

// Reader is a cursor over the records of a table. Its methods identify a column by its index in
// the slice given to NewReader.
type Reader struct {
	source     *lineSource
	records    *csv.Reader
	header     []string
	positions  []int // for each Column, its field index, or -1 if the file lacks it
	titleLines int   // lines that precede the first one given to records
	record     []string
	line       int // where record starts, counted from titleLines
	// The widths count empty fields at the end too. firstWidth and firstLine describe the first data record.
	headerWidth, firstWidth, firstLine int
	// minWidth is that of the narrowest record so far, and lines is the input of records.
	minWidth int
	lines    *bufio.Reader
	// splitErr describes the widest record so far with a number that may be split, which has splitWidth fields.
	splitErr   error
	splitWidth int
	seenWidths map[int]bool
	// requiredNames has the header's names of the required columns.
	requiredNames []string
	// knownNames has the header's names, and all that the columns accept.
	knownNames []string
}

// NewReader finds the first line that names every required column.
func NewReader(input io.Reader, columns []Column) (*Reader, error) {
	source := &lineSource{input: transform.NewReader(input, textunicode.BOMOverride(transform.Nop))}
	lines := bufio.NewReaderSize(source, bufferSize)
	if err := refuseBinaryFormat(lines); err != nil {
		return nil, err
	}
	start, _ := lines.Peek(textFormatPrefixSize) // A read error recurs below.
	if err := checkTextFormat(string(start)); err != nil {
		return nil, err
	}
	closest := headerCandidate{}
	for lineNumber := 1; lineNumber <= maxTitleLines; lineNumber++ {
		line, err := lines.ReadString('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		for _, delimiter := range delimiters {
			candidate := matchHeader(line, lineNumber, delimiter, columns)
			if len(candidate.missing) == 0 {
				if following, _ := lines.Peek(lines.Buffered()); candidate.isTitle(string(following), delimiter, columns) {
					break
				}
				if candidate.ambiguity != nil {
					return nil, candidate.ambiguity
				}
				reader := &Reader{
					source: source, records: newCSVReader(lines, delimiter),
					header: candidate.fields, positions: candidate.positions, titleLines: lineNumber, headerWidth: candidate.width, lines: lines, seenWidths: map[int]bool{},
				}
				reader.knownNames = slices.Clone(reader.header)
				for index, column := range columns {
					reader.knownNames = append(reader.knownNames, column.Names...)
					if !column.Optional {
						reader.requiredNames = append(reader.requiredNames, candidate.fields[candidate.positions[index]])
					}
				}
				return reader, nil
			}
			if candidate.isCloserThan(closest) {
				closest = candidate
			}
		}
		if err != nil {
			break
		}
	}
	return nil, closest.describeMismatch(columns)
}

// binaryFormats maps the first bytes of files that are mistaken for CSV to a description and a remedy.
var binaryFormats = map[string]string{
	"PK\x03\x04":       "an .xlsx or .ods workbook, or a ZIP archive; save the sheet as CSV, or extract the file",
	"\xD0\xCF\x11\xE0": "an .xls workbook; save the sheet as CSV",
	"PAR1":             "a Parquet file; convert it to CSV",
	"\x1F\x8B":         "gzip data; decompress it",
	"\x28\xB5\x2F\xFD": "zstd data; decompress it",
}

func refuseBinaryFormat(lines *bufio.Reader) error {
	const longestMagic = 4
	start, err := lines.Peek(longestMagic)
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("line 1: %w", err)
	}
	for magic, description := range binaryFormats {
		if strings.HasPrefix(string(start), magic) {
			return fmt.Errorf("line 1: the file is not CSV but %s", description)
		}
	}
	return nil
}

var textFormats = map[string]*regexp.Regexp{
	"XML or HTML": regexp.MustCompile(`^\s*<[?!A-Za-z]`),
	"JSON":        regexp.MustCompile(`^\s*(\{\s*["}]|\[\s*[\[{"\]])`),
}

// checkTextFormat returns an error if start is the beginning of a structured document.
func checkTextFormat(start string) error {
	for name, pattern := range textFormats {
		if pattern.MatchString(start) {
			return fmt.Errorf("line 1: the file is not CSV but %s; convert it to CSV, with a header line and one line for each record", name)
		}
	}
	return nil
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	records := csv.NewReader(input)
	records.Comma, records.FieldsPerRecord, records.ReuseRecord = delimiter, -1, true
	records.TrimLeadingSpace = !unicode.IsSpace(delimiter)
	return records
}

// Next advances to the next data record. It returns io.EOF after the last one.
func (r *Reader) Next() error {
	for {
		r.source.recordSize = 0
		record, err := r.records.Read()
		if err != nil {
			return r.locateError(err)
		}
		record[0] = strings.TrimPrefix(record[0], "\ufeff") // A file that was appended to another begins with it.
		for i, field := range record {
			record[i] = strings.TrimSpace(field)
		}
		r.record = record
		r.line, _ = r.records.FieldPos(0)
		fieldCount := len(trimEmptyFields(record))
		if fieldCount == 0 || slices.EqualFunc(record[:fieldCount], r.header, strings.EqualFold) {
			continue
		}
		if r.isOtherHeader() {
			return fmt.Errorf("line %d: this header differs from the one in line %d; save the rows below it as a file of their own", r.GetLine(), r.titleLines)
		}
		if fieldCount > len(r.header) {
			return fmt.Errorf("line %d, column %d: the row has %d fields but the header has %d; quote a value that contains %q",
				r.GetLine(), len(r.header)+1, fieldCount, len(r.header), r.records.Comma)
		}
		r.seenWidths[len(record)] = true
		return cmp.Or(r.checkWidth(), r.checkTruncation())
	}
}

// isOtherHeader reports whether the current record has the names of all required columns, if there are several.
// So does one without a digit that has two of knownNames, or has no empty column and a column's own name in that column.
func (r *Reader) isOtherHeader() bool {
	lacksName := func(name string) bool {
		return !slices.ContainsFunc(r.record, func(field string) bool { return strings.EqualFold(field, name) })
	}
	if len(r.requiredNames) <= 1 {
		return false
	} else if slices.ContainsFunc(r.record, func(field string) bool { return strings.ContainsFunc(field, unicode.IsDigit) }) {
		return !slices.ContainsFunc(r.requiredNames, lacksName)
	}
	nameCount, hasOwnName, lacksValue := 0, false, false
	for position, field := range r.record {
		if position < len(r.header) && r.header[position] != "" {
			hasOwnName, lacksValue = hasOwnName || strings.EqualFold(field, r.header[position]), lacksValue || field == ""
		}
		if len(findFields(r.knownNames, field)) > 0 && normalizeName(field) != "" {
			nameCount++
		}
	}
	return nameCount >= 2 || hasOwnName && !lacksValue
}

// checkTruncation refuses a last record that has no line end, and fewer fields than the header and every other record.
// It leaves one that lacks a required field to the caller, who can name that field.
func (r *Reader) checkTruncation() error {
	isNarrowest := len(r.record) < min(r.minWidth, len(r.header))
	r.minWidth = min(cmp.Or(r.minWidth, len(r.record)), len(r.record))
	if isNarrowest && !slices.ContainsFunc(r.header[len(r.record):], func(name string) bool { return slices.Contains(r.requiredNames, name) }) {
		return r.CheckLastRecord()
	}
	return nil
}

// CheckLastRecord returns an error if the current record has no line end, and fewer fields than the header.
func (r *Reader) CheckLastRecord() error {
	if len(r.record) < len(r.header) && r.source.lastByte != '\n' && r.source.lastByte != '\r' && r.lines.Buffered() == 0 {
		return fmt.Errorf("line %d: the file may be cut off, since its last row has %d of %d fields and no line end; end the line if it is complete",
			r.GetLine(), len(r.record), len(r.header))
	}
	return nil
}

// checkWidth accepts empty fields beyond the header only if every record has as many. Otherwise an
// unquoted delimiter may have shifted the fields of one.
func (r *Reader) checkWidth() error {
	line, width := r.GetLine(), max(len(r.record), r.headerWidth)
	if r.firstWidth == 0 {
		r.firstLine, r.firstWidth = line, width
	}
	if width == r.firstWidth {
		return nil
	} else if width < r.firstWidth {
		line, width = r.firstLine, r.firstWidth
	}
	return fmt.Errorf("line %d: the row has %d fields, unlike other rows, and the header has %d; quote a value that contains %q, or remove that character from the end of the row",
		line, width, r.headerWidth, r.records.Comma)
}

// These match the two fields that an unquoted 1,234.50 or 12,50 becomes.
var numberStartPattern, numberEndPattern = regexp.MustCompile(`^\D*\d+(\.\d{3})*$`), regexp.MustCompile(`^(\d{1,2}|\d{3}(\.\d+)?)\D*$`)

// CheckUnsplitNumber returns an error if the number in column may continue in the next field, in a record
// that is wider than the header or than another record with that column. That record may be an earlier one.
func (r *Reader) CheckUnsplitNumber(column int) error {
	if next := r.positions[column] + 1; r.records.Comma == ',' && next < len(r.record) && len(r.record) > r.splitWidth &&
		numberEndPattern.MatchString(r.record[next]) && numberStartPattern.MatchString(r.GetField(column)) {
		switch joined, isRead := r.GetField(column)+","+r.record[next], slices.Contains(r.positions, next); {
		case len(r.record) > r.headerWidth && !isRead:
			return r.WrapError(column, fmt.Errorf("the row has more fields than the header, so the number may be %q; quote it, or remove the comma from the end of each row", joined))
		case !isRead || strings.Contains(r.record[next], "."):
			r.splitWidth = len(r.record)
			r.splitErr = r.WrapError(column, fmt.Errorf("the row has more fields than others, so the number may be %q; quote it, or give every row as many fields as the header", joined))
		}
	}
	for width := r.positions[column] + 1; width < r.splitWidth; width++ {
		if r.seenWidths[width] {
			return r.splitErr
		}
	}
	return nil
}

func (r *Reader) locateError(err error) error {
	if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
		return fmt.Errorf("line %d, character %d: %w", r.titleLines+parseError.StartLine, parseError.Column, parseError.Err)
	}
	if errors.Is(err, errRecordTooLong) {
		return fmt.Errorf("after line %d: %w", r.GetLine(), err)
	}
	return err
}

// AddColumns adds a column for each field of the header whose normalized name
// matches, and returns their indexes.
func (r *Reader) AddColumns(matches func(name string) bool) (columns []int) {
	for position, name := range r.header {
		if matches(normalizeName(name)) {
			columns, r.positions = append(columns, len(r.positions)), append(r.positions, position)
		}
	}
	return columns
}

// AddUnusedColumns adds a column for each field of the header that belongs to none, and returns their indexes.
func (r *Reader) AddUnusedColumns() (columns []int) {
	for position := range r.header {
		if !slices.Contains(r.positions, position) {
			columns, r.positions = append(columns, len(r.positions)), append(r.positions, position)
		}
	}
	return columns
}

// FindUnusedName returns the first name of the header that belongs to no column and whose normalized form matches, or "".
func (r *Reader) FindUnusedName(matches func(name string) bool) string {
	for position, name := range r.header {
		if name != "" && !slices.Contains(r.positions, position) && matches(normalizeName(name)) {
			return name
		}
	}
	return ""
}

// FindUnnamedValue returns the current record's first value below an empty field of the header, or "".
func (r *Reader) FindUnnamedValue() string {
	for position, name := range r.header[:min(len(r.header), len(r.record))] {
		if name == "" && r.record[position] != "" {
			return r.record[position]
		}
	}
	return ""
}

// HasColumn reports whether the header names the column.
func (r *Reader) HasColumn(column int) bool { return r.positions[column] >= 0 }

// GetColumnName returns the header's name for a column that it has, in lower case without punctuation.
func (r *Reader) GetColumnName(column int) string {
	return normalizeName(r.GetHeader(column))
}

// GetHeader returns the header's name for a column that it has, as it is written.
func (r *Reader) GetHeader(column int) string { return r.header[r.positions[column]] }

// GetField returns the current record's trimmed value, or "" if the record or the file lacks it.
func (r *Reader) GetField(column int) string {
	if position := r.positions[column]; position >= 0 && position < len(r.record) {
		return r.record[position]
	}
	return ""
}

// GetLine returns the line on which the current record starts, counted from 1.
func (r *Reader) GetLine() int { return r.titleLines + r.line }

// WrapError adds the line, the column and the value of a field of the current record to cause.
func (r *Reader) WrapError(column int, cause error) error {
	position := r.positions[column]
	if position < 0 {
		return fmt.Errorf("line %d: %w", r.GetLine(), cause)
	}
	return fmt.Errorf("line %d, column %d (%s): %.80q: %w", r.GetLine(), position+1, r.header[position], r.GetField(column), cause)
}

// lineSource converts CR and CRLF line endings to LF and enforces maxRecordSize.
type lineSource struct {
	input      io.Reader
	afterCR    bool
	lastByte   byte
	recordSize int // bytes read since the current record began, to within one buffer
}

func (s *lineSource) Read(buffer []byte) (int, error) {
	if s.recordSize > maxRecordSize {
		return 0, errRecordTooLong
	}
	count, err := s.input.Read(buffer)
	if s.recordSize += count; count > 0 {
		s.lastByte = buffer[count-1]
	}
	if !s.afterCR && bytes.IndexByte(buffer[:count], '\r') < 0 {
		return count, err
	}
	converted := buffer[:0]
	for _, character := range buffer[:count] {
		switch {
		case character == '\r':
			converted = append(converted, '\n')
		case character != '\n' || !s.afterCR:
			converted = append(converted, character)
		}
		s.afterCR = character == '\r'
	}
	return len(converted), err
}
