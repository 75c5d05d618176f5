#!/usr/bin/env bash
# Reproduces one performance target of docs/performance.md. See docs/benchmarks.md.
# Usage: bench/targets.sh TARGET [FLAG...]; the flags are passed to every `shardstat bench`.
set -euo pipefail

workers=${WORKERS:-1000}
records=${RECORDS:-1000000}
seed=${SEED:-$RANDOM}
results=${RESULTS:-bench/results}
# One batch per worker and second. The warm-ups connect each coordinator with each driver.
ingest=(--ingest-rate "$workers" --warmups 40)

# open_dataset FLAG... loads a dataset for the following runs. Without KEEP_DATA it first
# deletes the previous one, so that only one occupies the disk.
open_dataset() {
  dataset_name=$(printf '%s ' "$@" | tr -cs 'a-z0-9.' - | sed 's/^-*//; s/-*$//')
  [[ -n ${KEEP_DATA:-} ]] || rm -rf "$scratch/data"
  data_directory=${KEEP_DATA:-$scratch/data}/$workers-$records-$seed-$dataset_name
  # Skew and history depend on the order of arrival. The other datasets load with less memory by shard.
  local order=(--load-by-shard)
  [[ $* != *hot-shard* && $* != *hash* && $* != *history* ]] || order=()
  run_bench load --workload zipf --workers "$workers" --records "$records" --seed "$seed" --load-only "${order[@]}" "$@"
}

