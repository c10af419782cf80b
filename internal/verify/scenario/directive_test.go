package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScenarioMayBeginWithAYAMLDirective(t *testing.T) {
	root, err := parseDocument([]byte("# A comment.\n%YAML 1.2\n---\nname: nightly\n"))
	require.NoError(t, err)
	require.Equal(t, "name: nightly", root.String())
}
