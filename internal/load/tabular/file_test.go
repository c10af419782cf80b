package tabular

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplaceFileFollowsLinkAndKeepsFilePrivate(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "target.csv"), filepath.Join(t.TempDir(), "link.csv")
	require.NoError(t, os.WriteFile(target, []byte("old\n"), 0o600))
	require.NoError(t, os.Symlink(target, link))
	require.NoError(t, ReplaceFile(link, func(records *csv.Writer) error { return records.Write([]string{"new"}) }))
	contents, err := os.ReadFile(target)
	require.NoError(t, err)
	require.Equal(t, "new\n", string(contents))
	info, err := os.Stat(target)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestEscapedTextHasNoFormulaUnderAnotherDelimiter(t *testing.T) {
	for _, text := range []string{"a;=1+1;", "a\t@x", "\t=1", "a\r\n-1", "a;'=1", "a;;+1;'"} {
		escaped := EscapeText(text)
		for _, cell := range strings.FieldsFunc(escaped, func(character rune) bool { return strings.ContainsRune(";\t\r\n", character) }) {
			require.NotContains(t, "=+-@", cell[:1], "%q is escaped as %q", text, escaped)
		}
		require.Equal(t, text, UnescapeText(escaped))
	}
}
