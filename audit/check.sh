#!/bin/bash
# Runs the independent checks of the promises on the working tree, as root. docs/lab/audit.md describes them.
# usage: audit/check.sh OUTPUT_DIRECTORY [FIRST_SEED]
# It takes about 7 minutes and 14 idle cores. Its exit status is 1 if a check fails, whose log it names.
set -euo pipefail
output_directory=$(realpath --canonicalize-missing "$1")
seed=${2:-101}
cd "$(dirname "$0")/.."
e2e_directory=internal/dataplane/forwarder/e2e
mkdir -p "$output_directory"
go build -o "$output_directory/" ./cmd/pathmesh ./cmd/pathmesh-lab
go build -o "$output_directory/audit" ./audit
go test -c -o "$output_directory/e2e.test" "./$e2e_directory"

# usage: run_check NAME COMMAND...
run_check() {
  local name=$1 result=passed
  shift
  mkdir -p "$output_directory/$name"
  "$@" >"$output_directory/$name/log" 2>&1 || result="FAILED: $output_directory/$name/log"
  grep --quiet -- '--- SKIP' "$output_directory/$name/log" && result="FAILED, because it was skipped: $output_directory/$name/log"
  echo "$name: $result"
}

run_packet_test() {
  (cd $e2e_directory && "$output_directory/e2e.test" -gateway "$output_directory/pathmesh" -test.v "$@")
}

echo "commit $(git describe --always --dirty --exclude '*')"
{
  # Four consecutive seeds include one with an IPv6 underlay.
  for offset in 0 1 2 3; do
    name=combined-$((seed + offset))
    run_check $name run_packet_test -test.run CombinedFaults -combined-seed $((seed + offset)) -combined-duration 5m \
      -combined-output "$output_directory/$name" &
  done
  for offset in 0 3; do
    run_check "hosts-$((seed + offset))" run_packet_test -test.run AnyFeature -combined-seed $((seed + offset)) -combined-duration 150s
  done &
  for offset in 0 1; do
    run_check "cleartext-$((seed + offset))" run_packet_test -test.run 'NoCleartext.*UnderRandomFaults|NoPacketCrossesSegments' \
      -cleartext-seed $((seed + offset)) -cleartext-steps 300 -segment-seed $((seed + offset))
  done &
  for offset in 0 1; do
    name=flow-api-$((seed + offset))
    run_check $name "$output_directory/audit" -seed $((seed + offset)) -output "$output_directory/$name" \
      -lab-binary "$output_directory/pathmesh-lab" -gateway-binary "$output_directory/pathmesh"
  done &
  wait
} | tee "$output_directory/summary"
grep --no-filename 'summary: seed' "$output_directory"/{combined,hosts}-*/log || true
! grep --quiet FAILED "$output_directory/summary"
