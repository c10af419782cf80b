#!/usr/bin/env bash
# Generates a network of the given size on this machine, and prints the milliseconds that each command
# and API call takes. It ends with the commands and API paths that it did not time, and exits 1 if a
# call failed. It needs curl and jq, the ports 7400 and 8650, and about 400 bytes of disk a transfer.
#
# Usage: scripts/time-commands.sh SNOWNET VALIDATORS ACCOUNTS TRANSFERS [SEED]
# VALIDATORS is at least 5, and ACCOUNTS at least 1000.
set -euo pipefail

snownet=$(realpath "$1") node_count=$2 account_count=$3 transfer_count=$4 seed=${5:-$RANDOM}
scenario=$(realpath "$(dirname "$0")/../examples/scenarios/steady-load.yaml")
work_directory=$(mktemp -d)
cd "$work_directory"
network_directory=network failure_count=0
run_snownet() { "$snownet" --dir "$network_directory" "$@"; }

clean_up() {
  for network_directory in network restored; do run_snownet down --delete >/dev/null 2>&1 || true; done
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
  rm -rf "$work_directory"
}
trap clean_up EXIT

# Runs the remaining arguments and prints their duration under the label $1. Their standard output
# goes to the file "output". An exit status other than $expected_status (default 0) is a failure.
print_duration() {
  local label=$1 started_at=${EPOCHREALTIME/./} exit_status=0 verdict=""
  shift
  "$@" >output 2>errors </dev/null || exit_status=$?
  local elapsed_ms=$(((${EPOCHREALTIME/./} - started_at) / 1000))
  if ((exit_status != ${expected_status:-0})); then
    verdict=" FAILED with status $exit_status: $(tail -q -n 1 output errors | tail -n 1)"
    failure_count=$((failure_count + 1))
  fi
  printf '%7d ms  %s%s\n' "$elapsed_ms" "$label" "$verdict"
}

shorten_label() { sed -E 's/[0-9a-f]{64,}/HEX/g' <<<"$1" | cut -c1-72; }

time_command() {
  local label="$*"
  echo "$label " >>timed
  print_duration "$(shorten_label "$label")" run_snownet "$@"
}

