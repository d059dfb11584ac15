#!/usr/bin/env bash
# Builds the package and the example page into build/. docs/browser.md lists the tools.
set -euo pipefail
cd "$(dirname "$0")"
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-../../../target}")
# SQLite and ring are written in C. The subshell avoids the settings in ../.cargo.
(cd ../../.. && CC_wasm32_unknown_unknown=clang AR_wasm32_unknown_unknown=llvm-ar cargo build --locked \
  --package vireo-ffi --target wasm32-unknown-unknown --profile browser --target-dir "$target_directory")
rm -rf build src/generated
wasm-bindgen --target web --remove-name-section --out-dir src/generated \
  "$target_directory/wasm32-unknown-unknown/browser/vireo_ffi.wasm"
npx --no tsc
cp -r src/generated build/src/
cp example/index.html example/style.css build/