# run_bench LABEL FLAG... runs on the open dataset, and keeps the JSON report.
run_bench() {
  report=$results/${command[0]#run_}-$dataset_name-$1.json
  printf '\n== %s, %s: %s\n' "$target" "$dataset_name" "$1"
  shift
  "${isolation[@]}" "$scratch/shardstat" bench --data-dir "$data_directory" --query-seed "$seed" --json "$report" "$@" "${extra_flags[@]}"
}

run_analyst() {
  open_dataset --workload analyst
  run_bench mix "${ingest[@]}" --queries analyst --count 1000
  run_bench top-1000 "${ingest[@]}" --queries top-1000:mix --count 100 --warmups 10
  run_bench burst "${ingest[@]}" --queries analyst --count 200 --concurrency 40 --burst
  run_bench empty --queries empty
}

run_faults() {
  open_dataset --workload analyst
  run_bench healthy "${ingest[@]}" --queries analyst --count 300
  for role in driver aggregator leaf; do
    for fault in kill pause slow; do
      run_bench "$fault-$role" "${ingest[@]}" --queries analyst --count 300 --fault "$fault" --fault-target "$role"
    done
  done
}

run_mode() {
  open_dataset --workload zipf
  run_bench planner --queries empty,mode --count 300
  run_bench tput --queries mode --method tput --count 10
  run_bench shuffle --queries mode --method shuffle --count 3 --warmups 1
}

run_regional() {
  open_dataset --workload regional
  run_bench planner --queries top-100 --count 30
  run_bench tput --queries top-100 --method tput --count 5
}

run_exponents() {
  local queries=(--queries mode,top-100 --count 3 --warmups 1)
  for routing in ${ROUTINGS:-shared regional hash}; do
    for exponent in ${EXPONENTS:-0.2 0.4 0.6 0.8 1.0 1.2 1.5}; do
      open_dataset --routing "$routing" --exponent "$exponent"
      run_bench planner "${queries[@]}"
    done
  done
  for flags in "--keys 100000000 --exponent 0.4" "--keys 100000000" "--records 10000" "--records 1000"; do
    # shellcheck disable=SC2086 # flags holds several words
    open_dataset $flags
    run_bench planner "${queries[@]}"
  done
}

run_median() {
  for values in lognormal distinct disjoint bimodal; do
    open_dataset --values "$values"
    run_bench planner --queries median,median:mix --count 300
    run_bench bisection --queries median --method bisection --count 3 --warmups 1
  done
}

run_uniform() {
  open_dataset --workload uniform
  run_bench planner --queries mode,top-100 --count 3 --warmups 1
  run_bench shuffle --queries mode --method shuffle --count 3 --warmups 1
  run_bench repeat --queries mode --count 1 --warmups 0 --append-percent 1
}

run_skew() {
  for workload in zipf hot-shard hot-key; do
    open_dataset --workload "$workload"
    run_bench planner --worker-threads 1 --queries mode,median,mode:customer,median:customer,mode:window,median:window,analyst
  done
}

run_coordinator_link() {
  open_dataset --workload uniform
  run_bench idle --queries idle
  run_bench ingest --queries idle --ingest-rate 1000
  run_bench queries --queries mode,median,sum --count 3 --warmups 1
}

run_ingest() {
  open_dataset --csv --load-throttled --batch-rows 10000 --load-concurrency 128 --records $((records / 10))
  local paced=(--csv --queries idle --ingest-rate 1000)
  run_bench healthy "${paced[@]}"
  for node in w1 leader; do
    for fault in kill pause; do
      run_bench "$fault-$node" "${paced[@]}" --fault "$fault" --fault-target "$node"
    done
  done
}

run_footprint() {
  for key_type in integer url; do
    open_dataset --key-type "$key_type"
    run_bench reopened --load-only
  done
}

# The datasets have the same number of records per day. The last has ten times as many batches
# in the same extents, which should change neither the coordinators' memory nor the start time.
run_history() {
  local daily_records=$((records / 60))
  open_dataset --workload history --days 1 --records "$daily_records"
  run_bench queries --queries mode:1d,median:1d,mode:1d:customer
  open_dataset --workload history --records $((60 * daily_records))
  run_bench queries --queries mode:1d,median:1d,mode:1d:customer,mode:30d,median:30d,mode:30d:customer
  open_dataset --workload history --records $((60 * daily_records)) --batch-rows $((daily_records / 10))
  run_bench reopened --load-only
}

run_worker_scaling() {
  for worker_count in ${WORKER_COUNTS:-10 30 100 300 1000}; do
    open_dataset --workers "$worker_count"
    run_bench planner --queries empty,mode,top-100,median
  done
}

run_record_scaling() {
  for record_count in ${RECORD_COUNTS:-1000000 10000000 100000000}; do
    open_dataset --workers 2 --shards 1 --records "$record_count"
    run_bench planner --worker-threads 4 --queries mode,median,mode:customer,median:customer,mode:window,median:window
  done
}

# Needs root: a private network namespace makes the loopback counters the cluster's own.
run_network_bytes() {
  open_dataset --workload regional
  isolation=(unshare --net sh -c 'ip link set lo up && exec "$@"' sh)
  run_bench kernel --queries idle,empty,mode,top-100,median --count 50
  jq -r '(.sets[0] | .loopback_payload_bytes / .seconds) as $background | .sets[1:][]
    | (.network_bytes.mean * .query_count) as $reported | (.loopback_payload_bytes - $background * .seconds) as $kernel
    | "\(.name): ratio \($reported / $kernel * 1000 | round / 1000); per query, \($reported / .query_count | round) bytes reported"
      + " and \($kernel / .query_count | round) counted by the kernel, less background and including the HTTP exchange"' "$report"
}

run_peers() {
  for comparison in "$@"; do
    bench/peers.sh "$comparison" -seed "$seed" "${extra_flags[@]}" | tee "$results/peers-$comparison.md"
  done
}

case ${1:-} in
  T1 | analyst) command=(run_analyst) ;;
  T2 | faults) command=(run_faults) ;;
  T3 | mode) command=(run_mode) ;;
  T4 | regional) command=(run_regional) ;;
  T5 | exponents) command=(run_exponents) ;;
  T6 | median) command=(run_median) ;;
  T7 | uniform) command=(run_uniform) ;;
  T8 | skew) command=(run_skew) ;;
  T9 | coordinator-link) command=(run_coordinator_link) ;;
  T10 | worker-peers) command=(run_peers worker-integer worker-url worker-sorted) ;;
  T11 | cluster-peers) command=(run_peers cluster-zipf cluster-url cluster-uniform) ;;
  T12 | ingest) command=(run_ingest) ;;
  T13 | footprint) command=(run_footprint) ;;
  T14 | history) command=(run_history) ;;
  worker-scaling) command=(run_worker_scaling) ;;
  record-scaling) command=(run_record_scaling) ;;
  network-bytes) command=(run_network_bytes) ;;
  bandwidth-limit) command=(run_peers bandwidth-limit) ;;
  *)
    echo "usage: $0 TARGET [FLAG...], where TARGET is one of:" >&2
    sed -n 's/^  \(.*\)) command=.*/  \1/p' "$0" >&2
    exit 2
    ;;
esac
target=$1 extra_flags=("${@:2}") isolation=()

cd "$(dirname "$0")/.."
scratch=$(mktemp -d -t shardstat-targets.XXXXXX)
trap 'rm -rf "$scratch"' EXIT
mkdir -p "$results"
go build -o "$scratch/" ./cmd/shardstat
echo "$target at $(git describe --always --dirty), SEED=$seed"
"${command[@]}"
