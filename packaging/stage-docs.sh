#!/usr/bin/env bash
# Copies the README, the changelog, the manual and every file that they link to, in the layout of the repository.
#
# Usage: packaging/stage-docs.sh OUTPUT_DIRECTORY
set -euo pipefail

mkdir -p "$1"
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."

# copy_with_links copies the files at or below the path $1, and follows the links of those in Markdown.
copy_with_links() {
	local file link
	while read -r file; do
		[ ! -e "$output_directory/$file" ] || continue
		install -D --mode 644 "$file" "$output_directory/$file"
		[[ $file == *.md ]] || continue
		while read -r link; do
			link=$(dirname "$file")/${link#](}
			[ ! -e "$link" ] || copy_with_links "$(realpath --relative-to . "$link")"
		done < <(grep --only-matching '](\([^)# ]\+\)' "$file")
	done < <(find "$1" -type f)
}

for path in README.md CHANGELOG.md docs; do
	copy_with_links "$path"
done
