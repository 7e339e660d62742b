#!/bin/sh
# Measures a validator's memory with 60 processors and 150 million accounts, on one large machine. It needs jq.
# Usage: scripts/memory.sh full     every default quota is filled, and then 200,000 transfers a second come
#        scripts/memory.sh instant  --preset instant, with 200,000 holds a second of an instant payment's size, each accepted after 19 s
# Further flags are for dev. PROGRAM is a built tidewater, RATE replaces 200,000, and DURATION 60s.
set -eu
case=$1
shift
work=$(mktemp -d)
program=${PROGRAM:-$work/tidewater}
[ -n "${PROGRAM:-}" ] || go build -o "$program" ./cmd/tidewater
[ "$case" = full ] || set -- --preset instant "$@"

"$program" dev --dir "$work/net" --committees 1 --committee-size 4 --processors 60 --accounts 150000000 --opening-balance 1000000000 \
	--gateways 0 --epoch 10s "$@" >&2 &
network=$!
trap 'kill $network; wait; rm -rf "$work"' EXIT
until [ -f "$work/net/dev.json" ]; do
	kill -0 $network
	sleep 1
done

# used prints each validator's CPU seconds so far, and the most memory that it has had, in MiB.
used() {
	for pid in $(jq '.validators[].pid' "$work/net/dev.json"); do
		cat "/proc/$pid/stat" "/proc/$pid/status"
	done | awk -v when="$1" 'NF > 40 { time = $14 + $15 } /^VmHWM/ { all = all " " int(time / 100) "s," int($2 / 1024) "MiB" } END { print when ":" all }'
}
used idle
if [ "$case" = full ]; then
	go run ./internal/lab/fill "$work/net" | awk '{ a += $2; h += $3; f += $4 } END { print a " new accounts, " h " holds, " f " freezes" }'
	used filled
	set --
else
	set -- --holds --answer-after 19s --memo-bytes 350 --busiest 0.42
fi
status=0
"$program" bench --dir "$work/net" --rate "${RATE:-200000}" --duration "${DURATION:-60s}" --burst 1 --json "$@" >"$work/result" || status=$?
jq -c '{committed, p50_ms, p99_ms, unanswered, wrong, outcomes}' "$work/result"
used loaded
exit $status
