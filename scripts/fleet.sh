#!/usr/bin/env bash
# One machine's part in a benchmark on many machines. Run the same command on all of them at once.
#
#   fleet.sh up SEED [network flags]                  a new network in place of the old
#   fleet.sh run LABEL START SECONDS [bench flags]    load from Unix time START, and samples of its cost
#
# The environment says which machine this is:
#   HOSTS    a file with a line "name region" for each machine that runs validators
#   NAME     this machine's name in that file, or else
#   SHARE    I/N, if it is load machine I of N
#   NET      a folder for the network, which "up" deletes
#   RESULTS  a folder for results
set -euo pipefail
tidewater=${TIDEWATER:-bin/tidewater}
host() { "$tidewater" host --dir "$NET" "$@"; }

case $1 in
up)
  if [ -n "${NAME:-}" ] && [ -d "$NET" ]; then host kill >/dev/null || true; fi
  rm -rf "$NET"
  host found --hosts "$HOSTS" ${NAME:+--name "$NAME"} --seed "$2" "${@:3}" >/dev/null
  if [ -n "${NAME:-}" ]; then host start >/dev/null; elif [ "${SHARE%/*}" = 0 ]; then host status --wait 120s 2>/dev/null; fi
  ;;
run)
  label=$2 start=$3 seconds=$4
  if [ -n "${NAME:-}" ]; then
    sleep $((start > $(date +%s) ? start - $(date +%s) : 0))
    host sample --for "${seconds}s" --out "$RESULTS/$label.cost" >/dev/null
  else
    "$tidewater" bench --dir "$NET" --share "$SHARE" --start-at "$start" --duration "${seconds}s" \
      --out "$RESULTS/$label.load" "${@:5}" 2>"$RESULTS/$label.progress"
  fi
  ;;
*)
  sed -n '2,12s/^# \?//p' "$0" >&2
  exit 2
  ;;
esac
