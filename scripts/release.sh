#!/bin/sh
# Builds reproducible release archives of static Linux binaries, for amd64 and arm64.
# Usage: scripts/release.sh [OUTPUT_DIRECTORY]    (default: dist in the repository)
# Needs Go, git and GNU tar.
set -eu

repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$repository/dist}"
output_directory=$(cd "${1:-$repository/dist}" && pwd)
cd "$repository"
version=$(git describe --tags --match 'v[0-9]*' --always --dirty)
commit_time=$(git log -1 --format=%ct)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
export CGO_ENABLED=0

mkdir "$staging_directory/completions"
for shell in bash zsh fish; do
	go run -trimpath ./cmd/kilntrace completion "$shell" >"$staging_directory/completions/kilntrace.$shell"
done

for architecture in amd64 arm64; do
	name=kilntrace-$version-linux-$architecture
	GOOS=linux GOARCH=$architecture go build -trimpath -ldflags="-s -w -X main.releaseVersion=$version" -o "$staging_directory/$name/bin/" ./cmd/kilntrace ./cmd/kilnsim
	cp -R "$staging_directory/completions" "$staging_directory/$name/"
	git ls-files -z deploy docs examples ':(glob)*.md' ':(glob)LICENSE*' | xargs -0 cp --parents -t "$staging_directory/$name"
	tar --sort=name --owner=0 --group=0 --numeric-owner --mode=u+rw,go=rX --mtime="@$commit_time" \
		-C "$staging_directory" -I 'gzip -n' -cf "$output_directory/$name.tar.gz" "$name"
done

cd "$output_directory"
sha256sum "kilntrace-$version"-linux-*.tar.gz | tee SHA256SUMS
