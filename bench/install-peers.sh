#!/usr/bin/env bash
# Installs the engines that peers.sh compares with. Needs root on Debian 12, micromamba and npm.
# Usage: bench/install-peers.sh [TOOL_DIRECTORY]
set -euo pipefail

tool_directory=${1:-${PEER_TOOLS:-$HOME/.cache/shardstat-peers}}
mkdir -p "$tool_directory/chdb"

# Only the executable is used. The packaged service has a user without a password, so it must not start.
systemctl mask clickhouse-server.service 2>/dev/null || true
apt-get install -y --no-install-recommends clickhouse-server iproute2 jq
micromamba create -y -p "$tool_directory/duckdb" -c conda-forge duckdb-cli=1.5.1
micromamba create -y -p "$tool_directory/trino" -c conda-forge trino-server=434
npm install --prefix "$tool_directory/chdb" chdb@3.4.0
