#!/usr/bin/env bash
# Usage: fetch-kubernetes.sh OUTPUT_DIRECTORY
# Puts the Kubernetes control plane, kubectl and helm from conda-forge into OUTPUT_DIRECTORY, for the tests that are
# marked `external`. Needs no root.
set -euo pipefail
output_directory=$(realpath -m "$1")
executables=(kube-apiserver kube-controller-manager kube-scheduler kubectl helm)

if ! conda=$(command -v micromamba || command -v mamba || command -v conda); then
  echo "Found none of micromamba, mamba and conda. Install one, or put these on PATH: ${executables[*]}." >&2
  exit 1
fi
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
"$conda" create --yes --quiet --prefix "$scratch_directory/packages" --override-channels --channel conda-forge \
  kubernetes-server=1.34.3 kubernetes-client=1.34.3 kubernetes-helm=4.2.0
for executable in "${executables[@]}"; do
  install -D "$scratch_directory/packages/bin/$executable" "$output_directory/$executable"
done
"$output_directory/kube-apiserver" --version
