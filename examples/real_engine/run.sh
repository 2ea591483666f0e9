#!/bin/sh
# Installs llama.cpp, a 135M-parameter model and OpenAI's SDKs, then runs check_resume.py.
# Needs micromamba, Node.js 20 or later, and a Python with spotmesh installed ($PYTHON, default python3).
# Usage: run.sh [CACHE_DIRECTORY]
set -eu
example_directory=$(dirname "$(realpath "$0")")
cache_directory=$(realpath -m "${1:-${XDG_CACHE_HOME:-$HOME/.cache}/spotmesh-real-engine}")
python=${PYTHON:-python3}

for program in micromamba npm "$python"; do
  command -v "$program" >/dev/null || { echo "error: $program is not on PATH" >&2; exit 2; }
done
"$python" -m spotmesh --help >/dev/null

if [ ! -e "$cache_directory/installed" ]; then
  micromamba create --quiet --yes --prefix "$cache_directory/llama" --channel conda-forge 'llama.cpp=*=cpu*'
  "$python" -m venv "$cache_directory/venv"
  "$cache_directory/venv/bin/pip" install --quiet --constraint "$example_directory/../../requirements.lock" \
    gguf huggingface_hub openai safetensors
  "$cache_directory/venv/bin/python" "$example_directory/convert_model.py" \
    HuggingFaceTB/SmolLM2-135M-Instruct "$cache_directory/model.gguf" F32
  npm install --silent --prefix "$cache_directory" openai
  touch "$cache_directory/installed"
fi
exec "$python" "$example_directory/check_resume.py" "$cache_directory"
