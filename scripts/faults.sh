#!/usr/bin/env bash
# Measures the table of faults: one network and one load, through which the rows' faults come one after another.
#
#   faults.sh [flags] [healthy] [leader] [freeze] [die] [cut] [lie] [wipe] [blackout] [twice] [fivefold] [full] [repair]
#
# By default, it runs all rows but the last two.
#
#   --program PATH     the program under test, which may be an older one; PATH-liar is its liar (bin/tidewater)
#   --shape FLAGS      those of host found (4 committees of 30, 60 processors, 1,500,000 accounts)
#   --load FLAGS       those of bench (--rate 20000 --audit)
#   --capacity RATE    the most that this network carries; full, twice and fivefold offer that many times it (100000)
#   --results FOLDER   where to leave this machine's results, logs and profiles, for tidewater bench table
#   --dir FOLDER       where to keep the network, in a subfolder that each run replaces
#   --healthy SECONDS  the length of that row (60)
#   --repair SECONDS   the length of that row (330)
#   --rest SECONDS     from the end of a fault to the next one, in which stragglers catch up (30)
#   --settle SECONDS   from the network's first blocks to the load (15)
#   --loaders N        how many machines send load (1)
#   --lies LIST        what liars do (slow,censor,fence,attendance,withhold)
#   --liars N          how many operators lie (18)
#   --profile          each machine profiles one validator in one row
#
# One machine stands in for many, each in a network namespace of its own. That takes unshare and ip, and root or user namespaces.
#
#   --machines N       how many run validators, four each unless the shape has --per-host (30)
#   --cores LIST       pins those machines, such as 0-7. Each takes the next two cores, and they share if there are too few
#   --cores-each N     or so many (2)
#   --load-cores LIST  pins the machines that send load, which divide these cores among themselves
#
# On many machines, run it on all at once. They keep in step by the time of the network's first blocks, and by their clocks.
# The row cut then needs root. It always needs nft, and drops only packets to or from the validators' ports.
#
#   --hosts FILE       a line "name region" for each machine that runs validators
#   --machine I        which line is this machine's, from 0; those that send load come after the last
#   --seed TEXT        of the network's keys; each run needs another
#   --only found|run   one of the two steps, where founding takes so long that machines would not start together
set -euo pipefail
tool=bin/tidewater program=bin/tidewater load='--rate 20000 --audit' results='' dir='' healthy=60 repair=330 rest=30 settle=15 profile=''
shape='--committees 4 --committee-size 30 --processors 60 --accounts 1500000' capacity=100000 cores='' cores_each=2 load_cores=''
lies=slow,censor,fence,attendance,withhold liars=18 machines=30 hosts='' machine='' loaders=1 seed=1 only='' rows=() arguments=("$@")

usage() { sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2; }
while (($#)); do
	case $1 in
	--profile) profile=yes ;;
	--program | --shape | --load | --capacity | --results | --dir | --healthy | --repair | --rest | --settle | --loaders | --lies | --liars | \
		--machines | --cores | --cores-each | --load-cores | --hosts | --machine | --seed | --only)
		(($# > 1)) || usage
		flag=${1#--}
		declare "${flag//-/_}=$2" && shift
		;;
	healthy | leader | freeze | die | cut | lie | wipe | blackout | twice | fivefold | full | repair) rows+=("$1") ;;
	*) usage ;;
	esac
	shift
done
((${#rows[@]})) || rows=(healthy leader freeze die cut lie wipe blackout twice fivefold)

# A row has one or two spans of the load. The second undoes the fault of the first, and has its stragglers.
spans=(step:10) length=0 overloads=()
for row in "${rows[@]}"; do
	case $row in
	healthy) spans+=("healthy:$healthy") ;;
	leader) spans+=(leader:15 "leader-thaws:$rest") ;;
	freeze) spans+=(freeze:21 "thaw:$rest") ;;
	die) spans+=(die:21 "restart:$rest") ;;
	cut) spans+=(cut:30 "return:$rest") ;;
	lie) spans+=(lie:40 "truth:$rest") ;;
	wipe) spans+=("wipe:$((20 + rest))") ;;
	blackout) spans+=(blackout:5 "power:$((15 + rest))") ;;
	full | twice | fivefold) spans+=("$row:21" "relief:$rest") ;;
	repair) spans+=("repair:$repair") ;;
	esac
done
declare -A times=([full]=1 [twice]=2 [fivefold]=5)
for span in "${spans[@]}"; do
	factor=${times[${span%:*}]:-0} from=$length length=$((length + ${span#*:}))
	((factor == 0)) || overloads+=(--overload "${from}s..${length}s=$((factor * capacity))")
done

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
	cut) wait_until "$2" && cut_off && wait_until $(($2 + $3)) && heal ;;
	blackout) host kill --at "$2" ;;
	restart | power) start --at "$2" ;;
	lie) wait_until "$2" && touch "$net/lying" && wait_until $(($2 + $3)) && rm "$net/lying" ;;
	repair) keep_shares && touch "$net/lying" && strike wipe "$2" ;;
	esac
}

