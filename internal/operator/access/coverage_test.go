package access

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

func TestRotationAdvancesOnlyIfTheNetworkCanDoWithoutTheLaggingNodes(t *testing.T) {
	const version = 7
	newRunning := func(hostName string, reportedVersion uint64) inventory.NodeStatus {
		return inventory.NodeStatus{Node: inventory.Node{Host: hostName}, PID: 1, Health: client.HealthServing, Detail: &client.Status{CredentialVersion: reportedVersion}}
	}
	statusesByLetter := map[rune]inventory.NodeStatus{
		'c': newRunning("updated", version),   // It has confirmed.
		'o': newRunning("updated", version-1), // It has not read its file.
		'm': newRunning("missed", version-1),  // It serves, but its agent is down.
		's': {Node: inventory.Node{Host: "updated"}},
		'p': {Node: inventory.Node{Host: "updated"}, PID: 1, Paused: true},
		'u': {Node: inventory.Node{Host: "missed"}, HostUnreachable: true},
		'h': {Node: inventory.Node{Unmanaged: true}},
	}
	for letters, isExpected := range map[string]bool{
		"": true, "ccc": true, "cps": true, "ccccu": true, "ccccm": true, "cccch": true, "ssu": true,
		"cccu": false, "cco": false, "cch": false, "cccpu": false, "cccmm": false, "su": false, "ssm": false,
	} {
		var statuses []inventory.NodeStatus
		for _, letter := range letters {
			statuses = append(statuses, statusesByLetter[letter])
		}
		err := measureCoverage(statuses, version, map[string]error{"missed": errors.New("no answer")}).checkCutoff()
		assert.Equal(t, isExpected, err == nil, "%q: %v", letters, err)
	}
}

func TestRevocationOnAStoppedNetworkCutsOffAtMostAFifth(t *testing.T) {
	var statuses []inventory.NodeStatus
	for _, address := range []string{"a", "b", "c", "d", "e"} {
		statuses = append(statuses, inventory.NodeStatus{Node: inventory.Node{Host: address}})
	}
	assert.NoError(t, predictCoverage(statuses, []string{"a"}).checkCutoff())
	assert.ErrorContains(t, predictCoverage(statuses, []string{"a", "b"}).checkCutoff(), "3 of 5")
}
