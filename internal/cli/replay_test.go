package cli

import (
	"os"
	"strings"
	"testing"
)

func TestLoadCommandsRefuseBadUsage(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"replay --rate 0":                         "--rate must be above 0",
		"replay --rate NaN":                       "--rate NaN",
		"replay --duration -1s":                   "--duration -1s",
		"replay --double-spend 3":                 "3% is 0.03",
		"replay --keep-nonces":                    "needs a trace",
		"replay --start-at 1700000000":            "in milliseconds",
		"replay a.csv --results ./a.csv":          "would overwrite the trace",
		"transfer --from 1 --to 2":                "required",
		"transfer --from 1 --to 2 --amount 1.5":   `--amount "1.5"`,
		"trace import a.csv --date-order ydm":     "--date-order",
		"trace import a.csv --output a.csv":       "three different files",
		"trace import a.csv --time-zone Nowhere0": "--time-zone",
	} {
		if message := runJSONCommand(t, t.TempDir(), commandLine, exitUsage)["error"].(string); !strings.Contains(message, expected) {
			t.Errorf("%q failed with %q, expected it to contain %q", commandLine, message, expected)
		}
	}
}

func TestTraceImportWritesBesideItsInput(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("export.csv", []byte("Sender;Receiver;Amount\nalice;bob;12,5\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	summary := runJSONCommand(t, ".", "trace import export.csv", 0)
	balances, err := os.ReadFile("export.balances.csv")
	if expected := "account,balance,name\n0,1250,alice\n1,0,bob\n"; string(balances) != expected || summary["trace"] != "export.trace.csv" {
		t.Errorf("got summary %v and balances %q (%v), expected balances %q", summary, balances, err, expected)
	}
}
