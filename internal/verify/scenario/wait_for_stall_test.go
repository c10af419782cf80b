package scenario_test

import "testing"

func TestWaitForStallExemptsANamedSideWithAQuorum(t *testing.T) {
	test := newRehearsalTest(t)
	test.expectProblems(test.runScenario(t.Context(), test.writeFile("network: {nodes: 5, accounts: 100}\nconformance: false\nload: {rate: 10}\n"+
		"timeline: [{partition: {count: 4}}, {wait_for: stall, timeout: 1m}, {heal: {}}]")))
}
