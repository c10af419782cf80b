package nodeconfig

import "rowena.example/snownet/internal/chain"

// FormatDrainText returns what an operator signs to make the validator with the given ID, in its text form, leave.
func FormatDrainText(validatorID string) string { return "drain " + validatorID }

// FormatArchiveText returns what an operator signs for the change of the archive set that changeText describes.
func FormatArchiveText(genesisHash chain.Hash, changeText string) string {
	return "archive " + genesisHash.String() + " " + changeText
}
