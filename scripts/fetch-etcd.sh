#!/usr/bin/env bash
# Usage: fetch-etcd.sh OUTPUT_DIRECTORY [SERIES]
# Puts an etcd executable of SERIES (3.5, the default, or 3.4) into OUTPUT_DIRECTORY. Needs no root, and installs no
# service. Debian 13 has 3.5, and its build also runs on Debian 12. Elsewhere, the system's own version is used.
set -euo pipefail
output_directory=$(realpath -m "$1")
case "${2:-3.5}" in
  3.5) suite=trixie ;;
  3.4) suite=bookworm ;;
  *) echo "SERIES is $2; expected 3.5 or 3.4." >&2; exit 2 ;;
esac
keyring=/usr/share/keyrings/debian-archive-keyring.gpg
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory"

if command -v apt-get >/dev/null; then
  mkdir -p lists/partial cache
  apt_options=(-qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
  # shellcheck disable=SC2016
  mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep -m 1 '/debian/$' || true)
  if [[ -n $mirror && -f $keyring ]]; then
    echo "deb [signed-by=$keyring] $mirror $suite main" > sources.list
    apt_options+=(-o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=- -o Dir::State::status=/dev/null)
  fi
  apt-get "${apt_options[@]}" update
  apt-get "${apt_options[@]}" download etcd-server
  dpkg-deb --extract etcd-server_*.deb package
  install -D package/usr/bin/etcd "$output_directory/etcd"
elif conda=$(command -v micromamba || command -v conda); then
  "$conda" create --yes --quiet --prefix "$PWD/package" --override-channels --channel conda-forge 'etcd>=3.4,<3.6'
  install -D package/bin/etcd "$output_directory/etcd"
else
  echo "Found neither apt-get nor conda. Install etcd 3.5, so that it is on PATH." >&2
  exit 1
fi
"$output_directory/etcd" --version
