#!/bin/sh
# Builds one release archive per platform, and their checksums.
# Usage, from the repository's root: scripts/release.sh OUTPUT_DIRECTORY OS/ARCH...
set -eu

mkdir -p "${1:?usage: scripts/release.sh OUTPUT_DIRECTORY OS/ARCH...}"
output_directory=$(cd "$1" && pwd)
shift
version=${VERSION:-$(git describe --tags --match 'v*' --always --dirty)}
linker_flags="-s -w -X $(go list -m)/internal/base/release.version=$version"
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

for platform in "$@"; do
	os=${platform%/*}
	architecture=${platform#*/}
	name=nuvola-$version-$os-$architecture
	export CGO_ENABLED=0 GOOS="$os" GOARCH="$architecture"
	go build -trimpath -ldflags "$linker_flags" -o "$staging_directory/$name/" ./cmd/nuvola
	scripts/copy-manual.sh "$staging_directory/$name"
	scripts/copy-licenses.sh ./cmd/nuvola "$staging_directory/$name/licenses"
	if [ "$os" = windows ]; then
		(cd "$staging_directory" && zip -q -r -FS "$output_directory/$name.zip" "$name")
	else
		tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
	fi
done

cd "$output_directory"
shasum -a 256 "nuvola-$version"-* >SHA256SUMS
cat SHA256SUMS
