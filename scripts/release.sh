#!/bin/sh
# Builds one release archive per platform, and their checksums.
# Usage, from the repository's root: scripts/release.sh OUTPUT_DIRECTORY OS/ARCH...
set -eu

mkdir -p "${1:?usage: scripts/release.sh OUTPUT_DIRECTORY OS/ARCH...}"
output_directory=$(cd "$1" && pwd)
shift
version=${VERSION:-$(git describe --tags --match 'v*' --always --dirty)}
linker_flags="-s -w -X $(go list -m)/internal/cli.releaseVersion=$version"
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

go mod download github.com/ethereum/go-ethereum
go_ethereum_directory=$(go list -m -f '{{.Dir}}' github.com/ethereum/go-ethereum)

for platform in "$@"; do
	os=${platform%/*}
	architecture=${platform#*/}
	name=nuvola-$version-$os-$architecture
	mkdir -p "$staging_directory/$name/licenses/go-ethereum"
	install -m 644 "$go_ethereum_directory"/COPYING* "$staging_directory/$name/licenses/go-ethereum"
	CGO_ENABLED=0 GOOS=$os GOARCH=$architecture \
		go build -trimpath -ldflags "$linker_flags" -o "$staging_directory/$name/" ./cmd/nuvola
	cp -R LICENSE README.md docs packaging "$staging_directory/$name/"
	if [ "$os" = windows ]; then
		(cd "$staging_directory" && zip -q -r -FS "$output_directory/$name.zip" "$name")
	else
		tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
	fi
done

cd "$output_directory"
shasum -a 256 "nuvola-$version"-* >SHA256SUMS
cat SHA256SUMS
