#!/usr/bin/env bash
# Puts an etcd executable into the given directory. Needs no root, and installs no service.
set -euo pipefail
output_directory=$(realpath -m "$1")
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory"

if command -v apt-get >/dev/null; then
  mkdir -p lists/partial cache
  apt_options=(-qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
  apt-get "${apt_options[@]}" update
  apt-get "${apt_options[@]}" download etcd-server
  dpkg-deb --extract etcd-server_*.deb package
  install -D package/usr/bin/etcd "$output_directory/etcd"
elif conda=$(command -v micromamba || command -v conda); then
  "$conda" create --yes --quiet --prefix "$PWD/package" --override-channels --channel conda-forge etcd
  install -D package/bin/etcd "$output_directory/etcd"
else
  echo "Found neither apt-get nor conda. Install etcd 3.4 or later, so that it is on PATH." >&2
  exit 1
fi
"$output_directory/etcd" --version
