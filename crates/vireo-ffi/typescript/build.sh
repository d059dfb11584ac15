#!/usr/bin/env bash
# Builds the package and the example page into build/. docs/browser.md lists the tools.
set -euo pipefail
package_directory=$(realpath "$(dirname "$0")")
rm -rf "$package_directory"/{build,src/generated}
# Outside the directory to which ../.cargo applies.
cd "$package_directory/../../.."
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-target}
# SQLite and ring are written in C.
export CC_wasm32_unknown_unknown=clang AR_wasm32_unknown_unknown=llvm-ar
# With the last flags, each copy of an id or a record is one instruction. See journal/browser.md.
SQLITE_WASM_RS_FLAGS=$(echo -USQLITE_ENABLE_{DBSTAT_VTAB,FTS5,MATH_FUNCTIONS,PREUPDATE_HOOK,RTREE,SESSION}) \
  cargo rustc --locked --package vireo-ffi --target wasm32-unknown-unknown --profile browser -- \
  -Cllvm-args=--max-store-{memcpy,memmove,memset}=1
cargo run --locked --package vireo-typescript --features bindgen --config 'profile.dev.package."*".opt-level=0' -- \
  "$CARGO_TARGET_DIR/wasm32-unknown-unknown/browser/vireo_ffi.wasm" "$package_directory/src/generated"
cd "$package_directory"
npx --no tsc
cp -r src/generated build/src/
cp example/index.html example/style.css build/
