#!/usr/bin/env bash
# Installs the programs that the tests run. If one cannot be installed, its tests
# are skipped, or fail with CI=true.
# Usage: scripts/install-test-tools.sh TOOL_DIRECTORY
set -uo pipefail

tool_directory=${1:?usage: scripts/install-test-tools.sh TOOL_DIRECTORY}
mkdir -p "$tool_directory" || exit
PATH=$tool_directory:$PATH

# Without cgo, geth and the project share their compiled dependencies.
install_go_program() {
	local package=$1 version=$2
	[[ $(go version -m "$tool_directory/${package##*/}" 2>/dev/null | awk '$1 == "mod" {print $3}') == "$version" ]] ||
		CGO_ENABLED=0 GOBIN=$tool_directory go install -ldflags '-s -w' "$package@$version"
}

run_apt() {
	local command=(env DEBIAN_FRONTEND=noninteractive apt-get -qq "$@")
	[[ $EUID == 0 ]] || command=(sudo --non-interactive "${command[@]}")
	"${command[@]}" >/dev/null
}

install_debian_package() {
	run_apt install --no-install-recommends "$2"
}

# Installing a server's package would start it as a system service.
extract_debian_program() (
	directory=$(mktemp -d) || exit
	trap 'rm -rf "$directory"' EXIT
	cd "$directory" && apt-get -qq download "$2" && dpkg-deb --extract ./*.deb . && install usr/*bin/"$1" "$tool_directory"
)

is_index_updated=false
provide_program() {
	local installer=$1 program=$2 package=$3
	command -v "$program" >/dev/null && return
	if command -v apt-get >/dev/null; then
		echo "installing $program"
		$is_index_updated || run_apt update
		is_index_updated=true
		"$installer" "$program" "$package" && return
	fi
	echo "could not install $program (Debian package $package)" >&2
}

install_go_program gotest.tools/gotestsum v1.13.0 || exit
install_go_program github.com/ethereum/go-ethereum/cmd/geth v1.17.10 || echo "could not install geth" >&2 &
provide_program install_debian_package chromium chromium
provide_program install_debian_package firefox-esr firefox-esr
provide_program install_debian_package ip iproute2
provide_program install_debian_package nft nftables
provide_program extract_debian_program nginx nginx
provide_program extract_debian_program promtool prometheus
wait
