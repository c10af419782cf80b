package scenario_test

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunWaitsForAnArchiveThatDoesNotBackfill(t *testing.T) {
	test := newRehearsalTest(t)
	executable, err := os.Executable()
	require.NoError(t, err)
	releasePath := test.writeFile(fmt.Sprintf("#!/bin/sh\n[ \"$1\" = node ] && set -- \"$@\" --disable-backfill\nexec '%s' \"$@\"\n", executable))
	require.NoError(t, os.Chmod(releasePath, 0o700))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	test.progress.trigger, test.progress.action = "to backfill height", cancel // The wait would last a minute.

	test.runScenario(ctx, test.writeFile("network: {nodes: 1, accounts: 100, generate: 20000, depth: 4, snapshot_interval: 12}\nconformance: false\nload: {rate: 10}\n"+
		"releases: {candidate: '"+releasePath+"'}\ntimeline: [{add: {count: 1, archive: true, release: candidate}}]"))
	require.Contains(t, test.progress.text.String(), "waiting for n1 to backfill height")
}
