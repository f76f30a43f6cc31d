#!/bin/sh
# Copies the manual and every file that it links to.
# Usage, from the repository's root: scripts/copy-manual.sh OUTPUT_DIRECTORY
set -eu

cp -R CHANGELOG.md LICENSE README.md docs examples journal packaging "${1:?usage: scripts/copy-manual.sh OUTPUT_DIRECTORY}"
