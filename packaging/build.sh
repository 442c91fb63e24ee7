#!/usr/bin/env bash
# Builds static binaries, a tarball and a Debian package for each architecture.
#
# Usage: packaging/build.sh [OUTPUT_DIRECTORY]
# Environment: VERSION, ARCHITECTURES (default "amd64 arm64"), NFPM (the nfpm command).
set -euo pipefail

repository_root=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${1:-$repository_root/dist}")
cd "$repository_root"

# The commit time makes the packages reproducible, and orders the versions of untagged builds.
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
PACKAGE_VERSION=${VERSION:-0.1.0+git$(date -u -d "@$SOURCE_DATE_EPOCH" +%Y%m%d%H%M%S).$(git rev-parse --short HEAD)}
STAGING_DIRECTORY=$(mktemp -d)
export SOURCE_DATE_EPOCH PACKAGE_VERSION STAGING_DIRECTORY CGO_ENABLED=0
trap 'rm -r "$STAGING_DIRECTORY"' EXIT

packaging/stage-docs.sh "$STAGING_DIRECTORY/doc"
for shell in bash zsh fish; do
	go run -trimpath ./cmd/pathmesh completion "$shell" >"$STAGING_DIRECTORY/$shell"
done

for architecture in ${ARCHITECTURES:-amd64 arm64}; do
	export PACKAGE_ARCH=$architecture BINARY_DIRECTORY=$output_directory/linux-$architecture
	artifact=$output_directory/pathmesh_${PACKAGE_VERSION}_$architecture
	GOOS=linux GOARCH=$architecture go build -trimpath -o "$BINARY_DIRECTORY/" \
		-ldflags "-s -w -X $(go list -m)/internal/buildinfo.releaseVersion=$PACKAGE_VERSION" \
		./cmd/pathmesh ./cmd/pathmesh-lab
	tar --create --gzip --file "$artifact.tar.gz" --owner 0 --group 0 --mtime "@$SOURCE_DATE_EPOCH" \
		--directory "$BINARY_DIRECTORY" pathmesh pathmesh-lab
	${NFPM:-nfpm} package --config packaging/nfpm.yaml --packager deb --target "$artifact.deb"
done
tar --create --gzip --file "$output_directory/pathmesh_${PACKAGE_VERSION}_doc.tar.gz" --owner 0 --group 0 --mtime "@$SOURCE_DATE_EPOCH" \
	--sort name --directory "$STAGING_DIRECTORY" doc

cd "$output_directory"
sha256sum "pathmesh_${PACKAGE_VERSION}"_* >SHA256SUMS
