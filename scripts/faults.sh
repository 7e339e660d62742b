#!/usr/bin/env bash
# Measures the table of faults: one network and one load, through which the rows' faults come one after another.
#
#   faults.sh [flags] [healthy] [leader] [freeze] [die] [wipe] [blackout] [lie] [repair]      by default, all but the last
#
#   --program PATH     the program under test, which may be an older one; PATH-liar is its liar (bin/tidewater)
#   --shape FLAGS      those of host found (4 committees of 30, 60 processors, 1,500,000 accounts)
#   --load FLAGS       those of bench (--rate 20000 --audit)
#   --results FOLDER   where to leave this machine's results, logs and profiles, for tidewater bench table
#   --dir FOLDER       where to keep the network, in a subfolder that each run replaces
#   --healthy SECONDS  the length of that row (60)
#   --repair SECONDS   the length of that row (330)
#   --settle SECONDS   from the network's first blocks to the load (15)
#   --lies LIST        what liars do (slow,censor,fence,attendance,withhold)
#   --liars N          how many operators lie (18)
#   --profile          each machine profiles one validator in one row
#   --machines N       on one machine: how many to stand in for, with four validators each (30)
#
# On many machines, run it on all at once. They keep in step by the time of the network's first blocks, and by their clocks.
#
#   --hosts FILE       a line "name region" for each machine that runs validators
#   --machine I        which line is this machine's, from 0; those that send load come after the last
#   --loaders N        how many send load (1)
#   --seed TEXT        of the network's keys; each run needs another
#   --only found|run   one of the two steps, where founding takes so long that machines would not start together
set -euo pipefail
tool=bin/tidewater program=bin/tidewater load='--rate 20000 --audit' results='' dir='' healthy=60 repair=330 settle=15 profile=''
shape='--committees 4 --committee-size 30 --processors 60 --accounts 1500000'
lies=slow,censor,fence,attendance,withhold liars=18 machines=30 hosts='' machine='' loaders=1 seed=1 only='' rows=()

usage() { sed -n '2,25s/^# \?//p' "$0" >&2 && exit 2; }
while (($#)); do
	case $1 in
	--profile) profile=yes ;;
	--program | --shape | --load | --results | --dir | --healthy | --repair | --settle | --lies | --liars | --machines | --hosts | --machine | --loaders | --seed | --only)
		(($# > 1)) || usage
		declare "${1#--}=$2" && shift
		;;
	healthy | leader | freeze | die | wipe | blackout | lie | repair) rows+=("$1") ;;
	*) usage ;;
	esac
	shift
done
((${#rows[@]})) || rows=(healthy leader freeze die wipe blackout lie)

# A row has one or two spans of the load. The second undoes the fault of the first.
spans=(step:10) length=0
for row in "${rows[@]}"; do
	case $row in
	healthy) spans+=("healthy:$healthy") ;;
	leader) spans+=(leader:11 leader-thaws:11) ;;
	freeze) spans+=(freeze:20 thaw:30) ;;
	die) spans+=(die:12 restart:30) ;;
	wipe) spans+=(wipe:50) ;;
	blackout) spans+=(blackout:5 power:45) ;;
	lie) spans+=(lie:40) ;;
	repair) spans+=("repair:$repair") ;;
	esac
done
for span in "${spans[@]}"; do length=$((length + ${span#*:})); done

host() { "$tool" host --dir "$net" "$@"; }
wait_until() {
	local left=$(($1 * 1000000 - ${EPOCHREALTIME//[.,]/}))
	((left <= 0)) || sleep "${left}e-6"
}

found() {
	[[ $only != run ]] || return 0
	[[ ! -d $net ]] || host kill || true
	rm -rf "$net" && mkdir -p "$out"
	# shellcheck disable=SC2086
	"$program" host --dir "$net" found --hosts "$hosts" --seed "$seed" $shape "$@"
	[[ $only != found ]] || exit 0
}

# start starts those that do not run. Liars are honest until their row.
start() {
	if [[ -n $lying ]]; then
		host start "$@" --ids "$lying" --program "$program-liar" -- --lie "$lies" --while "$net/lying" &
		host start "$@" --except "$lying" --program "$program" && wait $!
	else
		host start "$@" --program "$program"
	fi
}

# strike SPAN AT SECONDS begins a span.
strike() {
	case $1 in
	leader | freeze) host pause --ids "${victims:?}" --at "$2" --for "$3s" ;;
	die) host kill --ids "${victims:?}" --at "$2" ;;
	wipe) host wipe --ids "${victims:?}" --at "$2" && start ;;
	blackout) host kill --at "$2" ;;
	restart | power) start --at "$2" ;;
	lie) wait_until "$2" && touch "$net/lying" && wait_until $(($2 + $3)) && rm "$net/lying" ;;
	repair) keep_shares && touch "$net/lying" && strike wipe "$2" ;;
	esac
}

