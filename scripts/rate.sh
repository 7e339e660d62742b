#!/bin/sh
# Measures four validators at a high rate on one large machine, with 60 processors and 150 million accounts, and audits every answer.
# Usage: scripts/rate.sh RATE [DURATION [FLAGS FOR bench]]
# One process cannot make so much load, so LOADERS (6) of them share the processors. The first has the busiest alone.
# PROGRAM is a built tidewater, and ROUND is 50ms. For each million transfers it needs 100 MB under TMPDIR, and as much memory.
set -eu
rate=$1 duration=${2:-20s} loaders=${LOADERS:-6}
shift $(($# < 2 ? 1 : 2))
work=$(mktemp -d)
program=${PROGRAM:-$work/tidewater}
[ -n "${PROGRAM:-}" ] || go build -o "$program" ./cmd/tidewater

TIDEWATER_THREADS=8 TIDEWATER_MEMORY_MIB=4096 "$program" dev --dir "$work/net" --committees 1 --committee-size 4 --processors 60 --accounts 150000000 --gateways 0 \
	--round "${ROUND:-50ms}" --batch-bytes 16777216 --batch-work 33554432 >&2 &
network=$!
trap 'kill $network; wait; rm -rf "$work"' EXIT
until [ -f "$work/net/dev.json" ]; do
	kill -0 $network
	sleep 1
done

start=$(($(date +%s) + 6)) running=
for i in $(seq 0 $((loaders - 1))); do
	"$program" bench --dir "$work/net" --share "$i/$loaders" --start-at $start --rate "$rate" --duration "$duration" \
		--out "$work/$i.json.gz" "$@" >"$work/$i.log" 2>&1 &
	running="$running $!"
done
for loader in $running; do
	wait "$loader" || true # the merge says what is missing
done
cat "$work/0.log" >&2
"$program" bench merge "$work"/*.json.gz --dir "$work/net" --audit --json
