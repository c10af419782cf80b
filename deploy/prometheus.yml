# Prometheus configuration for one snownet network. The rules in alerts.yml need these intervals:
# with the default of a minute, their windows would hold too few samples.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: snownet
    honor_labels: true # Otherwise node_info's site label is repeated as exported_site.
    http_sd_configs: [{url: "http://127.0.0.1:8650/prometheus-targets", refresh_interval: 15s}]
    # With `snownet up --api-tls`, add the files from `snownet credential issue --role client --name prometheus`:
    # authorization: {credentials_file: prometheus/token}
    # tls_config: {ca_file: prometheus/ca.pem}
