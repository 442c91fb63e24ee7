#!/bin/sh
# Prints the table of docs/promises.md: the sums over every audit result.json and lab report.json below the given directories.
# It exits with 1 if there is no run, or if a run has a violation or is inconclusive.
set -eu
find "${@:?usage: summarize.sh DIRECTORY...}" \( -name result.json -o -name report.json \) -exec cat {} + | jq --raw-output --null-input '
  {edit_durability: "P1", version_order: "P2", failed_link: "P3", measurement_age: "P4", dwell: "P5", symmetry: "P6"} as $labels
  | [inputs | if .checks then
      {source: (if .soak then "audit, soak" else "audit" end), is_conclusive: .conclusive, gateway_count, rows: [
        .checks | to_entries[] | (.key | split(" ")) as $name
        | {promise: ($name[-2] // "other"), check: $name[-1], count: .value.check_count, violations: .value.violation_count}]}
    else
      {source: (if .data_plane == "packets" then "packets" else .mode end), is_conclusive: (if has("conclusive") then .conclusive else .valid end),
       gateway_count, rows: [
        .promises | to_entries[]
        | {promise: ($labels[.key] // "other"), check: .key, count: .value.checked, violations: .value.violations}]}
    end]
  | "| Promise | Check | Count | Violations |", "|---|---|--:|--:|",
    ([.[].rows[]] | group_by([.promise, .check])[]
      | "| \(.[0].promise) | `\(.[0].check)` | \(map(.count) | add) | \(map(.violations) | add) |"),
    "",
    (group_by(.source)[] | map(.gateway_count) as $sizes
      | "- \(.[0].source): \(length) runs of \($sizes | min) to \($sizes | max) gateways, \([.[].rows[].violations] | add) violations, "
        + "\(map(select(.is_conclusive | not)) | length) runs inconclusive"),
    (select(length == 0 or any(.[]; (.is_conclusive | not) or any(.rows[]; .violations > 0)))
      | "expected at least one run, and all conclusive and without a violation\n" | halt_error(1))'
