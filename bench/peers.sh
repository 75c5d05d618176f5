#!/usr/bin/env bash
# Compares shardstat with other engines, and prints a Markdown table. Needs root on Linux.
# Usage: bench/peers.sh COMPARISON [FLAG...]; the flags override those below (see peers/main.go).
# PEER_TOOLS names the directory that install-peers.sh filled; TMPDIR receives the data, and RAM_DIRECTORY that of the peers of tuned-month.
set -euo pipefail

single_worker=(-shards 1 -records 100000000 -threads 4 -worker-mbit 0 -coordinator-mbit 0 -engines shardstat,duckdb,chdb
  -queries mode,median,mode:customer,median:customer,mode:window,median:window,mode:customer:window,median:customer:window)
cluster=(-shards 64 -threads "$(nproc)" -engines shardstat,clickhouse,trino,duckdb,chdb)

case ${1:-} in
  worker-integer) flags=("${single_worker[@]}") ;;
  worker-url) flags=("${single_worker[@]}" -key-type url) ;;
  # The best case of the peers: their tables are sorted by the column that the queries filter on.
  worker-sorted) flags=("${single_worker[@]}" -sort-key customer,ts -queries mode:customer,median:customer,mode:customer:window,median:customer:window) ;;
  wide) flags=("${single_worker[@]}" -workload wide -queries wide -worker-memory 8GiB -repeats 3) ;;
  wide-sorted) flags=("${single_worker[@]}" -workload wide -queries wide -worker-memory 8GiB -repeats 3 -sort-key customer,url,ts) ;;
  history) flags=("${single_worker[@]}" -workload cdn -days 30 -queries history -cold -threads 1 -worker-memory 512MiB -repeats 3) ;;
  tuned-day) flags=("${single_worker[@]}" -workload cdn -queries production -tuned-mix 200 -threads 1 -worker-memory 4GiB -repeats 3) ;;
  tuned-month) flags=("${single_worker[@]}" -workload month -days 3 -records 300000000 -queries month -tuned-mix 200 -threads 1
    -worker-memory 4GiB -evict -repeats 1) ;;
  cluster-zipf) flags=("${cluster[@]}") ;;
  cluster-url) flags=("${cluster[@]}" -key-type url -queries mode) ;;
  cluster-uniform) flags=("${cluster[@]}" -workload uniform -queries mode) ;;
  # The full shuffle is bound by the links, so equal times mean equal limits.
  bandwidth-limit) flags=(-shards 8 -threads "$(nproc)" -engines shardstat,shardstat-built-in -workload uniform -queries mode -method shuffle) ;;
  *)
    echo "usage: $0 worker-integer|worker-url|worker-sorted|wide|wide-sorted|history|tuned-day|tuned-month|cluster-zipf|cluster-url|cluster-uniform|bandwidth-limit [FLAG...]" >&2
    exit 2
    ;;
esac

cd "$(dirname "$0")/.."
directory=$(mktemp -d -t shardstat-peers.XXXXXX)
peer_directory=
trap 'rm -rf "$directory" "$peer_directory"' EXIT
if [[ $1 == tuned-month ]]; then
  peer_directory=$(mktemp -d -p "${RAM_DIRECTORY:-/dev/shm}" shardstat-peers.XXXXXX)
fi
shift
go build -o "$directory/" ./cmd/shardstat ./bench/peers

# In these namespaces no engine is reachable from outside, and all of them end with the comparison.
unshare --net --mount-proc --pid --fork --kill-child sh -ec '
  mkdir -p /run/netns
  mount -t tmpfs tmpfs /run/netns
  ip link set lo up
  echo 1 >/proc/sys/net/ipv4/ip_forward
  "$@"' sh \
  "$directory/peers" -directory "$directory" -peer-directory "$peer_directory" -shardstat "$directory/shardstat" \
  -tools "${PEER_TOOLS:-$HOME/.cache/shardstat-peers}" "${flags[@]}" "$@" || {
  tail -n 5 "$directory"/host[14]/output.log >&2 || true
  exit 1
}
