package api

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func requireClientError(t *testing.T, err error) {
	if failure, ok := errors.AsType[*apiError](err); !ok || failure.StatusCode >= http.StatusInternalServerError || len(failure.Message) > 1000 {
		t.Fatalf("error is %v, expected a short message with a 4xx status", err)
	}
}

// decodeReference decodes a transfer with encoding/json's tokens. It returns false for any input
// that the documentation does not allow.
func decodeReference(data []byte, accountCount uint64) (Submission, bool) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if opening, _ := decoder.Token(); !json.Valid(data) || opening != json.Delim('{') {
		return Submission{}, false
	}
	texts := map[any]string{}
	for decoder.More() {
		name, _ := decoder.Token()
		value, _ := decoder.Token()
		_, isNumber := value.(json.Number)
		_, isString := value.(string)
		hasExpectedType := isNumber && (name == "from" || name == "to" || name == "age_ms") || isString && (name == "amount" || name == "nonce" || name == "signature")
		if _, isRepeated := texts[name]; isRepeated || !hasExpectedType {
			return Submission{}, false
		}
		texts[name] = fmt.Sprint(value)
	}
	from, fromErr := strconv.ParseUint(texts["from"], 10, 32)
	to, toErr := strconv.ParseUint(texts["to"], 10, 32)
	amount, amountErr := strconv.ParseUint(texts["amount"], 10, 64)
	nonce, nonceErr := strconv.ParseUint(texts["nonce"], 10, 64)
	signature, signatureErr := hex.DecodeString(texts["signature"])
	ageText := cmp.Or(texts["age_ms"], "0")
	if errors.Join(fromErr, toErr, amountErr, nonceErr, signatureErr) != nil || len(signature) != 64 ||
		max(from, to) >= accountCount || strings.Trim(ageText, "0123456789") != "" {
		return Submission{}, false
	}
	ageMs, _ := strconv.ParseFloat(ageText, 64)
	payment := chain.Payment{From: uint32(from), To: uint32(to), Amount: amount, Nonce: nonce}
	return Submission{Transfer: chain.Transfer{Payment: payment, Signature: [64]byte(signature)}, Age: time.Duration(min(ageMs, 3.6e6)) * time.Millisecond}, true
}

// FuzzDecodeBody checks that the decoder takes exactly the bodies that decodeReference takes.
func FuzzDecodeBody(f *testing.F) {
	valid := `{"from":1,"to":2,"amount":"10","nonce":"0","signature":"` + strings.Repeat("ab", 64) + `"}`
	for _, seed := range []string{
		valid, "[" + valid + " , " + valid + "]", "[", "[1,]", `{"from":"1"}`, `{"amount":"99999999999999999999"}`, byteOrderMark + valid,
		`{"age_ms" : 7, ` + valid[1:], `{"\u0074o":3,` + valid[1:], `{"To":3,` + valid[1:], strings.Replace(valid, `"10"`, `"\u00310"`, 1),
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		members, isBatch, err := splitBody(body)
		if err != nil {
			requireClientError(t, err)
			return
		}
		var expectedMembers []json.RawMessage
		if isBatch {
			require.NoError(t, json.Unmarshal(bytes.TrimPrefix(body, []byte(byteOrderMark)), &expectedMembers))
			require.Len(t, members, len(expectedMembers))
		}
		for i, member := range members {
			if isBatch {
				require.Equal(t, string(expectedMembers[i]), string(member))
			}
			submission, err := decodeTransfer(member, 100)
			if expected, isValid := decodeReference(member, 100); !isValid {
				requireClientError(t, err)
			} else if err != nil || submission != expected {
				t.Fatalf("%q decodes to %+v, %v; expected %+v", member, submission, err, expected)
			}
		}
	})
}

func FuzzParseQuery(f *testing.F) {
	f.Add("from=1&to=2&headers_only=true&min_height=3&wait=2s")
	f.Fuzz(func(t *testing.T, text string) {
		query, _ := url.ParseQuery(text)
		if blocks, err := parseBlockRange(query); err != nil {
			requireClientError(t, err)
		} else if blocks.from == 0 || blocks.to != 0 && blocks.to < blocks.from {
			t.Fatalf("%q gives the invalid range %+v", text, blocks)
		}
		if wait, err := parseDuration(query, "wait", 0, 0, maxWait); err == nil && (wait < 0 || wait > maxWait) {
			t.Fatalf("%q gives the invalid wait %s", text, wait)
		}
	})
}
