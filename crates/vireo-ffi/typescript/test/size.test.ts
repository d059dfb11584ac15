import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { brotliCompressSync, gzipSync } from "node:zlib";

test("the package has at most 1.5 MB with Brotli", (context) => {
  const directory = join(import.meta.dirname, "../src");
  const names = readdirSync(directory, { recursive: true, encoding: "utf8" }).filter((name) =>
    /\.(js|wasm)$/.test(name),
  );
  const sumBytes = (compress: (bytes: Buffer) => Buffer) =>
    names.reduce((sum, name) => sum + compress(readFileSync(join(directory, name))).length, 0);
  const byteCount = sumBytes(brotliCompressSync);
  context.diagnostic(`${byteCount} bytes with Brotli, ${sumBytes(gzipSync)} with gzip`);
  assert.ok(names.some((name) => name.endsWith(".wasm")) && byteCount <= 1_500_000, `${byteCount} bytes`);
});
