package p2p

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"

	"rowena.example/snownet/internal/chain"
)

// ComputeDrainToken returns the proof that a holder of the credential asks the validator with the
// given ID, in its text form, to leave. It travels in clear text, and is good for nothing else.
func (c *Credential) ComputeDrainToken(validatorID string) string {
	return c.computeToken("snownet drain token 1 " + validatorID)
}

// ComputeArchiveToken returns the token that authorizes one change of the archive set, which changeText describes.
func (c *Credential) ComputeArchiveToken(genesisHash chain.Hash, changeText string) string {
	return c.computeToken("snownet archive token 1 " + genesisHash.String() + " " + changeText)
}

func (c *Credential) computeToken(text string) string {
	mac := hmac.New(sha256.New, c.secret)
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil))
}
