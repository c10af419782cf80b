#!/usr/bin/env bash
# Tests playbook.yml on three hosts that are directories of this machine: it installs the agents,
# starts a network on them, upgrades the agents under the running network, and rolls out a release.
# It needs ansible-playbook and jq. The agents run without systemd, by the installed unit's ExecStart.
#
# Usage: deploy/test-playbook.sh SNOWNET_BINARY
set -euo pipefail
binary=$(realpath "$1")
playbook=$(realpath "$(dirname "$0")/playbook.yml")
work_directory=$(mktemp -d)
hosts=(east west north)
declare -A agent_pids addresses
cd "$work_directory"

clean_up() {
  "$binary" down --delete --force >/dev/null || true
  kill "${agent_pids[@]}" 2>/dev/null || true
  wait
  rm -rf "$work_directory"
}
trap clean_up EXIT

fail() {
  echo "FAIL: $*" >&2
  exit 1
}

run_playbook() {
  ansible-playbook -i inventory.ini "$playbook" "$@" >playbook.log 2>&1 </dev/null
}

# start_agent HOST ADDRESS
start_agent() {
  local root=$work_directory/$1 flags command
  flags=$(sed -n 's/^AGENT_FLAGS=//p' "$root/etc/snownet/agent.env")
  command=$(sed -n "s#^ExecStart=##; T; s#\$AGENT_FLAGS#$flags#; s#\(^\| \)/#\1$root/#gp" "$root/etc/systemd/system/snownet-agent.service")
  rm -f "$1.json"
  $command --listen "$2" --json >"$1.json" 2>>"$1.log" &
  agent_pids[$1]=$!
  for _ in $(seq 300); do
    addresses[$1]=$(jq -r .address "$1.json" 2>/dev/null) && [[ ${addresses[$1]} ]] && return
    sleep 0.1
  done
  fail "the agent of $1 did not start: $(cat "$1.log")"
}

{
  echo "[snownet]"
  for host in "${hosts[@]}"; do echo "$host snownet_site=$host snownet_prefix=$work_directory/$host"; done
  printf '%s\n' "[snownet:vars]" ansible_connection=local ansible_become=false ansible_python_interpreter=auto_silent \
    snownet_systemd=false "snownet_user=$(id -un)" "snownet_release_key=$work_directory/release-key.pem.pub"
} >inventory.ini
"$binary" init >/dev/null
"$binary" release keygen >/dev/null

run_playbook -e "snownet_binary=$binary" -e snownet_release=v1 || fail "installation: $(cat playbook.log)"
run_playbook -e "snownet_binary=$binary" -e snownet_release=v1 || fail "repetition: $(cat playbook.log)"
[[ $(grep -c ' changed=0 ' playbook.log) == "${#hosts[@]}" ]] || fail "a repetition changed a host: $(cat playbook.log)"
echo invalid >invalid
! run_playbook -l east -e "snownet_binary=$work_directory/invalid" || fail "an invalid binary was installed"
! run_playbook -l east -e "snownet_binary=$binary" -e "snownet_credential=$work_directory/.snownet/operator.json" || fail "an invalid credential was installed"
! run_playbook -l east -e "snownet_binary=$binary" -e "snownet_release_key=$work_directory/release-key.pem" || fail "a private key was installed"
for host in "${hosts[@]}"; do start_agent "$host" 127.0.0.1:0; done
printf '%s\n' "${addresses[@]}" >hosts.txt
"$binary" up --hosts hosts.txt --nodes 3 --accounts 100 --release v1
pids=$("$binary" status --json | jq -c '[.nodes[].pid]')

cp "$binary" snownet-v2
echo v2 >>snownet-v2
! run_playbook -e "snownet_binary=$work_directory/snownet-v2" -e snownet_release=v1 || fail "release v1 was given another binary"
grep -q 'HANDLER .Restart the agent' playbook.log || fail "the run that replaced the binary did not restart the agents"
run_playbook -e "snownet_binary=$work_directory/snownet-v2" -e snownet_release=v2 || fail "upgrade: $(cat playbook.log)"
for host in "${hosts[@]}"; do
  kill "${agent_pids[$host]}"
  wait "${agent_pids[$host]}" || true
  start_agent "$host" "${addresses[$host]}"
done
[[ $("$binary" status --json | jq -c '[.nodes[].pid]') == "$pids" ]] || fail "the upgrade of the agents restarted a validator"

"$binary" restart --all --to-release v2
"$binary" release remove v1
expected_hash=$(sha256sum snownet-v2 | cut -d' ' -f1)
"$binary" release list --json | jq -e --arg hash "$expected_hash" \
  '[.releases[] | select(.name != "default") | [.name, .sha256, .node_count]] == [["v2", $hash, 3]]' >/dev/null || fail "$("$binary" release list)"
"$binary" release push v3 "$binary"
"$binary" transfer --from 1 --to 2 --amount 1
echo PASS
