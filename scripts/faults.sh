#!/usr/bin/env bash
# Measures the table of faults: for each row a new network, load, one fault, and an audit.
#
#   faults.sh [healthy] [leader] [die] [freeze] [wipe] [lie] [blackout]      all of them by default
#
# On one machine it needs only bin/tidewater and bin/tidewater-liar. On many, run it on all at once with the variables of
# fleet.sh, and with START, a Unix time a few seconds ahead. docs/benchmarks.md has the other variables.
set -euo pipefail
export TIDEWATER=${TIDEWATER:-bin/tidewater}
chooser=${CHOOSER:-bin/tidewater} fleet=$(dirname "$0")/fleet.sh rows=("$@")
((${#rows[@]})) || rows=(healthy leader die freeze wipe lie blackout)
read -ra shape <<<"${SHAPE:---committees 4 --committee-size 30 --processors 60 --accounts 1500000}"
fault_at=10 # seconds into the load

host() { "$TIDEWATER" host --dir "$NET" "$@" >&2; }
wait_until() { while (($(date +%s) < $1)); do sleep 0.05; done; }

# victims HOW chooses them just before the fault, since members move at each epoch.
victims() {
	wait_until $((at - 2))
	"$chooser" host --dir "$NET" choose "$1"
}

length_of() {
	case $1 in
	healthy) echo "${HEALTHY:-60}" ;;
	freeze | lie | blackout) echo 40 ;;
	leader | die | wipe) echo 30 ;;
	*) sed -n '2,7s/^# \?//p' "$0" >&2 && exit 2 ;;
	esac
}

validate() {
	"$TIDEWATER" host --dir "$NET" found --hosts "$HOSTS" --name "$NAME" --seed "${SEED:-1}" "${shape[@]}" >/dev/null
	if [[ $1 == lie ]]; then
		host start --ids "$("$TIDEWATER" host --dir "$NET" choose --operators "${LYING_OPERATORS:-18}")" --program "$TIDEWATER-liar" \
			-- --lie "${LIES:-slow,censor,fence,attendance,withhold}" --while "$NET/lying"
	fi
	host start
	case $1 in
	leader) host pause --seal-leader --at "$at" --for 20s ;;
	die) host kill --ids "$(victims --minority)" --at "$at" ;;
	freeze) host pause --ids "$(victims --minority)" --at "$at" --for 20s ;;
	wipe) host wipe --restart --ids "$(victims --quarter)" --at "$at" ;;
	lie) wait_until "$at" && touch "$NET/lying" ;;
	blackout) host kill --at "$at" && host start --at $((at + 5)) ;;
	esac
}

load() {
	local ranges=() from
	for ((from = 0; from < length; from += 10)); do ranges+=(--range "${from}s..$((from + 10))s"); done
	NAME='' "$fleet" up "${SEED:-1}" "${shape[@]}" >&2
	echo "== $1"
	NAME='' "$fleet" run "$1" "$begin" "$length" --rate "${RATE:-20000}" --drain 15s --audit "${ranges[@]}"
}

if [[ -z ${HOSTS:-} ]]; then
	work=$(mktemp -d)
	export HOSTS=$work/hosts NAME=127.0.0.1:7400 SHARE=0/1 NET=$work/net RESULTS=${RESULTS:-$work}
	trap 'host kill 2>/dev/null || true; rm -rf "$work"' EXIT
	echo "$NAME here" >"$HOSTS"
	shape+=(--per-host "${VALIDATORS:-120}")
fi
status=0 next=${START:-}
for row in "${rows[@]}"; do
	length=$(length_of "$row")
	begin=$((${next:-$(date +%s)} + ${SETTLE:-30})) && at=$((begin + fault_at))
	[[ -z ${START:-} ]] || next=$((begin + length + ${AUDIT:-45}))
	[[ -z ${NAME:-} ]] || validate "$row" &
	[[ -z ${SHARE:-} ]] || NET=$NET.load load "$row" || status=1
	wait $! || status=1
	wait_until "${next:-0}"
	[[ -z ${NAME:-} ]] || host kill 2>/dev/null
	rm -rf "$NET" "$NET.load"
done
exit "$status"
