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

unlimited=(--worker-bandwidth '' --coordinator-bandwidth '')

# name_dataset FLAG... chooses the directory of the following runs. Without KEEP_DATA it
# deletes the previous dataset, so that only one occupies the disk.
name_dataset() {
  dataset_name=$(printf '%s ' "$@" | tr -cs 'a-z0-9.' - | sed 's/^-*//; s/-*$//')
  [[ -n ${KEEP_DATA:-} ]] || rm -rf "$scratch/data"
  data_directory=${KEEP_DATA:-$scratch/data}/$workers-$records-$seed-$dataset_name
}

# open_dataset FLAG... loads a dataset for the following runs.
open_dataset() {
  name_dataset "$@"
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

# An open loop keeps sending while queries stall. The outage outlasts the time after which the catalog marks the zone down.
run_zone_outage() {
  records=${RECORDS:-20000}
  local cluster=(--zones 3 --worker-argument=--memory=64MiB) rate=${RATE:-4}
  open_dataset --workload cdn --batch-rows 10000 "${cluster[@]}"
  local flags=("${cluster[@]}" --ingest-rate $((workers / 5)) --warmups 40 --queries production --rate "$rate" --count $((rate * ${DURATION:-40})))
  run_bench healthy "${flags[@]}"
  run_result outage "${flags[@]}" --fault pause --fault-target zone
}

run_placement_risk() { go run ./bench/placement -seed "$seed" "${extra_flags[@]}" | tee "$results/placement-risk.md"; }

# open_days WORKLOAD WORKERS RECORDS FLAG... loads 20 days, and leaves the flags of the following runs in day_flags.
open_days() {
  workers=${WORKERS:-$2} records=${RECORDS:-$3}
  name_dataset --workload "$1" --days 20 "${@:4}"
  load_sealed --workload "$1" --days 20 --shards "$workers" --load-shard-concurrency 1 --worker-argument=--memory=1GiB "${@:4}"
  day_flags=(--worker-bandwidth 1Gbit --coordinator-bandwidth '' --worker-threads 1 --worker-argument=--memory=1GiB "${@:4}")
}

# The same disk is lost without queries, and under three loads. A wipe that outlasts its set is an error.
run_repair() {
  open_days cdn 4 10000000
  local flags=("${day_flags[@]}" --fault wipe --fault-target w1) duration=${DURATION:-30}
  run_bench idle "${flags[@]}" --queries idle --idle-duration "${duration}s"
  for rate in 1 10; do
    run_bench "rate-$rate" "${flags[@]}" --queries production --rate "$rate" --count $((rate * duration))
  done
  run_bench closed-loop "${flags[@]}" --queries production --concurrency 8 --count $((500 * duration))
}

# Needs root: a private mount namespace gives each worker a RAM disk that its data fills by two thirds.
run_long_zone_outage() {
  open_days cdn 6 3000000 --zones 3
  # shellcheck disable=SC2016 # The inner shell expands them.
  isolation=(unshare --mount bash -ec 'for worker in "$0"/w[0-9]*; do
      mount -t tmpfs -o "size=$(($(du -sk "$1/${worker##*/}" | cut -f1) * 3 / 2))k" tmpfs "$worker"
      cp -a "$1/${worker##*/}/." "$worker"
    done
    exec "${@:2}"' "$scratch/outage" "$data_directory")
  # The run's writes vanish with the RAM disks, so the coordinators must run on a copy too.
  cp -a "$data_directory" "$scratch/outage"
  data_directory=$scratch/outage
  run_bench outage "${day_flags[@]}" --coordinator-argument=--repair-delay=2s --fault kill --fault-target zone \
    --ingest-rate $((10 * workers)) --queries production --rate 2 --count $((2 * ${DURATION:-60}))
}

run_repairs() {
  run_repair
  run_long_zone_outage
}

run_rebalance() {
  local KEEP_DATA= # The run adds workers, and a local cluster cannot shrink again.
  open_days month 4 10000000
  local flags=("${day_flags[@]}" --pin-workers --concurrency 40 --warmups 100 --count "${COUNT:-1000}") sets=(--queries production,month-production)
  run_bench before "${flags[@]}" "${sets[@]}"
  flags+=(--workers $((workers * 3 / 2)))
  run_bench grown "${flags[@]}" "${sets[@]}"
  run_bench moving "${flags[@]}" --queries production --fault rebalance --count 70000
  run_bench after "${flags[@]}" "${sets[@]}"
}

# Repairs are delayed, so that each run starts from the same copies.
run_machine_faults() {
  workers=${WORKERS:-8} records=${RECORDS:-100000000}
  local cluster=(--worker-argument=--memory="${MEMORY:-3GiB}" --coordinator-argument=--repair-delay=1h)
  for replica_count in ${REPLICA_COUNTS:-2 3}; do
    name_dataset --workload month --replicas "$replica_count"
    load_sealed --workload month --replicas "$replica_count" "${cluster[@]}"
    local flags=("${unlimited[@]}" "${cluster[@]}" --worker-threads 1 --queries month,production --count "${COUNT:-1000}" --warmups 300)
    run_bench healthy "${flags[@]}"
    for fault in kill pause slow; do
      run_result "$fault" "${flags[@]}" --fault "$fault" --fault-target w2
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

# open_depth loads setup D: DAYS days of DAILY_RECORDS, on one shard unless SHARDS divides them.
# It leaves the flags of the queries in depth_flags.
open_depth() {
  local days=${DAYS:-5} shards=${SHARDS:-1} second_copy=()
  workers=$((shards > 1 ? shards : 2)) records=$((days * ${DAILY_RECORDS:-100000000} / shards))
  name_dataset --workload month --shards "$shards" --days "$days"
  if ((shards == 1)); then
    second_copy=(--second-copy-dir "$ram_directory/$(basename "$data_directory")")
  fi
  load_sealed --workload month --shards "$shards" --days "$days" --worker-argument=--memory=4GiB "${second_copy[@]}"
  depth_flags=("${unlimited[@]}" "${second_copy[@]}" --pin-workers --worker-argument=--threads=1 --worker-argument=--memory=4GiB)
}

# load_sealed FLAG... loads the named dataset on all cores, and leaves every day in its final layout.
load_sealed() {
  local flags=("${unlimited[@]}" --workers "$workers" --records "$records" --seed "$seed" --load-only --load-shard-concurrency 4 "$@")
  run_bench load "${flags[@]}"
  # A restart seals the extents that were still open.
  run_bench sealed "${flags[@]}"
}

# run_depth LABEL FLAG... runs on setup D. With SLOPE_DAYS it first runs with a month of that
# many days, and then extrapolates the two runs to 31.
run_depth() {
  open_depth
  local short_report
  if [[ -n ${SLOPE_DAYS:-} ]]; then
    run_result "$1-$SLOPE_DAYS-days" "${depth_flags[@]}" "${@:2}" --month-days "$SLOPE_DAYS"
    short_report=$report
  fi
  run_result "$1" "${depth_flags[@]}" "${@:2}"
  [[ -z ${SLOPE_DAYS:-} ]] || jq -srf bench/extrapolate.jq "$short_report" "$report"
}

# run_result is run_bench for a run whose timeouts are results. The script goes on, and fails at its end.
run_result() { run_bench "$@" || exit_status=1; }

# A mix evicts the files, and its workers keep their caches. A query that is repeated would find its pages there, so it also restarts them.
mix_flags=(--evict --count "${COUNT:-300}" --warmups 3)
repeated_flags=(--cold --count "${REPEATS:-3}" --warmups 0)

run_month_sizes() {
  workers=2 records=${DAILY_RECORDS:-100000000}
  for workload in cdn month wide; do
    name_dataset --workload "$workload" --days 1
    load_sealed --workload "$workload" --shards 1 --days 1 --worker-argument=--memory="${MEMORY:-1GiB}"
  done
}

# open_width loads setup W: 35 thin days on every worker.
open_width() {
  records=$((35 * ${DAILY_RECORDS:-1000}))
  name_dataset --workload month
  load_sealed --workload month --load-by-shard --load-shard-concurrency 1
}

run_month_width() {
  open_width
  run_result mix "${unlimited[@]}" --queries month --count "${COUNT:-300}" --warmups 10
}

# open_dashboards gives the dashboards a token of their own, and leaves the flags of the queries in dashboard_flags.
# With RECEIPTS=no, that token leaves no receipts.
open_dashboards() {
  local token_command=("$scratch/shardstat" token create --tokens-file "$scratch/tokens") receipt_flags=()
  [[ ${RECEIPTS:-yes} == yes ]] || receipt_flags=(--no-receipts)
  dashboard_flags=("${unlimited[@]}" --coordinator-argument=--tokens-file="$scratch/tokens" --timeout 30s --warmups 60
    --token "$("${token_command[@]}" --role admin --description analysts)"
    --rate-token "$("${token_command[@]}" --role read --description dashboards "${receipt_flags[@]}")"
    --ingest-rate "$workers" --ingest-batch-rows $((1 + records / 35 / 86400)) "$@")
}

# run_rates RATES FLAG... runs the dashboards for DURATION seconds at each rate.
run_rates() {
  for rate in $1; do
    run_result "rate-$rate" "${dashboard_flags[@]}" --queries dashboard --rate "$rate" --count $((rate * ${DURATION:-20})) "${@:2}"
  done
}

# run_dashboards RATES runs three analysts alone, and then beside each rate.
run_dashboards() {
  workers=8 records=${RECORDS:-25000000}
  name_dataset --workload month
  load_sealed --workload month --worker-argument=--memory=512MiB
  open_dashboards --pin-workers --worker-argument=--threads=1 --worker-argument=--memory=512MiB --analysts 3
  run_result analysts "${dashboard_flags[@]}" --queries idle --idle-duration "${DURATION:-20}s"
  run_rates "${RATES:-$1}"
}

run_wide_dashboards() {
  open_width
  open_dashboards
  run_result background "${dashboard_flags[@]}" --queries idle
  run_rates "${RATES:-20 100 2000}"
}

# The broker is simulated within the benchmark's process. Each operation is 3,500 messages.
run_kafka() {
  go test ./test -run '^$' -bench Kafka -benchtime "${COUNT:-600}x" -count "${REPEATS:-3}" -timeout 0 "${extra_flags[@]}" | tee "$results/kafka.txt"
}

# All nodes run within the benchmark's process, on a simulated network.
run_distant_zones() {
  go test ./test/zones -run '^$' -bench . -benchtime 1x -count "${REPEATS:-3}" -timeout 0 "${extra_flags[@]}" | tee "$results/distant-zones.txt"
}

# One worker's store runs within the benchmark's process. The second copy gets the warm-ups' share of the mix, that of duplicate tasks, and all of it.
run_second_copy() {
  workers=2 records=${RECORDS:-100000000}
  SHARDSTAT_DAY_FILE_RECORDS=0 open_dataset --workload cdn "${unlimited[@]}"
  for share in 0.03 0.2 1; do
    go test ./internal/query/topk -run '^$' -bench SecondCopy -benchtime 1x -timeout 1h -extent-directory "$(realpath "$data_directory")/w0/extents" \
      -dataset-seed "$seed" -query-seed "$seed" -warmup-queries 700 -second-share "$share" | tee "$results/second-copy-$share.txt"
  done
}

run_lookups() {
  for records in ${RECORDS:-300000 10000000}; do
    go test ./test/postgres -run '^$' -bench '^BenchmarkLookups$' -benchtime "${REPEATS:-9}x" -timeout 1h \
      -seed "$seed" -records "$records" -networks 500000 | tee "$results/lookups-$records.txt"
  done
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
  M1 | month) command=(run_depth mix --queries month "${mix_flags[@]}") ;;
  M2 | month-production) command=(run_depth production --queries month-production "${mix_flags[@]}") ;;
  month-classes) command=(run_depth classes --queries month-classes "${repeated_flags[@]}") ;;
  M3 | bill) command=(run_depth bill --queries bill "${repeated_flags[@]}") ;;
  M4 | month-customers) command=(run_depth customers --queries month-customers "${repeated_flags[@]}") ;;
  M5 | month-unprunable) command=(run_depth unprunable --queries month-unprunable "${repeated_flags[@]}") ;;
  M6 | tuned-peers) command=(run_peers tuned-day tuned-month) ;;
  M7 | month-sizes) command=(run_month_sizes) ;;
  M8 | month-width) command=(run_month_width) ;;
  F1 | zone-outage) command=(run_zone_outage) ;;
  F3 | placement-risk) command=(run_placement_risk) ;;
  F4 | repair) command=(run_repairs) ;;
  long-zone-outage) command=(run_long_zone_outage) ;;
  F5 | rebalance) command=(run_rebalance) ;;
  F2 | machine-faults) command=(run_machine_faults) ;;
  F6 | distant-zones) command=(run_distant_zones) ;;
  R1 | second-copy) command=(run_second_copy) ;;
  Q2 | dashboards) command=(run_dashboards 1000) ;;
  Q3 | wide-dashboards) command=(run_wide_dashboards) ;;
  Q4 | overload) command=(run_dashboards "250 500 1000 3000") ;;
  L1 | lookups) command=(run_lookups) ;;
  S1 | kafka) command=(run_kafka) ;;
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
target=$1 extra_flags=("${@:2}") isolation=() exit_status=0

cd "$(dirname "$0")/.."
scratch=$(mktemp -d -t shardstat-targets.XXXXXX)
ram_directory=${RAM_DIRECTORY:-/dev/shm}/shardstat-second-copies
[[ -n ${KEEP_DATA:-} ]] || ram_directory+=-${scratch##*.}
trap 'rm -rf "$scratch"; [[ -n ${KEEP_DATA:-} ]] || rm -rf "$ram_directory"' EXIT
mkdir -p "$results"
go build -o "$scratch/" ./cmd/shardstat
echo "$target at $(git describe --always --dirty 2>/dev/null), SEED=$seed"
"${command[@]}"
exit "$exit_status"
