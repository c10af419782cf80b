package e2e

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlertRulesUseExportedMetrics(t *testing.T) {
	n := startNetwork(t, 1)
	n.submitUntilFinal("n0", n.openWallet().signTransfer(1, 2, 10, 0))
	response, err := http.Get(n.findNode("n0").APIURL + "/metrics")
	require.NoError(t, err)
	exported, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	require.NoError(t, err)
	selectors := regexp.MustCompile(`(snownet_[a-z_]+)(?:\{(stage="[a-z_]+"))?`).FindAllStringSubmatch(string(rules), -1)
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		require.True(t, regexp.MustCompile(`(?m)^`+selector[1]+`\b.*`+selector[2]).Match(exported), "no node exports %s", selector[0])
	}
}
