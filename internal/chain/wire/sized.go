package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
)

// ReadSized reads length(4) and that many bytes into target, which grows only as input supplies them.
func ReadSized(input io.Reader, target *bytes.Buffer) error {
	var length [4]byte
	_, err := io.ReadFull(input, length[:])
	if target.Reset(); err == nil {
		_, err = io.CopyN(target, input, int64(binary.BigEndian.Uint32(length[:])))
	}
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
