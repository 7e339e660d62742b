#!/bin/sh
# Measures instant payments between two processors on one machine, and what each costs their two gateways together.
# Usage: scripts/instant.sh RATE [DURATION [FLAGS FOR bench]]
# Each processor sends half of the rate, and is paid half. PROGRAM is a built tidewater. It needs jq.
set -eu
rate=$1 duration=${2:-20s}
shift $(($# < 2 ? 1 : 2))
work=$(mktemp -d)
program=${PROGRAM:-$work/tidewater}
[ -n "${PROGRAM:-}" ] || go build -o "$program" ./cmd/tidewater

"$program" dev --dir "$work/net" --committees 1 --committee-size 4 --processors 2 --accounts 5000000 --opening-balance 1000000000 \
	--batch-bytes 16777216 --batch-work 33554432 >&2 &
network=$!
trap 'kill $network; wait; rm -rf "$work"' EXIT
until [ -f "$work/net/dev.json" ]; do
	kill -0 $network
	sleep 1
done

# used prints the CPU time of the gateways or the validators so far, in hundredths of a second, and the most memory that one has had.
used() {
	for pid in $(jq ".$1[].pid" "$work/net/dev.json"); do
		cat "/proc/$pid/stat" "/proc/$pid/status"
	done | awk 'NF > 40 { time += $14 + $15 } /^VmHWM/ && $2 > most { most = $2 } END { print "[" time "," int(most / 1024) "]" }'
}
gateways=$(used gateways) validators=$(used validators) status=0
"$program" bench --dir "$work/net" --via iso20022 --rate "$rate" --duration "$duration" --burst 1 --busiest 0.5 --json "$@" >"$work/result" || status=$?
jq -c --argjson g "[$gateways,$(used gateways)]" --argjson v "[$validators,$(used validators)]" '
	def each($used): ($used[1][0] - $used[0][0]) * 10000 / ([.committed, 1] | max) | round;
	{committed_per_s: (.committed_per_s | round), p50_ms, p99_ms, unanswered, wrong,
	 gateways_us: each($g), gateway_mib: $g[1][1], validator_us: (each($v) / 4), validator_mib: $v[1][1]}' "$work/result"
exit $status
