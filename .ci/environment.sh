# shellcheck shell=bash
# The directories that the steps share. Source this file in the project's root.
TARGET_DIRECTORY=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
export TARGET_DIRECTORY
export CI_DIRECTORY="$TARGET_DIRECTORY/ci"
export RELEASE_DIRECTORY="${XDG_CACHE_HOME:-$HOME/.cache}/vireo/releases"
export TOOL_DIRECTORY="$CI_DIRECTORY/venv/bin"
