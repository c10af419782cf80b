package observe

import (
	"strings"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// PrometheusTarget is one entry of a Prometheus file_sd or http_sd document.
type PrometheusTarget struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// ListPrometheusTargets returns the scrape targets of the report's nodes, without drained ones and those that have no address yet.
func (r *Report) ListPrometheusTargets() []PrometheusTarget {
	scraped := collections.Filter(r.Nodes, func(status inventory.NodeStatus) bool {
		return status.APIURL != "" && (status.State == inventory.Active || status.State == inventory.Draining)
	})
	return collections.Map(scraped, func(status inventory.NodeStatus) PrometheusTarget {
		scheme, address, _ := strings.Cut(status.APIURL, "://")
		labels := map[string]string{"node": status.Name, "site": status.Site, "host": status.Host}
		if scheme == "https" {
			labels["__scheme__"] = scheme
		}
		return PrometheusTarget{Targets: []string{address}, Labels: labels}
	})
}
