#!/usr/bin/env bash
# Copies the license notices of Go and of every module that PACKAGE links for
# the current GOOS, GOARCH and CGO_ENABLED. modules.txt gets their versions.
# Usage, from the repository's root: scripts/copy-licenses.sh PACKAGE OUTPUT_DIRECTORY
set -euo pipefail
shopt -s nullglob nocaseglob

output_directory=${2:?usage: scripts/copy-licenses.sh PACKAGE OUTPUT_DIRECTORY}
package=$1

list_dependencies() {
	go list -deps -f "{{if and .Module (not .Module.Main)}}$1{{end}}" "$package" | sort -u
}

copy_notices() {
	local source_directory=$1 import_path=$2 notice
	for notice in "$source_directory"/{*licen[cs]e*,copying*,copyright*,*notice*,patents*}; do
		if [[ -f $notice && $notice != *.go ]]; then
			mkdir -p "$output_directory/$import_path"
			install -m 644 "$notice" "$output_directory/$import_path"
		fi
	done
}

copy_notices "$(go env GOROOT)" go
list_dependencies '{{.Module.Path}} {{.Module.Dir}}' | while read -r module directory; do
	copy_notices "$directory" "$module"
	[[ -d $output_directory/$module ]] || { echo "module $module has no license file in $directory" >&2; exit 1; }
done

# Code that a module took from elsewhere has its notice in or above its package.
list_dependencies '{{.Module.Path}} {{.ImportPath}} {{.Dir}}' | while read -r module import_path directory; do
	while [[ $import_path != "$module" ]]; do
		copy_notices "$directory" "$import_path"
		directory=${directory%/*} import_path=${import_path%/*}
	done
done
list_dependencies '{{.Module}}' >"$output_directory/modules.txt"
