package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

const (
	jsonWhitespace = " \t\r\n"
	// byteOrderMark starts the files that some editors save. RFC 8259 lets a parser ignore it.
	byteOrderMark = "\ufeff"
)

// The indexes of a transfer's fields in fieldNames.
const (
	fieldFrom = iota
	fieldTo
	fieldAmount
	fieldNonce
	fieldSignature
	fieldAge
	fieldReference
	fieldKind
	fieldPublicKey
)

var fieldNames = [...]string{"from", "to", "amount", "nonce", "signature", "age_ms", "reference", "kind", "public_key"}

// jsonReader reads the tokens of a byte slice. Unlike encoding/json it compares no names, and it
// refuses invalid UTF-8. Its values alias the slice.
type jsonReader struct {
	jsontext.Decoder
	input bytes.Buffer
}

var jsonReaderPool = sync.Pool{New: func() any { return new(jsonReader) }}

func newJSONReader(data []byte) *jsonReader {
	reader := jsonReaderPool.Get().(*jsonReader)
	reader.input = *bytes.NewBuffer(data)
	// readFields finds repeated names itself, so that the error can name a member of a batch.
	reader.Reset(&reader.input, jsontext.AllowDuplicateNames(true))
	return reader
}

// decodeTransfer decodes one transfer. Every other JSON parser must read the same values from data,
// so a missing, unknown, repeated or differently capitalized field is an error, of type *apiError.
func decodeTransfer(data []byte, accountCount int) (Submission, error) {
	parser := fieldParser{accountCount: accountCount}
	if err := parser.readFields(data); err != nil {
		return Submission{}, err
	}
	payment := chain.Payment{From: parser.parseAccount(fieldFrom)}
	if parser.values[fieldKind] == nil && parser.values[fieldPublicKey] == nil {
		payment.To, payment.Amount = parser.parseAccount(fieldTo), parser.parseDecimal(fieldAmount)
	} else {
		parser.parseKeyedPayment(&payment)
	}
	payment.Nonce = parser.parseDecimal(fieldNonce)
	if parser.values[fieldReference] != nil {
		payment.Reference = parser.parseDecimal(fieldReference)
	}
	return Submission{Transfer: chain.Transfer{Payment: payment, Signature: parser.parseSignature()}, Age: parser.parseAge()}, parser.err
}

// fieldParser parses the JSON values of a transfer's fields, and keeps the first error.
type fieldParser struct {
	accountCount int
	values       [len(fieldNames)][]byte
	err          error
}

func (p *fieldParser) readFields(data []byte) error {
	if !bytes.HasPrefix(bytes.TrimLeft(data, jsonWhitespace), []byte("{")) {
		return newMalformedError("a transfer must be a JSON object, got %.40q", data)
	}
	reader := newJSONReader(data)
	defer jsonReaderPool.Put(reader)
	_, err := reader.ReadToken()
	for err == nil && reader.PeekKind() != '}' {
		var name []byte
		if name, err = reader.ReadValue(); err != nil {
			break
		}
		name = unquoteString(name)
		field := slices.IndexFunc(fieldNames[:], func(known string) bool { return known == string(name) })
		if field < 0 {
			return newMalformedError("field %.40q is unknown; the fields are from, to, amount, nonce, reference, kind, public_key, signature and age_ms, in lower case", name)
		} else if p.values[field] != nil {
			return newMalformedError("field %q is repeated", name)
		}
		var value []byte
		value, err = reader.ReadValue()
		end := int(reader.InputOffset())
		p.values[field] = data[end-len(value) : end]
	}
	if err == nil {
		_, err = reader.ReadToken()
	}
	if err != nil {
		return newMalformedError("invalid transfer: %.200v", err)
	}
	if rest := bytes.TrimLeft(data[reader.InputOffset():], jsonWhitespace); len(rest) > 0 {
		return newMalformedError("unexpected %.40q after the transfer; a batch is a JSON array", rest)
	}
	return nil
}

func (p *fieldParser) setError(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *fieldParser) setFormatError(field int, expected string) {
	if p.values[field] == nil {
		p.setError(newMalformedError("field %q is missing; expected %s", fieldNames[field], expected))
		return
	}
	p.setError(newMalformedError("field %q is %.40s; expected %s", fieldNames[field], p.values[field], expected))
}

func (p *fieldParser) parseAccount(field int) uint32 {
	index, err := parseDigits(p.values[field])
	if errors.Is(err, strconv.ErrSyntax) {
		p.setFormatError(field, "an account index as a JSON integer")
	} else if err != nil || index >= uint64(p.accountCount) {
		p.setError(newError(http.StatusUnprocessableEntity, client.CodeUnknownAccount,
			"field %q is %.40s, but the accounts are 0 to %d", fieldNames[field], p.values[field], p.accountCount-1))
	}
	return uint32(min(index, chain.NewAccount))
}

