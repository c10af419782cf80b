package finding

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCombinePassesOnlyWithEvidence(t *testing.T) {
	var unset Verdict
	require.Equal(t, Unchecked, Combine())
	require.Equal(t, Unchecked, Combine(Pass, unset))
	require.Equal(t, Fail, Combine(Unchecked, Fail, Pass))
	require.Equal(t, Pass, Combine(Pass, Pass))
}

func TestFindingRoundTripsThroughJSON(t *testing.T) {
	expected := New("latency_limit", Fail, Location{Time: time.UnixMilli(1500), Node: "n3", Height: 7, Row: new(uint64(0)), Log: "logs/n3.log"}, "took %d ms", 2500)
	data, err := json.Marshal(expected)
	require.NoError(t, err)
	require.JSONEq(t, `{"check": "latency_limit", "verdict": "fail", "message": "took 2500 ms", "time": "1970-01-01T00:00:01.5Z",
		"node": "n3", "height": 7, "row": 0, "log": "logs/n3.log"}`, string(data))
	var decoded Finding
	require.NoError(t, json.Unmarshal(data, &decoded))
	require.Equal(t, expected, decoded)
	require.ErrorContains(t, json.Unmarshal([]byte(`{"verdict": "passed"}`), &decoded), "expected one of unchecked, pass, fail")
}

func TestEscapeControlsKeepsLinesApart(t *testing.T) {
	require.Equal(t, "first; second: third. fourth\ufffd", EscapeControls("first\n  second:\nthird.\r\nfourth\u202e\n"))
}
