# shellcheck shell=bash
# Shares this process's cores among the stages that .ci/run lists, and reports on them.

scratch=$(mktemp -d)
failure='^ *(--- FAIL|FAIL[[:space:]]|✖|panic:|check:|line [0-9]+ \(|\w+ +(BROKEN|MISSED))'
waiting=() passed=() failed=() free=()
declare -A process_of=() cores_of=() warned=() # by running stage

finish() {
	local group
	for group in "${process_of[@]}"; do kill -- "-$group" 2>/dev/null || true; done
	rm -rf "$scratch"
}
trap finish EXIT
trap 'exit 130' INT TERM

# choose NAME... fills the list of waiting stages: with all, if none is named.
choose() {
	local name IFS='|'
	for name; do
		if ! grep -qE "^${name}[ _]" < <(printf '%s\n' "${stages[@]}"); then
			echo "There is no stage $name. The first lines of .ci/run name them." >&2
			exit 2
		fi
	done
	mapfile -t waiting < <(printf '%s\n' "${stages[@]}" | grep -E "^(${*:-.*})[ _]")
}

# own_cores spells out Linux's list of the cores that this process may use, such as 0-3,8.
own_cores() {
	local span
	for span in $(taskset -pc "$BASHPID" | sed 's/.* //; s/,/ /g'); do
		seq "${span%-*}" "${span#*-}"
	done
}

# start NAME CORES COMMAND... starts a stage in a process group of its own.
start() {
	local name=$1 cores=$2
	echo "== $name starts at $SECONDS s, on cores $cores"
	: >"$scratch/$name.log"
	set -m
	(
		taskset -pc "$cores" "$BASHPID" >/dev/null
		export E2E_STAGE=$name # see Admit in test/e2e
		TIMEFORMAT="%0R s, and kept %P%% of a core busy"
		set +e # so that a failure is timed too
		time {
			(
				set -e
				"${@:3}"
			) >"$scratch/$name.log" 2>&1
		}
	) </dev/null 2>"$scratch/$name.time" &
	process_of[$name]=$!
	set +m
}

# start_what_fits goes through the waiting stages in order. The last of all takes every free core.
start_what_fits() {
	local i name width command cores
	for i in "${!waiting[@]}"; do
		read -r name width command <<<"${waiting[i]}"
		width=$((width < ${#all_cores[@]} ? width : ${#all_cores[@]}))
		((width <= ${#free[@]})) || continue
		((${#waiting[@]} > 1)) || width=${#free[@]}
		cores_of[$name]=${free[*]:0:width}
		free=("${free[@]:width}")
		unset "waiting[i]"
		cores=${cores_of[$name]}
		[[ -z ${CONTEND:-} ]] || cores=${all_cores[*]}
		# shellcheck disable=SC2086 # The function and its arguments are separate words.
		start "$name" "${cores// /,}" $command
	done
}

# look_at NAME tells of a running stage's first failure. If the stage has ended, it shows its output and frees its cores.
look_at() {
	local name=$1 line verdict=passed
	if kill -0 "${process_of[$name]}" 2>/dev/null; then
		if [[ -z ${warned[$name]:-} ]] && line=$(grep -aE -m1 "$failure" "$scratch/$name.log"); then
			echo "== $name is failing: $line"
			warned[$name]=yes
		fi
		return 0
	fi
	if wait "${process_of[$name]}"; then passed+=("$name"); else failed+=("$name") verdict=FAILED; fi
	echo "== Output of $name"
	cat "$scratch/$name.log"
	echo "== $name $verdict at $SECONDS s. It took $(<"$scratch/$name.time")" | tee -a "$scratch/times"
	# shellcheck disable=SC2086 # Each core is a word.
	mapfile -t free < <(printf '%s\n' "${free[@]}" ${cores_of[$name]} | sort -n)
	unset "process_of[$name]"
}

run_chosen() {
	local name all_cores
	mapfile -t all_cores < <(own_cores)
	free=("${all_cores[@]}")
	[[ -z ${CONTEND:-} ]] || free+=("${all_cores[@]}")
	while ((${#waiting[@]} + ${#process_of[@]})); do
		start_what_fits
		sleep 1
		for name in "${!process_of[@]}"; do look_at "$name"; done
	done
}

# summarize fails if a stage has.
summarize() {
	local name
	cat "$scratch/times"
	for name in "${failed[@]}"; do
		echo "== Failed: $name"
		grep -aE -m40 "$failure" "$scratch/$name.log" || tail -n 10 "$scratch/$name.log"
	done
	echo "== All took $SECONDS s"
	echo "stages: ${#passed[@]} passed, ${#failed[@]} failed"
	((${#failed[@]} == 0))
}
