// Builds the package in this folder: `node build.js [LIBRARY]`. npm runs it for `npm pack` and for an install from a checkout.
//
// It compiles the TypeScript into lib/, and the Rust into native/. Given a library that Cargo has built, it links to that instead.

import { spawnSync } from "node:child_process";
import { copyFileSync, existsSync, mkdirSync, rmSync, symlinkSync } from "node:fs";
import { resolve } from "node:path";
import { fileURLToPath } from "node:url";

const NEEDS =
  "Building Epochal's SDK needs its whole checkout, Linux or another Unix, Rust 1.95 (https://rustup.rs) and a C compiler. " +
  "On Windows, use WSL or the gateway. A release's package needs none of this on Linux.";

/** @type {(why: string) => never} */
function fail(why) {
  console.error(`${why}\n${NEEDS}`);
  process.exit(1);
}

/** @type {(program: string, ...words: string[]) => void} */
function run(program, ...words) {
  const { error, status } = spawnSync(program, words, { stdio: ["ignore", 2, 2] });
  if (error || status !== 0) fail(error ? `Cannot run ${program}: ${error.message}` : `${program} failed.`);
}

const given = process.argv[2] && resolve(process.argv[2]);
process.chdir(fileURLToPath(new URL(".", import.meta.url)));
const module = `native/${process.platform}-${process.arch}.node`;
if (process.platform === "win32") fail("This is Windows.");
if (given && !existsSync(given)) fail(`${given} is missing; run \`cargo build --workspace\`.`);
if (!given && !existsSync("../../crates/binding-node")) fail("This folder is not in a checkout.");

mkdirSync("native", { recursive: true });
rmSync(module, { force: true });
if (given) {
  symlinkSync(given, module);
} else {
  const target = resolve(process.env.CARGO_TARGET_DIR ?? "../../target");
  run(
    "cargo",
    "build",
    "--locked",
    "--profile=native",
    "--package=epochal-binding-node",
    `--target-dir=${target}`,
  );
  copyFileSync(
    `${target}/native/libepochal_node_api.${process.platform === "darwin" ? "dylib" : "so"}`,
    module,
  );
}
// The options undo those of an npm that runs this script.
run(
  "npm",
  "ci",
  "--silent",
  "--ignore-scripts",
  "--include=dev",
  "--global=false",
  "--dry-run=false",
  "--prefix=.",
);
rmSync("lib", { recursive: true, force: true });
run("node_modules/.bin/tsc");