# Times a request to $url. $1 is the method and the route, $2 the path if it differs from the route, and the rest curl's options.
time_request() {
  local route=$1 path=${2:-${1#* }}
  echo "$route " >>timed
  print_duration "$(shorten_label "${route%% *} $path")" curl -fsS "${@:3}" "$url$path"
}

time_api() {
  local transfer_id=$1 height old_transfer_id path
  height=$(curl -fsS "$url/v1/status" | jq .accepted_height)
  time_request 'GET /v1/blocks/{height}' '/v1/blocks/1?signatures=true'
  jq -c '.transfers[] | {from, to, amount, nonce, signature}' output >transfers.ndjson
  jq -s . transfers.ndjson >transfers.json
  time_request 'POST /v1/transfers' '/v1/transfers?wait=10s' --data-binary @transfers.json
  old_transfer_id=$(jq -r 'first(.. | .id? // empty)' output)
  time_request 'POST /v1/transfers/stream' '' --data-binary @transfers.ndjson
  time_request 'GET /v1/transfers/{id}' "/v1/transfers/$transfer_id"
  time_request 'GET /v1/transfers/{id}' "/v1/transfers/$old_transfer_id"
  time_request 'GET /v1/accounts/{index}' /v1/accounts/1
  time_request 'GET /v1/accounts/{index}/transfers' '/v1/accounts/1/transfers?limit=1000'
  time_request 'GET /v1/accounts/{index}/transfers' "/v1/accounts/$((account_count - 1))/transfers?limit=1000"
  time_request 'GET /v1/accounts' '/v1/accounts?from=0&limit=1000'
  time_request 'GET /v1/blocks' '/v1/blocks?from=1&to=20'
  time_request 'GET /v1/traces' "/v1/traces?from=$((height - 10))&to=$height"
  for path in /v1/{account-changes,supply,network,roster,status} /metrics /healthz /readyz /openapi.json; do
    time_request "GET $path"
  done
  jq -r '.paths | to_entries[] | "\(.value | keys[] | ascii_upcase) \(.key)"' output >routes
}

time_dashboard() {
  local transfer_id=$1 url=http://127.0.0.1:8650
  "$snownet" --dir "$network_directory" dashboard >/dev/null 2>&1 &
  echo "dashboard " >>timed
  print_duration "dashboard, until its first answer" wait_for_port 8650
  time_request 'GET /api/overview'
  time_request 'GET /api/node?name=n1'
  time_request "GET /api/transfer?query=$transfer_id"
  time_request 'GET /api/account?query=1'
  time_request 'GET /prometheus-targets'
  kill $!
}

wait_for_port() {
  local deadline=$((SECONDS + 60))
  until (: <"/dev/tcp/127.0.0.1/$1") 2>/dev/null; do
    ((SECONDS < deadline)) || return 1
    sleep 0.01
  done
}

time_clients() {
  local transfer_id
  time_command transfer --from 1 --to 2 --amount 1 --json
  transfer_id=$(jq -r 'first(.. | .id? // empty)' output)
  time_command balance 2
  time_command keys generate first.key
  time_command account open --from 1 --public-key "$(cat output)" --amount 5
  time_command account set-key "$account_count" --public-key "$(run_snownet keys generate second.key)" --key-file first.key
  time_command statement 1 --limit 100
  time_command statement "$((account_count - 1))"
  time_command keys export 1
  time_command keys export
  time_command replay --rate 1000 --duration 1s --results results.csv
  time_command explain --results results.csv
  time_command audit --results results.csv
  time_command audit --replay-all
  time_command check
  time_command ledger export balances.csv
  time_command ledger export transfers.csv --transfers
  rm -f transfers.csv
  time_api "$transfer_id"
  time_dashboard "$transfer_id"
}

time_traces() {
  awk -v seed="$seed" 'BEGIN { srand(seed); print "from,to,amount"
    for (row = 0; row < 1000; row++) printf "customer%d,customer%d,%.2f\n", 300 * rand() ^ 3, 300 + 300 * rand(), 1 + 9 * rand() }' >payments.csv
  time_command trace import payments.csv
  time_command replay payments.trace.csv --rate 2000 --results trace.results.csv
  time_command reconcile --results trace.results.csv
}

# A healthy network refuses discard and disable-archives, so those are the times of the refusals.
time_operations() {
  time_command logs n0
  time_command logs --all --merge
  time_command profile n0 --heap --output profiles
  time_command rules
  time_command rules activate "$(run_snownet rules --json | jq 'first(.. | numbers)')"
  time_command acknowledge
  expected_status=1 time_command discard 1-2
  time_command adopt-history n0 1-2
  expected_status=1 time_command disable-archives
  time_command snapshot save state.snapshot
  time_command backup backup
  time_command release add next "$snownet"
  time_command release list
  time_command release remove next
  time_command add
  time_command drain "n$node_count"
  time_command add --archive
  time_command drain "n$((node_count + 1))"
  time_command restart n4
  time_command restart n0
  time_command restart n4 --resync
  time_command restart --all
  time_command fault pause n4
  time_command fault resume n4
  time_command fault partition n4
  time_command fault slow n3 --delay 20ms
  time_command fault heal --all
  time_command fault kill n4
  time_command fault start n4
  time_command fault wipe n4
  time_command up
  time_command churn --duration 2s
  time_command recover --force --yes
  time_command down
  time_command migrate --config network/nodes/n0/node.json --check
  time_command up
  time_command benchmark --probe-duration 1s --max-p99 500ms
  time_command down --delete
}

# Restores the backup on one agent, and times the commands that need hosts.
time_deployment() {
  network_directory=restored
  time_command init
  time_command release keygen --key release-key.pem
  "$snownet" agent --dir host --credential restored/credential.pem --site site0 --listen 127.0.0.1:7400 --release-key release-key.pem.pub >/dev/null 2>&1 &
  echo "agent " >>timed
  print_duration "agent, until it listens" wait_for_port 7400
  echo 127.0.0.1:7400 >hosts.txt
  time_command restore backup --hosts hosts.txt --nodes "$node_count"
  time_command status
  time_command host list
  time_command release push next "$snownet"
  time_command credential issue --role viewer --name viewer --output viewer.json
  time_command credential list
  time_command credential revoke viewer
  time_command credential rotate
  time_command credential sync
  network_directory=attached time_command attach restored/operator.json
  expected_status=2 time_command host remove 127.0.0.1:7400 # It refuses to remove the last host.
  time_command down --delete
}

# Times the commands whose cost does not depend on the generated network.
time_standalone_commands() {
  time_command version
  time_command params --nodes "$node_count"
  time_command sim --seeds 1 --min-nodes "$node_count" --max-nodes "$node_count"
  time_command sim load --nodes "$node_count" --duration 2s
  time_command sim measure healthy --nodes "$node_count"
  network_directory=demo time_command demo --duration 1s
  network_directory=demo run_snownet down --delete >/dev/null 2>&1 || true
  network_directory=rehearsal time_command run "$scenario" --nodes "$node_count" --time-scale 0.1 --output run
  expected_status=3 time_command compare run run # The run is too short for a judgment.
}

# Prints each command below the command in the arguments that has no subcommands.
list_commands() {
  local subcommands subcommand
  subcommands=$("$snownet" __complete "$@" "" 2>/dev/null | awk -F'\t' 'NF == 2 && $1 !~ /^(-|help$|completion$)/ { print $1 }')
  [[ -n $subcommands ]] || echo "$*"
  for subcommand in $subcommands; do list_commands "$@" "$subcommand"; done
}

echo "$node_count validators, $account_count accounts, $transfer_count transfers, seed $seed"
time_command generate --nodes "$node_count" --accounts "$account_count" --transfers "$transfer_count" --seed "$seed" --sites 3 --site-rtt 30ms,50ms,70ms
time_command up
time_command status --json
url=$(jq -r '.nodes[0].api_url' output)
time_clients
time_traces
time_operations
time_deployment
time_standalone_commands
{ list_commands; cat routes; } | while read -r name; do
  awk -v prefix="$name " 'index($0, prefix) == 1 { is_timed = 1 } END { exit !is_timed }' timed || echo "not timed: $name"
done
((failure_count == 0))
