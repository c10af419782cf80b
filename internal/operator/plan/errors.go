package plan

import (
	"fmt"
)

// OptionError reports an invalid or contradictory option. Nothing has been changed.
type OptionError struct{ Cause error }

func (e OptionError) Error() string { return e.Cause.Error() }

func NewOptionError(format string, arguments ...any) error {
	return OptionError{fmt.Errorf(format, arguments...)}
}
