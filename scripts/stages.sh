# Runs the stages of a check side by side. It is meant to be sourced.

# With fewer cores, stages would starve each other, so they run in turn.
side_by_side=$(($(nproc) >= 16))
stages=()

# stage NAME COMMAND...: begins a stage. Its output is printed in one piece when it ends.
stage() {
	local name=$1
	shift
	(
		began=$SECONDS verdict=passed
		output=$("$@" 2>&1) || verdict=FAILED
		printf '%s\n== %s: %s in %d s\n' "$output" "$name" "$verdict" $((SECONDS - began))
		[ $verdict = passed ]
	) &
	stages+=($!)
	((side_by_side)) || wait $! || true # await_stages reports it
}

# await_stages: waits for all stages that have begun, and fails if any did.
await_stages() {
	local failed=0 stage
	for stage in "${stages[@]}"; do wait "$stage" || failed=1; done
	stages=()
	return $failed
}

# on_cores FROM TO COMMAND...: runs a command on a part of the cores, given in percent.
on_cores() {
	local from=$1 to=$2 cores
	shift 2
	((side_by_side)) || { "$@"; return; }
	mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done)
	from=$((${#cores[@]} * from / 100)) to=$((${#cores[@]} * to / 100))
	taskset -c "$(IFS=, && echo "${cores[*]:from:to-from}")" "$@"
}
