package canary

import (
	"fmt"
	"math"
	"strings"
)

const missingValue = "-"

// formatInterval returns text such as "+1.5% (+0.5 to +2.5)". It has one decimal unless the values are large.
func formatInterval(interval *Interval, scale float64, sign, suffix string) string {
	if interval == nil {
		return missingValue
	}
	number := "%" + sign + ".1f"
	if math.Abs(scale*interval.Estimate) >= 100 {
		number = "%" + sign + ".0f"
	}
	return fmt.Sprintf(number+"%s ("+number+" to "+number+")", scale*interval.Estimate, suffix, scale*interval.Lower, scale*interval.Upper)
}

// FormatValue returns the Baseline or the Candidate with its unit.
func (m Metric) FormatValue(value *Interval) string {
	return formatInterval(value, 1, "", " "+string(m.Unit))
}

// FormatIncrease returns the Increase of one of Functions.
func (m Metric) FormatIncrease(function Function) string {
	return formatInterval(&function.Increase, 1, "+", " "+string(m.Unit))
}

func (m Metric) getChangeUnit() (scale float64, suffix string) {
	if m.IsRelative {
		return 100, "%"
	}
	return 1, " " + string(m.Unit)
}

// FormatChange returns Change with its unit.
func (m Metric) FormatChange() string {
	scale, suffix := m.getChangeUnit()
	return formatInterval(m.Change, scale, "+", suffix)
}

// FormatLimit returns Limit with its unit.
func (m Metric) FormatLimit() string {
	if m.Limit == nil {
		return missingValue
	}
	scale, suffix := m.getChangeUnit()
	return fmt.Sprintf("%+.6g%s", scale**m.Limit, suffix)
}

// FormatFunctions returns each of Functions with its increase.
func (m Metric) FormatFunctions() string {
	var texts []string
	for _, function := range m.Functions {
		texts = append(texts, fmt.Sprintf("%s %+.1f %s", function.Name, function.Increase.Estimate, m.Unit))
	}
	return strings.Join(texts, ", ")
}
