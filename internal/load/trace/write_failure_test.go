package trace

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/customers"
)

func TestImportThatCannotWriteItsTraceChangesNoFile(t *testing.T) {
	// The limit on file sizes applies to a whole process, so the test runs in one of its own.
	const childVariable = "SNOWNET_TEST_LIMITS_FILE_SIZE"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, string(output))
		return
	}
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 8192, Max: 8192}))
	directory := t.TempDir()
	trace, balances, err := importInto(t, directory, "from,to,amount\n"+strings.Repeat("a,b,1\n", 1000), ImportOptions{})
	require.ErrorIs(t, err, syscall.EFBIG)
	require.Empty(t, trace+balances)
	require.NoFileExists(t, filepath.Join(directory, customers.FileName))
}