// parseKeyedPayment sets To, Amount and PublicKey. The kind of an account change implies its to, and its to its kind, so one of them suffices.
func (p *fieldParser) parseKeyedPayment(payment *chain.Payment) {
	to, toErr := parseDigits(p.values[fieldTo])
	switch kind, hasKind := string(unquoteString(p.values[fieldKind])), p.values[fieldKind] != nil; {
	case kind == client.KindOpenAccount, !hasKind && to == chain.NewAccount:
		payment.To, payment.Amount = chain.NewAccount, p.parseDecimal(fieldAmount)
	case kind == client.KindSetKey, !hasKind && toErr == nil && to == uint64(payment.From):
		if payment.To = payment.From; p.values[fieldAmount] != nil && p.parseDecimal(fieldAmount) != 0 {
			p.setFormatError(fieldAmount, "none in a key replacement, and a transfer to its own sender has no public_key")
		}
	case !hasKind && p.values[fieldTo] != nil:
		payment.To, payment.Amount = p.parseAccount(fieldTo), p.parseDecimal(fieldAmount)
	default:
		p.setFormatError(fieldKind, `"open_account" or "set_key" with a public_key, or a to instead in a transfer`)
	}
	if p.values[fieldTo] != nil && (toErr != nil || to != uint64(payment.To)) {
		p.setFormatError(fieldTo, "none with a kind")
	}
	if payment.PublicKey.UnmarshalText(unquoteString(p.values[fieldPublicKey])) != nil {
		p.setFormatError(fieldPublicKey, "a string of 64 hexadecimal digits")
	}
}

func (p *fieldParser) parseDecimal(field int) uint64 {
	number, err := parseDigits(unquoteString(p.values[field]))
	if errors.Is(err, strconv.ErrRange) {
		p.setError(newError(http.StatusBadRequest, client.CodeOverflow, "field %q is %.40s, which exceeds 2^64-1", fieldNames[field], p.values[field]))
	} else if err != nil {
		p.setFormatError(field, `a string of decimal digits, such as "10"`)
	}
	return number
}

func (p *fieldParser) parseSignature() (signature client.Signature) {
	if signature.UnmarshalText(unquoteString(p.values[fieldSignature])) != nil {
		p.setFormatError(fieldSignature, "a string of 128 hexadecimal digits")
	}
	return signature
}

// parseAge returns the optional age, which is at most maxAge.
func (p *fieldParser) parseAge() time.Duration {
	if p.values[fieldAge] == nil {
		return 0
	}
	milliseconds, err := parseDigits(p.values[fieldAge])
	if errors.Is(err, strconv.ErrSyntax) {
		p.setFormatError(fieldAge, "milliseconds as a JSON integer that is not negative")
	}
	return time.Duration(min(milliseconds, uint64(maxAge.Milliseconds()))) * time.Millisecond
}

// parseDigits is strconv.ParseUint, which by itself reports an overflow before a later syntax error.
func parseDigits(text []byte) (uint64, error) {
	if slices.ContainsFunc(text, func(character byte) bool { return character < '0' || character > '9' }) {
		return 0, strconv.ErrSyntax
	}
	return strconv.ParseUint(string(text), 10, 64)
}

// unquoteString returns the text of a valid JSON string, or nil for any other value.
func unquoteString(value []byte) []byte {
	if len(value) < 2 || value[0] != '"' {
		return nil
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, value) // The jsonReader has validated value.
	return text
}

// splitBody returns the members of a batch, or body itself if it is not a JSON array.
func splitBody(body []byte) (members [][]byte, isBatch bool, err error) {
	body = bytes.TrimPrefix(body, []byte(byteOrderMark))
	if !bytes.HasPrefix(bytes.TrimLeft(body, jsonWhitespace), []byte("[")) {
		return [][]byte{body}, false, nil
	}
	reader := newJSONReader(body)
	defer jsonReaderPool.Put(reader)
	for _, err = reader.ReadToken(); err == nil && reader.PeekKind() != ']'; {
		var member []byte
		if member, err = reader.ReadValue(); err != nil {
			failure := newMalformedError("no transfer was submitted, because the one at index %d is not valid JSON: %.200v", len(members), err)
			failure.Index = new(len(members))
			return nil, true, failure
		} else if len(members) == maxBatchSize {
			return nil, true, newError(http.StatusRequestEntityTooLarge, client.CodeTooLarge,
				"the batch exceeds the limit of %d transfers; split it", maxBatchSize)
		}
		end := int(reader.InputOffset())
		members = append(members, body[end-len(member):end])
	}
	if err == nil {
		_, err = reader.ReadToken()
	}
	if err != nil {
		return nil, true, newMalformedError("the batch is not valid JSON at byte %d: %.200v", reader.InputOffset(), err)
	}
	if _, err := reader.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, true, newMalformedError("unexpected data after the batch")
	}
	if len(members) == 0 {
		return nil, true, newMalformedError("the batch is empty; expected 1 to %d transfers", maxBatchSize)
	}
	return members, true, nil
}
