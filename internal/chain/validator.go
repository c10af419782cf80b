package chain

import (
	"encoding/binary"
	"fmt"

	"rowena.example/snownet/internal/chain/wire"
)

// MaxNameLength bounds a node's name and its site's name, in bytes.
const MaxNameLength = 64

// Validator identifies one member of the roster. Addresses are not part of the chain.
type Validator struct {
	ID   ValidatorID `json:"id"`
	Name string      `json:"name"`
	Site string      `json:"site"`
}

// Validate checks that v can be encoded and can be a member.
func (v Validator) Validate() error {
	switch {
	case v.ID == 0:
		return fmt.Errorf("validator %q has ID 0", v.Name)
	case v.Name == "" || len(v.Name) > MaxNameLength:
		return fmt.Errorf("node name %q must have 1 to %d bytes", v.Name, MaxNameLength)
	case v.Site == "" || len(v.Site) > MaxNameLength:
		return fmt.Errorf("site name %q must have 1 to %d bytes", v.Site, MaxNameLength)
	}
	return nil
}

// AppendEncoded appends id(8), the name and the site.
func (v Validator) AppendEncoded(buffer []byte) []byte {
	return wire.AppendString(wire.AppendString(binary.BigEndian.AppendUint64(buffer, uint64(v.ID)), v.Name), v.Site)
}

// ReadValidator reads what Validator.AppendEncoded wrote.
func ReadValidator(reader *wire.Reader) Validator {
	return Validator{ID: ValidatorID(reader.ReadUint64()), Name: reader.ReadString(), Site: reader.ReadString()}
}
