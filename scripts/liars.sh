#!/bin/sh
# Measures what liars cost on one machine: 4 x 30, of whom 9 in each committee (nine operators) lie.
# Usage: scripts/liars.sh LIES [RATE [DURATION]], where LIES is a list for --lie, or "none".
# Epochs are short, so that liars get turns at leading. The seed fixes who leads first.
set -eu
lies=$1 rate=${2:-20000} duration=${3:-20s}
work=$(mktemp -d)
go build -o "$work" ./cmd/tidewater ./cmd/tidewater-liar
host() { "$work/tidewater" host --dir "$work/net" "$@"; }
trap 'host kill >&2; rm -rf "$work"' EXIT

echo '127.0.0.1:7400 here' >"$work/hosts"
host found --hosts "$work/hosts" --name 127.0.0.1:7400 --per-host 120 --seed "${SEED:-1}" \
	--committees 4 --committee-size 30 --processors 30 --epoch 5s >&2
if [ "$lies" != none ]; then
	host start --ids "$(host choose --operators 9)" --program "$work/tidewater-liar" -- --lie "$lies" >&2
fi
host start >&2
host status --wait 1m >&2
"$work/tidewater" bench --dir "$work/net" --rate "$rate" --duration "$duration" --drain 20s --audit --json
cat "$work"/net/logs/* | grep -o ' how=[a-z-]* times=1 ' | sort | uniq -c >&2 || true # how many told each lie
