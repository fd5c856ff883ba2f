# Set-up shared by the scripts, which source this file. It changes to the repository's root.

cd "$(dirname "${BASH_SOURCE[0]}")/.."
export PATH="$PWD/.venv/bin:$PATH"
# A cluster starts dozens of Python processes, each of which would compile every module again.
unset PYTHONDONTWRITEBYTECODE

fail() {
  echo "error: $*" >&2
  exit 1
}

create_virtual_environment() {
  local python
  for python in python3 python3.13 python3.12 python3.11; do
    if "$python" -c 'import sys; sys.exit(sys.version_info < (3, 11))' 2>/dev/null; then
      "$python" -m venv .venv && return
      rm -rf .venv
      fail "$python cannot create a virtual environment. On Debian or Ubuntu, install python3-venv."
    fi
  done
  fail "Hearthline needs Python 3.11 or later on PATH."
}

# uv takes a tenth of pip's time, but ignores pip's settings. Fails if those name another index.
install_with_uv() {
  [[ $(.venv/bin/python -m pip config list) != *.index-url=* ]] &&
    .venv/bin/python -m pip install --quiet --disable-pip-version-check uv==0.14.1 &&
    .venv/bin/uv pip install --quiet --python .venv "$@"
}

# Installs this project and the pinned packages of requirements file $1 in .venv, unless that
# was done already for the same files.
install_python_packages() {
  local stamp=".venv/installed-$1" checksum
  checksum=$(cat pyproject.toml requirements*.txt <(pwd) | cksum)
  [[ -f $stamp && $(<"$stamp") == "$checksum" ]] && return
  [[ -x .venv/bin/pip ]] || create_virtual_environment
  echo "Installing the packages of $1 in .venv"
  install_with_uv -r "$1" -e . ||
    .venv/bin/python -m pip install --quiet --disable-pip-version-check --no-compile -r "$1" -e .
  echo "$checksum" >"$stamp"
}