# cut_off parts the first machine's region from all else. Each side drops the other's packets as they arrive, so senders see no error.
cut_off() {
	local i side='' inside=() ports=() first
	[[ ${regions[machine]:-} != "${regions[0]}" ]] || side='!='
	for i in "${!names[@]}"; do
		[[ ${regions[i]} != "${regions[0]}" ]] || inside+=("${names[i]%:*}")
		[[ ${names[i]} == *:* ]] && first=${names[i]#*:} || first=7400
		ports+=("$first-$((first + 63))")
	done
	local IFS=,
	nft -f - <<-EOF
		table ip tidewater-cut {
			set ports { type inet_service; flags interval; auto-merge; elements = { ${ports[*]} }; }
			chain arriving {
				type filter hook input priority 0
				iif lo accept
				ip saddr $side { ${inside[*]} } tcp dport @ports drop
				ip saddr $side { ${inside[*]} } tcp sport @ports drop
			}
		}
	EOF
}

heal() { nft 'add table ip tidewater-cut; delete table ip tidewater-cut'; }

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
		cut) victims=$(host choose --region "${regions[0]}") || status=1 ;;
		lie) victims=$lying ;;
		leader-thaws | thaw | restart | return) ;;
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
	local begin from=0 span
	found
	begin=$(host began) && begin=$((begin + settle))
	for span in "${spans[@]}"; do
		[[ $span != cut:* ]] || { strike cut $((begin + from)) "${span#*:}" & }
		from=$((from + ${span#*:}))
	done
	# shellcheck disable=SC2086
	"$program" bench --dir "$net" --share "$((machine - ${#names[@]}))/$loaders" --start-at "$begin" --duration "${length}s" \
		--drain 30s --out "$out/machine.load" "${overloads[@]}" $load
}

# With a list of hosts, this is one machine's part. Its validators run on until the next run, since an audit may still need them.
if [[ -n $hosts ]]; then
	[[ -n $machine && -n $dir && -n $results ]] || usage
	net=$dir/network out=$results
	mapfile -t names < <(awk '{ sub(/#.*/, "") } NF { print $1 }' "$hosts")
	mapfile -t regions < <(awk '{ sub(/#.*/, "") } NF { print $2 }' "$hosts")
	mkdir -p "$out" && rm -f "$out"/machine.* "$out"/*.pprof
	[[ " ${rows[*]} " != *" cut "* ]] || { heal && trap heal EXIT; }
	if ((machine < ${#names[@]})); then validate >"$out/machine.txt" 2>&1; else send 2>"$out/machine.txt"; fi
	exit
fi

# The machines' router is a network namespace too, and the end of this script ends every process in its PID namespace.
if [[ -z ${TIDEWATER_FAULTS_WORK:-} ]]; then
	TIDEWATER_FAULTS_WORK=$(mktemp -d ${dir:+-p "$dir"}) as_root=()
	export TIDEWATER_FAULTS_WORK
	trap 'kill -KILL $! 2>/dev/null && wait $! 2>/dev/null; rm -rf "$TIDEWATER_FAULTS_WORK"' EXIT
	((EUID == 0)) || as_root=(--map-root-user)
	unshare "${as_root[@]}" --net --pid --kill-child --mount-proc "$0" "${arguments[@]}" &
	wait $!
	exit
fi

# subnet I is that of a machine, which is .2 in it, and of its router.
subnet() { echo "10.$(($1 / 256)).$(($1 % 256))"; }

# plug_in I makes a machine's namespace.
plug_in() {
	ip netns add "machine-$1"
	ip link add name "to-$1" mtu 60000 up type veth peer name eth0 mtu 60000 netns "machine-$1"
	ip address add "$(subnet "$1").1/24" dev "to-$1"
	ip -netns "machine-$1" -batch - <<-EOF
		link set lo up
		link set eth0 up
		address add $(subnet "$1").2/24 dev eth0
		route add default via $(subnet "$1").1
	EOF
}

# expand LIST prints each core of a list such as 0-3,8.
expand() { for range in ${1//,/ }; do seq "${range%-*}" "${range#*-}"; done; }

# pin LIST I N prints a command that runs another on the Ith group of N of those cores.
pin() {
	local all i own=''
	mapfile -t all < <(expand "$1")
	for ((i = $2 * $3; i < ($2 + 1) * $3; i++)); do own+=,${all[i % ${#all[@]}]}; done
	echo "taskset -c ${own#,}"
}

work=$TIDEWATER_FAULTS_WORK parts=() status=0
hosts=$work/hosts results=${results:-$work/results}
mount -t tmpfs namespaces /run && echo 1 >/proc/sys/net/ipv4/ip_forward
for ((i = 0; i < machines + loaders; i++)); do plug_in "$i"; done
for ((i = 0; i < machines; i++)); do echo "$(subnet "$i").2 region-$((i % 4))"; done >"$hosts"
for ((i = 0; i < machines + loaders; i++)); do
	if ((i < machines)); then
		[[ -z $cores ]] && on='env GOMAXPROCS=1' || on=$(pin "$cores" "$i" "$cores_each")
	else
		[[ -z $load_cores ]] && on='' || on=$(pin "$load_cores" $((i - machines)) $((($(expand "$load_cores" | wc -l) + loaders - 1) / loaders)))
	fi
	# shellcheck disable=SC2086
	nsenter --net="/run/netns/machine-$i" $on "$0" "${arguments[@]}" --hosts "$hosts" --machine "$i" --dir "$work/machine-$i" --results "$results/machine-$i" >&2 &
	parts+=($!)
done
for i in "${parts[@]}"; do wait "$i" || status=1; done
"$tool" bench table "$results"
exit "$status"
