// Package wire reads and writes the big-endian fields of snownet's binary formats.
//
// Writers append to a byte slice with encoding/binary and AppendString. A Reader keeps its first
// error and returns zero values afterwards, so a decoder reads every field and checks once.
package wire

import (
	"encoding/binary"
	"fmt"
)

// MaxStringLength is the longest string that AppendString encodes.
const MaxStringLength = 255

// AppendString appends text with a one-byte length prefix.
func AppendString(buffer []byte, text string) []byte {
	if len(text) > MaxStringLength {
		panic(fmt.Sprintf("wire: string length %d exceeds %d", len(text), MaxStringLength))
	}
	return append(append(buffer, byte(len(text))), text...)
}

// Reader consumes fields from the front of a byte slice.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader over data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// ReadBytes returns the next length bytes without copying them, or nil after an error.
func (r *Reader) ReadBytes(length int) []byte {
	if r.err == nil && (length < 0 || length > len(r.data)) {
		r.err = fmt.Errorf("truncated input: field needs %d bytes, %d remain", length, len(r.data))
	}
	if r.err != nil {
		return nil
	}
	field := r.data[:length:length]
	r.data = r.data[length:]
	return field
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// ReadRest returns all remaining bytes without copying them.
func (r *Reader) ReadRest() []byte { return r.ReadBytes(len(r.data)) }

var zeros [32]byte

func (r *Reader) readFixed(length int) []byte {
	if field := r.ReadBytes(length); field != nil {
		return field
	}
	return zeros[:length]
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 { return r.readFixed(1)[0] }

// ReadUint16 reads two bytes.
func (r *Reader) ReadUint16() uint16 { return binary.BigEndian.Uint16(r.readFixed(2)) }

// ReadUint32 reads four bytes.
func (r *Reader) ReadUint32() uint32 { return binary.BigEndian.Uint32(r.readFixed(4)) }

// ReadUint64 reads eight bytes.
func (r *Reader) ReadUint64() uint64 { return binary.BigEndian.Uint64(r.readFixed(8)) }

// ReadHash reads 32 bytes.
func (r *Reader) ReadHash() [32]byte { return [32]byte(r.readFixed(32)) }

// ReadString reads a string written by AppendString.
func (r *Reader) ReadString() string { return string(r.ReadBytes(int(r.ReadUint8()))) }

// ReadCount reads a four-byte element count. It fails unless that many elements of at least
// elementSize bytes fit in the remaining input, so the count is safe to allocate.
func (r *Reader) ReadCount(elementSize int) int {
	count := int(r.ReadUint32())
	if count > len(r.data)/elementSize {
		r.Fail("truncated input: %d elements of %d bytes declared, %d bytes remain", count, elementSize, len(r.data))
		return 0
	}
	return count
}

// Fail records an error unless one is recorded already.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, arguments...)
	}
}

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail("%d unexpected trailing bytes", len(r.data))
	}
	return r.err
}
