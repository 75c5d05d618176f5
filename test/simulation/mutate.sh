#!/bin/bash
# Shows that the checks can fail. Each patch in mutations/ removes one safeguard from a copy of the
# source. The script prints which scenarios and how many random schedules then report which
# violation, and fails if a mutation goes unnoticed. It does not modify the working tree.
#
#   [SEED_COUNT=200] [PROCESSES=4] mutate.sh [PATCH...]
set -euo pipefail
simulation_directory=$(cd "$(dirname "$0")" && pwd)
repository=$(cd "$simulation_directory/../.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
seed_count=${SEED_COUNT:-200}
export binary=$work_directory/simulation

build_mutant() {
	local file replacements=()
	for file in $(sed -n 's|^+++ b/||p' "$1"); do
		mkdir -p "$work_directory/$(dirname "$file")"
		cp "$repository/$file" "$work_directory/$file"
		replacements+=("$repository/$file=$work_directory/$file")
	done
	patch --silent --directory "$work_directory" --strip 1 <"$1"
	"$simulation_directory/run.sh" build "$binary" "${replacements[@]}"
}

# run_test TEST SEED prints the first violation, if any. A panic ends a process, so each run has its own.
run_test() {
	ulimit -v 6000000
	"$binary" -deterministic -test.run "^$1\$" -test.timeout 1m -seed "$2" -count 1 2>&1 | awk -v test="$1" '
		match($0, /violation of [a-z-]+/) { print test ": " substr($0, RSTART + 13, RLENGTH - 13); exit }
		/Error:/ { print test ": assertion"; exit }
		/out of memory|cannot allocate memory/ { print test ": memory limit"; exit }
		/^(panic|fatal error)/ { print test ": panic"; exit }'
}
export -f run_test

[[ $# -gt 0 ]] || set -- "$simulation_directory"/mutations/*.patch
status=0
for mutation in "$@"; do
	echo "$(basename "$mutation" .patch), with $seed_count random schedules, and half as many on large tasks:"
	build_mutant "$mutation"
	{
		"$binary" -test.list '^TestScenario' | sed 's/$/ 1/'
		seq -f 'TestRandomSchedules %.0f' "$seed_count"
		seq -f 'TestRandomSchedulesOnLargeTasks %.0f' "$((seed_count / 2))"
	} | xargs -P "${PROCESSES:-4}" -L 1 bash -c 'run_test "$0" "$1"' | sort | uniq -c | grep . || {
		echo "      not detected"
		status=1
	}
done
exit $status
