package p2p

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
)

// ComputeDrainToken returns the proof that a holder of the credential asks the validator with the
// given ID, in its text form, to leave. It travels in clear text, and is good for nothing else.
func (c *Credential) ComputeDrainToken(validatorID string) string {
	mac := hmac.New(sha256.New, c.secret)
	mac.Write([]byte("snownet drain token 1 " + validatorID))
	return hex.EncodeToString(mac.Sum(nil))
}
