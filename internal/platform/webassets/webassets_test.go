package webassets

import (
	"strings"
	"testing"
)

func TestAssetsAreSafeToInline(t *testing.T) {
	assets := map[string]string{
		"ChartScript":     ChartScript,
		"ChartStylesheet": ChartStylesheet,
		"ChartLicense":    ChartLicense,
		"BaseStylesheet":  BaseStylesheet,
	}
	for name, content := range assets {
		for _, forbidden := range []string{"</script", "</style", "<!--", "-->", "@import", "url(", "sourcemappingurl"} {
			if strings.Contains(strings.ToLower(content), forbidden) {
				t.Errorf("%s contains %q, which ends its element or causes a request", name, forbidden)
			}
		}
	}
}
