#!/usr/bin/env bash
# Builds shardstat with the package injector, which damages files as they are read and steps the clock.
# Only the standard library is edited, through an overlay; the working tree is not modified.
#
# usage: test/history/build.sh OUTPUT_PATH
set -euo pipefail
output_path=$(realpath "${1:?OUTPUT_PATH}")
cd "$(dirname "$0")/../.."
overlay_directory=$(mktemp -d)
trap 'rm -r "$overlay_directory"' EXIT
go_source=$(go env GOROOT)/src

sed -e 's|^\t"math/bits"$|&\n\t"sync/atomic"|' \
  -e 's|^\tsec, nsec, mono := runtimeNow()$|&\n\tsec += OffsetSeconds.Load()|' \
  -e '$a var OffsetSeconds atomic.Int64' "$go_source/time/time.go" >"$overlay_directory/time.go"
sed -e '/^func (f \*File) pread(/a if err := ReadHook(f, off, len(b)); err != nil { return 0, err }' \
  -e '/^func (f \*File) read(/a if off, err := f.seek(0, 1); err == nil { if err := ReadHook(f, off, len(b)); err != nil { return 0, err } }' \
  -e '$a var ReadHook = func(*File, int64, int) error { return nil }' "$go_source/os/file_posix.go" >"$overlay_directory/file_posix.go"
if [[ $(cat "$overlay_directory"/*.go | grep -c -e 'OffsetSeconds.Load' -e ':= ReadHook') != 3 ]]; then
  echo "the edits do not match time/time.go and os/file_posix.go in $go_source" >&2
  exit 1
fi
cat >"$overlay_directory/injector.go" <<GO
package main
import ("os"; "time"; "$(go list ./test/history/injector)")
func init() { injector.Install(&os.ReadHook, &time.OffsetSeconds) }
GO
cat >"$overlay_directory/overlay.json" <<JSON
{"Replace": {
  "$go_source/time/time.go": "$overlay_directory/time.go",
  "$go_source/os/file_posix.go": "$overlay_directory/file_posix.go",
  "$PWD/cmd/shardstat/injector.go": "$overlay_directory/injector.go"
}}
JSON
go build -tags injector -overlay "$overlay_directory/overlay.json" -o "$output_path" ./cmd/shardstat
