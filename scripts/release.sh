#!/usr/bin/env bash
# Builds the release archives of the commit HEAD, and their checksums.
#
#   scripts/release.sh [OUTPUT_DIRECTORY]    (default: dist)
#
# The version is VERSION if that is set, otherwise the output of git describe for the tags v*.
# Uncommitted changes are left out, so one commit, version and Go release give identical archives.
set -euo pipefail
umask 022

repository=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
output_directory=$(realpath --canonicalize-missing "${1:-$repository/dist}")
version=${VERSION:-$(git -C "$repository" describe --tags --match 'v*' --always)}
commit_time=$(git -C "$repository" log -1 --format=%ct)
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT

mkdir -p "$output_directory" "$work_directory/source"
git -C "$repository" archive HEAD | tar --extract --no-same-permissions --directory "$work_directory/source"
cd "$work_directory/source"

archives=()
for architecture in amd64 arm64; do
  name=shardstat-$version-linux-$architecture
  CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -trimpath -buildvcs=false \
    -ldflags "-s -w -X main.releaseVersion=$version" -o "$work_directory/$name/" ./cmd/shardstat
  cp -R README.md CHANGELOG.md KNOWN_ISSUES.md docs deploy journal "$work_directory/$name/"
  tar --create --directory "$work_directory" --sort=name --mtime="@$commit_time" --owner=0 --group=0 --numeric-owner "$name" |
    gzip --no-name >"$output_directory/$name.tar.gz"
  archives+=("$name.tar.gz")
done

cd "$output_directory"
sha256sum "${archives[@]}" | tee SHA256SUMS
