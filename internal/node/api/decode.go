package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

const jsonWhitespace = " \t\r\n"

// decodeTransfer decodes one transfer. It requires all five fields and allows no others, so that a
// misspelled field cannot turn into a zero. The error is an *apiError.
func decodeTransfer(data []byte, accountCount int) (chain.Transfer, error) {
	var fields struct{ From, To, Amount, Nonce, Signature json.RawMessage }
	if !bytes.HasPrefix(bytes.TrimLeft(data, jsonWhitespace), []byte("{")) {
		return chain.Transfer{}, newMalformedError("a transfer must be a JSON object, got %.40q", data)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&fields); err != nil {
		return chain.Transfer{}, newMalformedError("invalid transfer: %.200v", err)
	}
	if rest := bytes.TrimLeft(data[decoder.InputOffset():], jsonWhitespace); len(rest) > 0 {
		return chain.Transfer{}, newMalformedError("unexpected %.40q after the transfer; a batch is a JSON array", rest)
	}
	parser := fieldParser{accountCount: accountCount}
	transfer := chain.Transfer{
		Payment: chain.Payment{
			From: parser.parseAccount("from", fields.From), To: parser.parseAccount("to", fields.To),
			Amount: parser.parseDecimal("amount", fields.Amount), Nonce: parser.parseDecimal("nonce", fields.Nonce),
		},
		Signature: parser.parseSignature(fields.Signature),
	}
	return transfer, parser.err
}

// fieldParser parses the JSON values of a transfer's fields, and keeps the first error.
type fieldParser struct {
	accountCount int
	err          error
}

func (p *fieldParser) setError(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *fieldParser) setFormatError(name, expected string, value []byte) {
	if value == nil {
		p.setError(newMalformedError("field %q is missing; expected %s", name, expected))
		return
	}
	p.setError(newMalformedError("field %q is %.40s; expected %s", name, value, expected))
}

func (p *fieldParser) parseAccount(name string, value []byte) uint32 {
	index, err := strconv.ParseUint(string(value), 10, 32)
	if errors.Is(err, strconv.ErrSyntax) {
		p.setFormatError(name, "an account index as a JSON integer", value)
	} else if err != nil || index >= uint64(p.accountCount) {
		p.setError(newError(http.StatusUnprocessableEntity, client.CodeUnknownAccount,
			"field %q is %.40s, but the accounts are 0 to %d", name, value, p.accountCount-1))
	}
	return uint32(index)
}

func (p *fieldParser) parseDecimal(name string, value []byte) uint64 {
	number, err := strconv.ParseUint(string(unquoteString(value)), 10, 64)
	if errors.Is(err, strconv.ErrRange) {
		p.setError(newError(http.StatusBadRequest, client.CodeOverflow, "field %q is %.40s, which exceeds 2^64-1", name, value))
	} else if err != nil {
		p.setFormatError(name, `a string of decimal digits, such as "10"`, value)
	}
	return number
}

func (p *fieldParser) parseSignature(value []byte) (signature client.Signature) {
	if signature.UnmarshalText(unquoteString(value)) != nil {
		p.setFormatError("signature", "a string of 128 hexadecimal digits", value)
	}
	return signature
}

// unquoteString returns the bytes between the quotes of a JSON string, or nil for any other value.
func unquoteString(value []byte) []byte {
	if len(value) < 2 || value[0] != '"' {
		return nil
	}
	return value[1 : len(value)-1]
}

// splitBody returns the members of a batch, or body itself if it is not a JSON array.
func splitBody(body []byte) (members []json.RawMessage, isBatch bool, err error) {
	if !bytes.HasPrefix(bytes.TrimLeft(body, jsonWhitespace), []byte("[")) {
		return []json.RawMessage{body}, false, nil
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	for _, err = decoder.Token(); err == nil && decoder.More(); {
		if len(members) == maxBatchSize {
			return nil, true, newError(http.StatusRequestEntityTooLarge, client.CodeTooLarge,
				"the batch exceeds the limit of %d transfers; split it", maxBatchSize)
		}
		members = append(members, nil)
		err = decoder.Decode(&members[len(members)-1])
	}
	if err == nil {
		_, err = decoder.Token()
	}
	if err != nil {
		return nil, true, newMalformedError("the batch is not valid JSON at byte %d: %v", decoder.InputOffset(), err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, true, newMalformedError("unexpected data after the batch")
	}
	if len(members) == 0 {
		return nil, true, newMalformedError("the batch is empty; expected 1 to %d transfers", maxBatchSize)
	}
	return members, true, nil
}
