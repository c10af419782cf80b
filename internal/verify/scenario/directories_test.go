package scenario_test

import (
	"bytes"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/internal/cli"
)

func TestConcurrentRunCannotShareADirectory(t *testing.T) {
	test := newRehearsalTest(t)
	path := test.writeFile("network: {nodes: 1, accounts: 1000}\nload: {rate: 20}\ntimeline:\n  - wait: 1s\n")
	sharedDirectories := map[string]string{"--output": test.outputDirectory, "--dir": filepath.Join(test.outputDirectory, "network")}
	messages := map[string]string{}
	// The first run has written no file when it reports this line.
	test.progress.trigger, test.progress.action = "rehearsing", func() {
		for flag, directory := range sharedDirectories {
			var stderr bytes.Buffer
			assert.Equal(t, 2, cli.Execute(t.Context(), []string{"run", path, "--output", t.TempDir(), flag, directory}, nil, io.Discard, &stderr), flag)
			messages[flag] = stderr.String()
		}
	}
	test.expectProblems(test.runScenario(t.Context(), path))
	for flag, directory := range sharedDirectories {
		assert.Contains(t, messages[flag], "another run uses "+directory+": pass another "+flag)
	}
}
