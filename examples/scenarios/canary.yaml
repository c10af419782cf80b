# To compare a candidate with this binary:
#   snownet run canary.yaml --release candidate=./snownet-v2
name: Canary
description: >-
  Half of the validators run the candidate, and then the other half. It may take at most 5% more CPU than the baseline,
  and its live heap may grow by at most 24 more bytes a transfer.

network:
  nodes: 10
  site_rtt: [30ms, 50ms, 70ms]

releases:
  candidate: self # the running binary

load:
  rate: 3000

timeline:
  - name: side by side
    compare:
      baseline: default
      candidate: candidate
      max_increase: {cpu: 5%, heap_growth: 24B}
      max_rounds: 3 # another round follows only while an interval contains its limit
    for: 20s # of each round
    timeout: 150s
