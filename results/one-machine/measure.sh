#!/usr/bin/env bash
# Measures one program on 32 cores, and prints a line for each case. It audits every answer.
# Usage: measure.sh PROGRAM CASE...
# PROGRAM may be an earlier one. Those have no `bench cost`, so for the case cost, NEWEST names a program that has.
set -uo pipefail
program=$1
root=$(dirname "$0")/../..
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
shape=(--processors 60 --accounts 15000000 --gateways 0)
load=(--rate 200000 --duration 15s --drain 15s --audit --cost --json)

# serve NAME CORES FLAG... starts a network in $work/NAME, and sets $network to its process.
serve() {
	taskset -c "$2" "$program" dev --dir "$work/$1" "${@:3}" >&2 &
	network=$!
	until [[ -f $work/$1/dev.json ]]; do
		kill -0 $network || return
		sleep 0.2
	done
}

end() {
	kill $network
	wait $network
	rm -rf "${work:?}/$1"
}

small() { "$program" bench "${shape[@]}" "${load[@]}"; }
large() { "$program" bench "${shape[@]}" "${load[@]}" --committee-size 30 --round 200ms; }
gateways() { "$program" bench --processors 60 --accounts 15000000 "${load[@]}" --via http; }
holds() { "$program" bench "${shape[@]}" "${load[@]}" --committee-size 4 --holds --terms; }
million() { "$program" bench "${shape[@]}" "${load[@]}" --committees 1 --committee-size 4 --rate 1000000 --duration 10s; }
highest() { (cd "$root" && PROGRAM=$program scripts/rate.sh 4000000 10s); }

# The seal's leader freezes from 4 s to 7 s, and two of each committee's seven are killed at 12 s.
faults() {
	serve net 0-31 "${shape[@]}" || return
	local host=("$program" host --dir "$work/net") start=$(($(date +%s) + 4))
	"${host[@]}" pause --seal-leader --for 3s --at $((start + 4)) >&2 &
	"${host[@]}" kill --ids "$("${host[@]}" choose --per-committee 2)" --at $((start + 12)) >&2 &
	"$program" bench --dir "$work/net" "${load[@]}" --duration 20s --start-at $start --range 3s..11s,11s..20s
	end net
}

# price NAME CORES LOAD_CORES FLAG... gives the network the shape that `bench cost` would.
price() {
	serve "$1" "$2" --committees 3 --committee-size 4 --wave 3 --round 250ms --epoch 4s --checkpoint-epochs 1 \
		--processors 60 --accounts 150000000 --gateways 0 --batch-bytes 8388608 --batch-work 8388608 || return
	taskset -c "$3" "$NEWEST" bench cost --dir "$work/$1" --periods 1 --audit --json "${@:4}" | jq --arg of "$1" '.of = $of'
	end "$1"
}

cost() {
	price transfer 0-5 6-15 &
	price hold 16-21 22-31 --holds &
	wait
}

for case in "${@:2}"; do
	"$case" | jq -r --arg case "$case" '
		def ms: if . > 1e300 then "never" else round end;
		"\(.of // $case): p50 \(.p50_ms | ms) p99 \(.p99_ms | ms) rate \(.committed_per_s | round) unanswered \(.unanswered) wrong \(.wrong) audited \(.audited)"
		+ (.validator_cost | if . then " cores \(.cores * 1000 | round / 1000) MiB \(.largest_rss_bytes / 1048576 | round)" else "" end)
		+ (.marginal_cost | if . then " ns \(.ns_per_payment | round)" else "" end)
		+ (.ranges | if . then " p99s \(map(.p99_ms | ms))" else "" end)' || echo "$case: failed"
done
