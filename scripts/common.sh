# shellcheck shell=bash
# What the scripts share. Source it; it moves to the repository's root.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

say() { printf '==> %s\n' "$*" >&2; }

die() {
  printf 'error: %s\n' "$*" >&2
  exit 1
}

as_root() {
  if ((EUID == 0)); then
    "$@"
  else
    command -v sudo >/dev/null || die "\"$*\" needs root, and there is no sudo"
    sudo "$@"
  fi
}

apt_get() { as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 "$@"; }

# Installs those Debian packages listed in the given files that are missing.
install_packages() {
  command -v dpkg-query >/dev/null || die "these scripts need Debian; elsewhere, install the likes of $* and use CMake"
  local package missing=()
  while read -r package; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] || missing+=("$package")
  done < <(grep -hv -e '^#' -e '^$' "$@")
  ((${#missing[@]} > 0)) || return 0
  say "Installing ${missing[*]}"
  apt_get update
  apt_get install -y --no-install-recommends "${missing[@]}" >/dev/null
}

# usage: unpack_programs FOLDER PACKAGE PROGRAM...
# Installing a server's package would start a system service, so this only unpacks its programs.
unpack_programs() {
  local folder=$1 package=$2 scratch program
  shift 2
  [[ ! -x $folder/$1 ]] || return 0
  say "Unpacking $* into $folder"
  apt_get update
  scratch=$(mktemp -d)
  (cd "$scratch" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$package" && dpkg -x ./*.deb .)
  for program in "$@"; do install -D -t "$folder" "$scratch"/usr/*bin/"$program"; done
  rm -r "$scratch"
}

need_npm() { command -v npm >/dev/null || install_packages scripts/node-packages.txt; }

unpack_prometheus() {
  unpack_programs "$1" prometheus prometheus
  # Debian 13 gave promtool a package of its own.
  unpack_programs "$1" "$(apt-cache pkgnames promtool | grep -x promtool || echo prometheus)" promtool
}

# Debian has no API server, Helm or DuckDB.
unpack_from_conda() {
  [[ ! -x $1/bin/helm ]] || return 0
  if ! command -v micromamba >/dev/null; then
    say "There is no micromamba, so the tests with Kubernetes, Compose and DuckDB will be skipped"
    return 0
  fi
  say "Unpacking Kubernetes, Helm, Compose and DuckDB into $1"
  micromamba create --quiet --yes --prefix "$PWD/$1" --override-channels --channel conda-forge \
    kubernetes-server=1.34 kubernetes-client=1.34 kubernetes-helm=4 etcd=3 docker-compose=5 duckdb-cli=1
}

# Puts the MapLibre that package.json names into a folder, from where it is built into the program.
unpack_maplibre() {
  local folder=$1 version scratch
  version=$(sed -n 's/.*"maplibre-gl": "\(.*\)".*/\1/p' package.json)
  [[ ! -f $folder/version-$version ]] || return 0
  say "Unpacking MapLibre into $folder"
  need_npm
  scratch=$(mktemp -d)
  (cd "$scratch" && npm pack --loglevel=error "maplibre-gl@$version" >/dev/null && tar xzf ./*.tgz)
  rm -rf "$folder"
  install -D -m 644 -t "$folder" "$scratch"/package/dist/maplibre-gl{.css,.mjs,-worker.mjs}
  install -m 644 "$scratch/package/LICENSE.txt" "$folder/maplibre-gl-license.txt"
  touch "$folder/version-$version"
  rm -r "$scratch"
}

# $JOBS, or as many compilers as there are cores and 1.5 GiB of free memory for.
job_count() {
  local by_memory
  by_memory=$(awk '/^MemAvailable/ { print int($2 / 1500000) }' /proc/meminfo)
  echo "${JOBS:-$((by_memory < 1 ? 1 : by_memory < $(nproc) ? by_memory : $(nproc)))}"
}

# Builds a CMake preset's targets.
build() {
  local preset=$1
  unpack_maplibre "build/$preset/maplibre"
  say "Building ${*:2} in build/$preset"
  cmake --preset "$preset" --log-level=WARNING >/dev/null
  cmake --build --preset "$preset" --parallel "$(job_count)" --target "${@:2}"
}

# usage: run_tests PRESET [ctest options]
run_tests() {
  TSAN_OPTIONS="suppressions=$PWD/tests/tsan.supp" \
    ctest --test-dir "build/$1" --parallel "$(job_count)" --output-on-failure --no-tests=error --timeout 900 "${@:2}" || return
  # As GoogleTest and Python's unittest count them.
  sed -En 's/^\[  SKIPPED \] ([0-9]+) test.*/\1/p; s/.*\(skipped=([0-9]+)\)$/\1/p' \
    "build/$1/Testing/Temporary/LastTest.log" >>build/skipped
}
