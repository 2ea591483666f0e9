#!/usr/bin/env bash
# Usage: fetch-kubernetes.sh OUTPUT_DIRECTORY
# Puts the Kubernetes control plane, kubectl and helm into OUTPUT_DIRECTORY, for the tests that are marked `external`.
# They are conda-forge's builds for x86-64 Linux. Needs curl, unzip, tar and zstd, but neither root nor conda.
set -euo pipefail
output_directory=$(realpath -m "$1")
channel=${CONDA_FORGE_URL:-https://conda.anaconda.org/conda-forge}
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory"

# Usage: fetch_package NAME SHA256 EXECUTABLE...
fetch_package() {
  curl --fail --silent --show-error --location --retry 3 --output package.conda "$channel/linux-64/$1.conda"
  sha256sum --check --quiet <<< "$2  package.conda"
  unzip -p package.conda "pkg-$1.tar.zst" | tar --extract --zstd
  for executable in "${@:3}"; do
    install -D "bin/$executable" "$output_directory/$executable"
  done
}

if [[ $(uname -sm) != "Linux x86_64" ]]; then
  echo "This machine is $(uname -sm). Put kube-apiserver, kube-scheduler, kube-controller-manager, kubectl and helm on PATH." >&2
  exit 1
fi
fetch_package kubernetes-server-1.34.3-h6950dcc_0 631a0431adb3dde7c9599b4dc0f8b8b2c53d2c7bb3b1dc558f66adef0024c907 \
  kube-apiserver kube-controller-manager kube-scheduler
fetch_package kubernetes-client-1.34.3-h6950dcc_0 1d64241b9bc5bd6513094543b98e19ce80918b9df392cee6e001aebaafadcc8e kubectl
fetch_package kubernetes-helm-4.2.0-h519d9b9_0 3ffe57d53a8e727ac8c896efad0c2cd334bda2aa9d79332a0b63beccbbff693b helm
"$output_directory/kube-apiserver" --version
