# Shows that every alert can fire at the intervals of prometheus.yml, and that none does on a healthy
# network. Run: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: healthy
    interval: 10s
    input_series:
      - {series: 'up{job="snownet"}', values: 1x60}
      - {series: snownet_accepted_height, values: 0+10x60}
      - {series: snownet_live_validators, values: 6x60}
      - {series: snownet_roster_validators, values: 6x60}
      - {series: snownet_refused_transfers_total, values: 5x60}
      - {series: 'snownet_stage_duration_seconds_bucket{stage="submit_to_durable",le="1"}', values: 0+100x60}
      - {series: 'snownet_stage_duration_seconds_bucket{stage="submit_to_durable",le="+Inf"}', values: 0+100x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
  - name: a stall of 30 s
    interval: 10s
    input_series:
      - {series: snownet_accepted_height, values: 10 20 30 30 30 40 50}
    promql_expr_test: &stallHasFired
      - expr: count(count_over_time(ALERTS{alertname="SnownetChainStalled",alertstate="firing"}[1m]))
        eval_time: 1m
        exp_samples: [{labels: '{}', value: 1}]
  - name: a pause from 15 to 45 s, with scrapes 15 s apart
    interval: 1s
    input_series:
      - {series: 'snownet_accepted_height{node="n0"}', values: _x14 14 _x14 15 _x14 15 _x14 29}
      - {series: 'snownet_accepted_height{node="n1"}', values: _ 1 _x14 stale _x29 16}
    promql_expr_test: *stallHasFired
  - name: every node is down for 30 s
    interval: 10s
    input_series:
      - {series: snownet_accepted_height, values: 10 20 30 stale _ 40 50}
    promql_expr_test: *stallHasFired
  - name: scrapes a minute apart, and a stall from minute 10 on
    interval: 1m
    input_series:
      - {series: snownet_accepted_height, values: 0+60x10 600x10}
    promql_expr_test:
      - expr: &stallAlertCount sum(count_over_time(ALERTS{alertname="SnownetChainStalled"}[295s]))
        eval_time: 10m
        exp_samples: []
      - {expr: *stallAlertCount, eval_time: 20m, exp_samples: [{labels: '{}', value: 30}]}
  - name: every symptom of running nodes
    interval: 10s
    input_series:
      - {series: 'up{job="snownet",node="n0"}', values: 1x60}
      - {series: 'up{job="snownet",node="n1"}', values: 0x60}
      - {series: snownet_accepted_height, values: 7x60}
      - {series: snownet_live_validators, values: 4x60}
      - {series: snownet_roster_validators, values: 6x60}
      - {series: snownet_refused_transfers_total, values: 0+5x60}
      - {series: 'snownet_stage_duration_seconds_bucket{stage="submit_to_durable",le="2"}', values: 0x60}
      - {series: 'snownet_stage_duration_seconds_bucket{stage="submit_to_durable",le="4"}', values: 0+100x60}
      - {series: 'snownet_stage_duration_seconds_bucket{stage="submit_to_durable",le="+Inf"}', values: 0+100x60}
      - {series: 'snownet_health{health="diverged"}', values: 1x60}
      - {series: 'snownet_health{health="lagging"}', values: 1x60}
      - {series: snownet_disk_free_bytes, values: 1000x60}
      - {series: snownet_damaged_files_total, values: 1x60}
      - {series: snownet_forgeries_with_verdicts_total, values: 1x60}
      - {series: snownet_clock_skew_seconds, values: 60x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="SnownetChainStalled"}', value: 1}
          - {labels: '{alertname="SnownetTooFewValidatorsLive"}', value: 1}
          - {labels: '{alertname="SnownetTransfersSlow"}', value: 1}
          - {labels: '{alertname="SnownetTransfersRefused"}', value: 1}
          - {labels: '{alertname="SnownetNodeDiverged"}', value: 1}
          - {labels: '{alertname="SnownetForgeryWithVerdicts"}', value: 1}
          - {labels: '{alertname="SnownetNodeDown"}', value: 1}
          - {labels: '{alertname="SnownetNodeNotReady"}', value: 1}
          - {labels: '{alertname="SnownetDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="SnownetDiskDamaged"}', value: 1}
          - {labels: '{alertname="SnownetClockSkewed"}', value: 1}
  - name: all nodes are down, and later the list of targets is gone too
    interval: 10s
    input_series:
      - {series: 'up{job="snownet"}', values: 0x9 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: &networkDown
          - {labels: '{alertname="SnownetNetworkDown"}', value: 1}
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 9m, exp_samples: *networkDown}
