package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
)

// TestMain makes the test binary act as snownet when the launcher starts it as a validator.
func TestMain(m *testing.M) {
	// This binary is also a release. It must never answer a command by running the tests again.
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		exitStatus := Execute(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
		stop()
		os.Exit(exitStatus)
	}
	os.Exit(m.Run())
}

// runJSONCommand runs commandLine with --json, and returns the one document that it must print.
func runJSONCommand(t *testing.T, directory, commandLine string, expectedStatus int) map[string]any {
	t.Helper()
	var stdout, stderr bytes.Buffer
	arguments := append([]string{"--json", "--dir", directory}, strings.Fields(commandLine)...)
	if status := Execute(context.WithoutCancel(t.Context()), arguments, nil, &stdout, &stderr); status != expectedStatus {
		t.Fatalf("%q exited with %d, expected %d:\n%s%s", commandLine, status, expectedStatus, &stderr, &stdout)
	}
	var document map[string]any
	if err := json.Unmarshal(stdout.Bytes(), &document); err != nil {
		t.Fatalf("%q printed no single JSON document: %v\n%s", commandLine, err, &stdout)
	}
	return document
}

func TestEveryCommandHasHelpWithExamples(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if command.Name() == "completion" { // Cobra defines it.
			return
		}
		if command.Short == "" || !command.HasExample() && !command.HasSubCommands() {
			t.Errorf("%q lacks a summary or an example", command.CommandPath())
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand(&application{}))
}

func TestExitStatusesWithoutANetwork(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "network")
	for commandLine, expectedStatus := range map[string]int{
		"version": 0, "down": 0, "release list": 0,
		"status": exitFailed, "add": exitFailed,
		"up --unknown": exitUsage, "up extra": exitUsage, "up --nodes 0": exitUsage, "up --consensus other": exitUsage,
		"up --retention large": exitUsage, "up --hosts missing.txt": exitUsage, "up --timeout -1s": exitUsage,
		"completion": exitUsage, "completion bsh": exitUsage,
		"sim measure --rate NaN": exitUsage, "params --sample-size 10 --nodes 100": 0,
		"fault": exitUsage, "fault other": exitUsage, "fault pause --count 0": exitUsage, "fault resume --all --for 1s": exitUsage,
		"release add v2 missing": exitUsage, "agent --ports 9-1": exitUsage, "agent --site a/b": exitUsage,
	} {
		runJSONCommand(t, directory, commandLine, expectedStatus)
	}
	if _, err := os.Stat(directory); err == nil {
		t.Error("a refused command created the directory")
	}
}

func TestWrongArgumentCountShowsTheUsage(t *testing.T) {
	for commandLine, expectedUsage := range map[string]string{"add 2": "snownet add [flags]", "trace import": "snownet trace import FILE"} {
		if message := runJSONCommand(t, t.TempDir(), commandLine, exitUsage)["error"].(string); !strings.Contains(message, expectedUsage) {
			t.Errorf("%q failed with %q, expected the usage %q", commandLine, message, expectedUsage)
		}
	}
}

func TestOperatorCommandsOnRealValidators(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "network")
	t.Cleanup(func() { runJSONCommand(t, directory, "down --delete", 0) })
	runJSONCommand(t, directory, "up --nodes 3 --accounts 100 --depth 4", 0)
	node := runJSONCommand(t, directory, "status n1", 0)["nodes"].([]any)[0].(map[string]any)
	for _, field := range strings.Fields("name site host pid api_url data_directory health reason accepted_height lag_ms release") {
		if _, exists := node[field]; !exists {
			t.Errorf("a node's status lacks the field %q", field)
		}
	}
	for _, step := range []struct {
		commandLine    string
		expectedStatus int
	}{
		{"up --nodes 4", exitUsage}, {"fault pause", exitUsage}, {"fault pause n9", exitUsage}, {"fault pause --site site9", exitFailed},
		{"drain --all", exitFailed}, {"add", 0}, {"drain n0", 0}, {"fault start n0", exitFailed}, {"restart n1", 0},
		{"fault kill n2", 0}, {"fault kill n2", 0}, {"logs n2", 0}, {"down", 0},
	} {
		runJSONCommand(t, directory, step.commandLine, step.expectedStatus)
	}
	if counts := runJSONCommand(t, directory, "up", 0)["health_counts"].(map[string]any); counts["serving"] != 3.0 || counts["stopped"] != 1.0 {
		t.Errorf("health counts %v, expected 3 serving and the drained node stopped", counts)
	}
}

func TestDemoPassesAndCleansUp(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "network")
	result := runJSONCommand(t, directory, "demo --duration 1s", 0)
	if summary := result["replay"].(map[string]any); summary["accepted"] == 0.0 || summary["rejected"] == 0.0 {
		t.Errorf("summary %v, expected accepted and rejected transfers", summary)
	}
	if entries, err := os.ReadDir(directory); err == nil {
		t.Errorf("the directory still exists, with %v", entries)
	}
}
