# To rehearse a real release:
#   snownet run rolling-upgrade.yaml --release default=./snownet-v1 --release candidate=./snownet-v2
name: Rolling upgrade
description: >-
  Every validator is upgraded under load, and rolled back. In between, the candidate writes and restores snapshots,
  crashes, syncs new nodes, prunes, and changes the roster. No conflict-free transfer may take over 2 s.

network:
  nodes: 6
  site_rtt: [30ms, 50ms, 70ms]
  balance: 10_000_000_000_000 # amounts need more than 32 bits
  generate: 900_000 # more than the 64 MiB that a node backfills unless it is an archive
  retention: 4MiB
  # These make snapshots, joins and evictions take seconds instead of minutes.
  depth: 16
  snapshot_interval: 40
  eviction_timeout: 8s

releases:
  candidate: self # the running binary

load:
  rate: 500
  drain_timeout: 10s

timeline:
  - {name: baseline, wait_for: snapshot, timeout: 30s}
  - {name: upgrade one site, restart: {site: site1, to_release: candidate}, timeout: 90s}
  - {name: both releases, wait_for: snapshot, timeout: 30s}
  # The two releases must agree on each kind of roster change.
  - {name: mixed join, add: {release: candidate}, timeout: 30s}
  - {name: mixed crash, kill: {nodes: n6}}
  - {name: mixed eviction, wait_for: roster, timeout: 30s}
  - {name: mixed return, start: {nodes: n6}}
  - {name: mixed rejoining, wait_for: roster, timeout: 30s}
  - {name: mixed drain, drain: {nodes: n6}, timeout: 30s}

  - {name: upgrade, restart: {all: true, to_release: candidate}, timeout: 90s}
  - {name: on the candidate, wait_for: snapshot, timeout: 30s}

  - {name: crash of an archive, kill: {nodes: n0}, for: 2s}
  - {name: recovery from the crash, wait_for: roster, timeout: 30s}
  - {name: genesis download, new_machine: candidate, timeout: 30s}
  - {name: new archive, add: {archive: true}, timeout: 30s}
  - {name: backfill, wait_for: history, timeout: 30s}
  - {name: long crash, kill: {nodes: n4}}
  - {name: eviction, wait_for: roster, timeout: 30s}
  - {name: return, start: {nodes: n4}}
  - {name: rejoining, wait_for: roster, timeout: 30s}
  - {name: empty disk, restart: {nodes: n3, resync: true}, timeout: 30s}
  - {name: old key retired, wait_for: roster, timeout: 3s} # sooner than an eviction could
  - {name: one node cut off, partition: {count: 1}}
  - {name: its stall, wait_for: stall, timeout: 10s}
  - {name: still cut off, wait: 2s}
  - heal:
  - {name: catching up, wait_for: roster, timeout: 30s}
  - {name: drain of an archive, drain: {nodes: n1}, timeout: 30s}
  - {name: smaller roster, wait_for: roster, timeout: 30s}

  - {name: rollback, restart: {all: true, to_release: default}, timeout: 90s}
  - {name: rolled back, wait: 3s}

require:
  candidate: all
  default: restore_other_release_snapshot

limits:
  max: 2s
