#!/bin/bash
# Runs the simulation on a deterministic Go runtime, so that a seed reproduces its trace.
#
#   run.sh [test flags]                       one process, for example: run.sh -test.run Random -seed 7 -count 1 -trace 1
#   run.sh check COUNT PROCESSES              the scenarios, and seeds 1 to COUNT of each random test, in parallel
#   run.sh soak FIRST_SEED COUNT PROCESSES    random schedules in parallel
#   run.sh build BINARY [SOURCE=COPY...]      builds the test binary, with copies in place of source files
#
# The standard runtime draws the order of select cases, of simultaneous timers, of map
# iteration and of context cancellation from an unseeded generator, and preempts by real time.
# An overlay (see `go help build`) replaces those few lines, for this binary only.
set -euo pipefail
cd "$(dirname "$0")"
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
go_source=$(go env GOROOT)/src
replacements=()

# edit_file FILE SED_EXPRESSION... adds an edited copy of a source file to the overlay.
edit_file() {
	local original=$1 copy=$work_directory/${1//\//_} expression
	cp "$original" "$copy"
	for expression in "${@:2}"; do
		sed -e "$expression" "$copy" >"$copy.new"
		if cmp -s "$copy" "$copy.new"; then
			echo "$1 no longer matches the edit: $expression" >&2
			exit 1
		fi
		mv -f "$copy.new" "$copy"
	done
	replacements+=("\"$original\": \"$copy\"")
}

build_binary() {
	edit_file "$go_source/runtime/synctest.go" 's|^type synctestBubble struct {|\
// bubbleRand repeats the same sequence in every bubble.\
func bubbleRand() uint32 {\
	bubble := getg().bubble\
	if bubble == nil {\
		return cheaprand()\
	}\
	bubble.randState = bubble.randState*6364136223846793005 + 1442695040888963407\
	return uint32(bubble.randState >> 32)\
}\
\
&\
	randState uint64|'
	# Large initial stacks save a fifth of the time, which goes to growing the stacks of short goroutines.
	edit_file "$go_source/runtime/stack.go" 's|startingStackSize = uint32(round2(int32(avg)))|startingStackSize = 16 << 10|'
	edit_file "$go_source/runtime/select.go" 's|cheaprandn(uint32(norder + 1))|bubbleRand() % uint32(norder+1)|'
	edit_file "$go_source/runtime/time.go" 's|t.rand = cheaprand()|t.rand = bubbleRand()|'
	edit_file "$go_source/runtime/proc.go" 's|^const forcePreemptNS = .*|const forcePreemptNS = 1 << 60|' 's|pp.schedtick%61 == 0 \&\& ||;T;s|!sched.runq.empty()|false|'
	edit_file "$go_source/internal/runtime/maps/table.go" 's|Offset = rand()|Offset = 0|'
	edit_file "$go_source/context/context.go" \
		's|map\[canceler\]struct{}|map[canceler]int|' \
		's|^	children map.*|&\n\tchildCount int|' \
		's|p.children\[child\] = struct{}{}|p.childCount++; p.children[child] = p.childCount|' \
		's|for child := range c.children {|for _, child := range sortChildren(c.children) {|' \
		'$a\
func sortChildren(children map[canceler]int) (sorted []canceler) {\
	for child, order := range children {\
		sorted = append(sorted, child)\
		for i := len(sorted) - 1; i > 0 && children[sorted[i-1]] > order; i-- {\
			sorted[i-1], sorted[i] = sorted[i], sorted[i-1]\
		}\
	}\
	return sorted\
}'
	for replacement in "${@:2}"; do
		replacements+=("\"${replacement%%=*}\": \"${replacement#*=}\"")
	done
	(IFS=,; echo "{\"Replace\": {${replacements[*]}}}") >"$work_directory/overlay.json"
	go test -c -vet=off -overlay "$work_directory/overlay.json" -o "$1" .
}

# run_chunk FIRST_SEED COUNT prints the totals. After a failure it prints the violations, or the seed and the panic.
run_chunk() {
	local log=$work_directory/$1.log status=0
	ulimit -v 6000000
	nice "$work_directory/simulation" -deterministic -test.run '^TestRandomSchedules$' -test.v -test.timeout 10m -seed "$1" -count "$2" >"$log" 2>&1 || status=1
	awk '/^=== RUN/ { seed = $3 } /violation of|Error:|^panic|^fatal/ && !seen[seed]++ { print seed, $0 } /totals/' "$log"
	rm "$log"
	return $status
}

# run_test TEST FIRST_SEED COUNT prints one line, or the test's whole output after a failure.
run_test() {
	local output
	ulimit -v 6000000
	if output=$("$work_directory/simulation" -deterministic -test.run "^$1\$" -seed "$2" -count "$3" 2>&1); then
		echo "ok   $1 -seed $2 -count $3"
	else
		printf '%s\nFAIL %s -seed %s -count %s\n' "$output" "$@"
		return 1
	fi
}

# list_chunks FIRST_SEED COUNT CHUNK_SIZE prints the first seed and the number of seeds of each chunk.
list_chunks() {
	local offset
	for ((offset = 0; offset < $2; offset += $3)); do
		echo $(($1 + offset)) $(($2 - offset < $3 ? $2 - offset : $3))
	done
}

case ${1:-} in
build)
	build_binary "${@:2}"
	;;
check)
	build_binary "$work_directory/simulation"
	export -f run_test
	export work_directory
	random_tests=$("$work_directory/simulation" -test.list 'Random|Reproduces')
	scenarios=$("$work_directory/simulation" -test.list Scenario)
	{
		for test in $random_tests; do
			list_chunks 1 "$2" 5 | sed "s/^/$test /"
		done
		printf '%s 1 1\n' $scenarios
	} | xargs -P "$3" -L 1 bash -c 'run_test "$0" "$1" "$2"'
	;;
soak)
	build_binary "$work_directory/simulation"
	export -f run_chunk
	export work_directory
	list_chunks "$2" "$3" 250 | xargs -P "$4" -L 1 bash -c 'run_chunk "$0" "$1"' | awk '
		/totals/ { gsub(/[{}]/, ""); for (i = 1; i <= NF; i++) if (split($i, field, ":") == 2 && field[2] ~ /^[0-9]+$/ && field[1] !~ /\.go$/) sum[field[1]] += field[2]; next }
		{ print; fflush() }
		END { for (name in sum) print name, sum[name] }'
	;;
*)
	build_binary "$work_directory/simulation"
	ulimit -v 6000000
	"$work_directory/simulation" -deterministic "$@"
	;;
esac
