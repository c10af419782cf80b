# Example Prometheus alert rules for one snownet network, scraped as in prometheus.yml.
# docs/metrics.md describes the metrics. Check changes with: promtool test rules deploy/alerts_test.yml
groups:
  - name: snownet-network
    rules:
      - alert: SnownetNetworkDown
        # The other network alerts need a node's metrics.
        expr: absent(up{job="snownet"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node answers scrapes, or none is listed. Run snownet status.
      - alert: SnownetChainStalled
        # An idle network still accepts a block every second. With scrapes 15 s apart or less, two fall into any stall of 30 s.
        # With longer intervals both sides may be the same scrape, which the timestamps rule out. The offset of 5m covers those intervals.
        # The subquery covers the time between two evaluations, and the 10 s for which a scrape of a paused node hangs.
        # The last line covers an outage of every node, until SnownetNetworkDown fires.
        expr: |
          max_over_time((
            max(snownet_accepted_height) <= max(snownet_accepted_height offset 15s)
            and max(timestamp(snownet_accepted_height)) > max(timestamp(snownet_accepted_height offset 15s)) + 4
            and quantile(0.5, timestamp(snownet_accepted_height)) > time() - 15
          )[20s:1s])
          or max(snownet_accepted_height) == max(snownet_accepted_height offset 5m)
          or max(max_over_time(snownet_accepted_height[50s])) unless max(snownet_accepted_height)
        labels: {severity: critical}
        annotations:
          summary: No node has accepted a block since an earlier scrape. Run snownet status.
      - alert: SnownetTooFewValidatorsLive
        expr: quantile(0.5, snownet_live_validators / (snownet_roster_validators > 0)) < 0.8
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the roster is live, so transfers may take over 2 s.
      - alert: SnownetTransfersSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(snownet_stage_duration_seconds_bucket{stage="submit_to_durable"}[1m]))) > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The p99 from submission to answer is {{ $value | humanizeDuration }}.
      - alert: SnownetTransfersRefused
        expr: sum(rate(snownet_refused_transfers_total[1m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Full pools refuse {{ $value | humanize }} transfers a second.
  - name: snownet-node
    rules:
      - alert: SnownetNodeDiverged
        expr: snownet_health{health="diverged"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} disagrees with the network. Stop the rollout of its release."
      - alert: SnownetForgeryWithVerdicts
        expr: snownet_forgeries_with_verdicts_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has found an invalid signature that three machines had found valid."
      - alert: SnownetNodeDown
        expr: up{job="snownet"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not answer scrapes."
      - alert: SnownetNodeNotReady
        # A stalled network is one alert, not one for each node.
        expr: snownet_health{health=~"lagging|catching_up"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has been {{ $labels.health }} for 2 minutes. Its /v1/status gives the reason."
      - alert: SnownetDiskNearlyFull
        expr: snownet_disk_free_bytes < 256 * 1024 * 1024
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanize1024 }}B of disk left."
      - alert: SnownetDiskDamaged
        expr: snownet_damaged_files_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has moved damaged files to quarantine. Check its disk."
      - alert: SnownetClockSkewed
        expr: abs(snownet_clock_skew_seconds) > 5
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "The clock of {{ $labels.node }} is off by {{ $value | humanizeDuration }}. Only timestamps in its log are affected."
