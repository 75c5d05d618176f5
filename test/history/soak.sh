#!/usr/bin/env bash
# Runs `historycheck local` on the working tree for a range of seeds, and keeps the directories of those that fail.
# Even seeds use five coordinators, multiples of 3 use two zones and TLS, and seeds that are 1 modulo 4 use three copies.
# Run it as root to include partitions and full disks.
#
# usage: test/history/soak.sh FIRST_SEED LAST_SEED [PROCESSES [historycheck flags]]
set -euo pipefail
cd "$(dirname "$0")/../.."
first_seed=${1:?FIRST_SEED} last_seed=${2:?LAST_SEED} process_count=${3:-1}
shift "$(($# < 3 ? $# : 3))"

output_directory=$(mktemp -d -t history.XXXXXX)
test/history/build.sh "$output_directory/shardstat"
go build -o "$output_directory/" ./test/history/historycheck
echo "reports are in $output_directory"

run_seed() {
  local seed=$1 directory=$output_directory/$1
  shift
  if "$output_directory/historycheck" local -binary "$output_directory/shardstat" -directory "$directory" \
    -seed "$seed" -coordinators "$((seed % 2 ? 3 : 5))" -zones "$((seed % 3 ? 0 : 2))" -tls="$((seed % 3 == 0))" \
    -replicas "$((seed % 4 == 1 ? 3 : 2))" -lifecycle-clients 1 "$@" >"$directory.txt" 2>&1; then
    rm -r "$directory"
    echo "seed $seed passed"
  else
    echo "seed $seed FAILED: $directory.txt"
    return 1
  fi
}
export output_directory
export -f run_seed
seq "$first_seed" "$last_seed" | xargs -P "$process_count" -I {} bash -c 'run_seed "$@"' run_seed {} "$@"