# keep_shares links to the victims' shares, which never change, so that check_shares can compare the repaired ones with them.
keep_shares() (
	cd "$net" && mkdir -p former
	for id in ${victims//,/ }; do
		[[ ! -d data/validator-$id ]] || find "data/validator-$id" -regex '.*/\(volumes\|coded-profiles\)/[0-9]+/[0-9]+' -exec cp -l --parents -t former {} +
	done
)

check_shares() (
	cd "$net/former" && find . -type f -exec cksum {} + >../former.sums
	cd .. && cut -d' ' -f3 former.sums | xargs -r cksum | cmp - former.sums && echo "All $(wc -l <former.sums) repaired shares are as before."
)

validate() {
	local begin from=0 i name seconds lying='' victims='' jobs=() status=0
	found --name "${names[machine]}"
	[[ " ${rows[*]} " != *" "@(lie|repair)" "* ]] || lying=$(host choose --operators "$liars")
	start
	begin=$(host began) && begin=$((begin + settle))
	wait_until "$begin"
	host sample --for "${length}.5s" --interval 1s --out "$out/machine.cost" &
	jobs+=($!)
	for i in "${!spans[@]}"; do
		name=${spans[i]%:*} seconds=${spans[i]#*:}
		wait_until $((begin + from - 2)) # victims are chosen late, since members move at each epoch
		case $name in
		leader) victims=$(host choose --seal-leader) || status=1 ;;
		freeze | die) victims=$(host choose --minority --draw "$i") || status=1 ;;
		wipe | repair) victims=$(host choose --quarter --draw "$i") || status=1 ;;
		lie) victims=$lying ;;
		leader-thaws | thaw | restart) ;;
		*) victims='' ;;
		esac
		echo "$name ${from}s..$((from + seconds))s $victims" >>"$out/machine.spans"
		strike "$name" $((begin + from)) "$seconds" &
		jobs+=($!)
		if [[ -n $profile ]] && ((machine % ${#spans[@]} == i)); then
			host profile --at $((begin + from)) --for 8s --out "$out/$name" &
		fi
		from=$((from + seconds))
	done
	for i in "${jobs[@]}"; do wait "$i" || status=1; done
	tail -qn 2500 "$net"/logs/validator*.log | gzip >"$out/validators.log.gz"
	[[ ! -d $net/former ]] || check_shares || status=1
	df -h "$net"
	return "$status"
}

send() {
	local begin
	found
	begin=$(host began)
	# shellcheck disable=SC2086
	"$program" bench --dir "$net" --share "$((machine - ${#names[@]}))/$loaders" --start-at $((begin + settle)) --duration "${length}s" \
		--drain 10s --out "$out/machine.load" $load
}

# take_part NET OUT is one machine's part. Its validators run on until the next run, since an audit may still need them.
take_part() {
	net=$1 out=$2
	mapfile -t names < <(awk '{ sub(/#.*/, "") } NF { print $1 }' "$hosts")
	mkdir -p "$out" && rm -f "$out"/machine.* "$out"/*.pprof
	if ((machine < ${#names[@]})); then validate >"$out/machine.txt" 2>&1; else send 2>"$out/machine.txt"; fi
}

if [[ -n $hosts ]]; then
	[[ -n $machine && -n $dir && -n $results ]] || usage
	take_part "$dir/network" "$results"
	exit
fi

work=$(mktemp -d ${dir:+-p "$dir"}) parts=() status=0
hosts=$work/hosts results=${results:-$work/results}
trap 'for i in "${parts[@]}"; do kill -- "-$i"; done 2>/dev/null || true
	for net in "$work"/network-*; do host kill &>/dev/null || true; done; rm -rf "$work"' EXIT
first_port=$((10000 + RANDOM % 10 * 2000))
for ((i = 0; i < machines; i++)); do echo "127.0.0.1:$((first_port + 8 * i)) region-$((i % 4))"; done >"$hosts"
set -m # so that each part is a group of processes, which can be ended as one
for ((machine = 0; machine < machines + loaders; machine++)); do
	(
		((machine >= machines)) || export GOMAXPROCS=1
		take_part "$work/network-$machine" "$results/machine-$machine" >&2
	) &
	parts+=($!)
done
set +m
for i in "${parts[@]}"; do wait "$i" || status=1; done
parts=()
"$tool" bench table "$results"
exit "$status"
