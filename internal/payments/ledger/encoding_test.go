package ledger

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"rowena.example/snownet/internal/chain"
)

const encodedAccountCount = 2

// encodeVarints returns a ledger encoding whose body is values.
func encodeVarints(values ...uint64) []byte {
	var body []byte
	for _, value := range values {
		body = binary.AppendUvarint(body, value)
	}
	return append(binary.BigEndian.AppendUint32([]byte{encodingVersion}, uint32(len(body))), body...)
}

// exampleEncoding has a gap of nonces 0 to 2 in account 0, and only maxNonce used in account 1.
var exampleEncoding = encodeVarints(299, 4, 1, maxNonce, 0, 0, 0, 2, 1, 0, 0, maxNonce-1, 0, 1, 1, 0)

func TestEncodingIsStable(t *testing.T) {
	ledger := buildLedger(300, 0)
	ledger.Apply([]chain.Transfer{buildTransfer(0, 1, 1, 3), buildTransfer(1, 1, 0, maxNonce)})
	if actual := ledger.AppendEncoded([]byte("prefix")); string(actual) != "prefix"+string(exampleEncoding) {
		t.Errorf("the encoding is %x, expected the prefix and %x", actual, exampleEncoding)
	}
}

func TestReadRejectsMalformedInput(t *testing.T) {
	for name, test := range map[string]struct {
		data          []byte
		expectedError string
	}{
		"unknown version":         {[]byte{9, 0, 0, 0, 4, 0, 0, 0, 0}, "version 9"},
		"too few accounts":        {encodeVarints(0, 0), "too few"},
		"padded varint":           {[]byte{encodingVersion, 0, 0, 0, 5, 0x80, 0, 0, 0, 0}, "minimal length"},
		"supply overflow":         {encodeVarints(maxNonce, 0, 1, 0), "more than 2^64-1"},
		"truncated range":         {encodeVarints(0, 9, 0, 0, 0, 0, 1), "truncated"},
		"unknown account":         {encodeVarints(0, 9, 0, 9, 2, 0, 1, 0), "account delta 2"},
		"unknown state":           {encodeVarints(0, 9, 0, 0, 0, 3, 1, 0), "state 3"},
		"gap above the next":      {encodeVarints(0, 9, 0, 0, 0, 0, 9, 0), "nonces 9 to 9"},
		"gap at the highest used": {encodeVarints(0, 9, 0, 0, 0, 0, 8, 0), "nonces 8 to 8"},
		"adjacent gaps":           {encodeVarints(0, 9, 0, 0, 0, 0, 1, 0, 0, 0, 1, 0), "nonces 2 to 2"},
		"length overflow":         {encodeVarints(0, 9, 0, 0, 0, 0, 1, maxNonce), "nonces 1 to 0"},
		"expiry above 0":          {encodeVarints(0, 9, 0, 0, 0, 2, 1, 0), "nonces 1 to 1"},
		"used range":              {encodeVarints(0, 9, 0, 0, 0, 1, 1, 0), "nonces 1 to 1"},
	} {
		if _, err := decodeLedger(test.data, encodedAccountCount); err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: the error is %v, expected one that contains %q", name, err, test.expectedError)
		}
	}
	for length := range exampleEncoding {
		if _, err := decodeLedger(exampleEncoding[:length], encodedAccountCount); err == nil {
			t.Errorf("the first %d bytes were accepted", length)
		}
	}
}

// Whatever Read accepts is canonical, and stays readable after more transfers.
func FuzzRead(f *testing.F) {
	f.Add(exampleEncoding, uint64(1))
	f.Add(encodeVarints(5, 20, 0, 0, 0, 2, 0, 3, 0, 0, 2, 4), uint64(7))
	f.Fuzz(func(t *testing.T, data []byte, nonce uint64) {
		ledger, err := decodeLedger(data, encodedAccountCount)
		if err != nil {
			return
		}
		if encoded := ledger.AppendEncoded(nil); !bytes.Equal(encoded, data) {
			t.Fatalf("%x encodes as %x", data, encoded)
		}
		ledger.Apply([]chain.Transfer{buildTransfer(0, 1, 1, nonce), buildTransfer(1, 0, nonce, ^nonce)})
		if _, err := decodeLedger(ledger.AppendEncoded(nil), encodedAccountCount); err != nil {
			t.Fatal(err)
		}
	})
}
