"""Builds the simulator from an altered copy of the workspace, so that no alteration can reach `epochal`."""

import os
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
PROTOCOL = "crates/protocol/src/"


def sources():
    """Every file that the build needs, by its path in the workspace."""
    paths = [ROOT / "Cargo.toml", ROOT / "Cargo.lock", *ROOT.glob("proto/**/*"), *ROOT.glob("crates/**/*")]
    return {str(path.relative_to(ROOT)): path.read_bytes() for path in paths if path.is_file()}


def replace(files, path, old, new):
    """Replaces text that must stand in the file exactly once."""
    found = files[path].count(old.encode())
    if found != 1:
        sys.exit(f"{path} holds this text {found} times, not once; bring crates/sim/variants up to date:\n{old}")
    files[path] = files[path].replace(old.encode(), new.encode())


def use_toy_signatures(files):
    for path in [path for path in files if path.startswith(PROTOCOL)]:
        files[path] = files[path].replace(b"blst::", b"crate::toy::")
        files[path] = files[path].replace(b"ed25519_zebra::", b"crate::toy::ed25519::")
    files[PROTOCOL + "toy.rs"] = (HERE / "toy.rs").read_bytes()
    files[PROTOCOL + "lib.rs"] += b"mod toy;\n"
    batch = "ed25519_batch::all_hold(&items, &purpose.frame(network, &[]), entropy)"
    each = "_ = (ed25519_batch::all_hold, items, entropy); claims.iter().all(|claim| claim.holds(network, purpose))"
    replace(files, PROTOCOL + "ed25519.rs", batch, each)
    probe = "fn has_wide_multiplier() -> bool {"
    replace(files, PROTOCOL + "ed25519.rs", probe, f"#[allow(unreachable_code)] {probe} return false;")


def lay_out(name, files):
    """Writes the copy, touching only what changed so that cargo rebuilds only that. Returns its folder."""
    tree = ROOT / "target" / "sim" / name
    for stale in tree.glob("crates/**/*"):
        if stale.is_file() and str(stale.relative_to(tree)) not in files:
            stale.unlink()
    for path, content in files.items():
        copy = tree / path
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
    return tree


def cargo(tree, verb, *arguments, package="sim", **options):
    """Runs cargo on one crate of the copy: optimised, with assertions on, and with panics that can be caught."""
    profile = {"OPT_LEVEL": "2", "INCREMENTAL": "true"}
    env = os.environ | {f"CARGO_PROFILE_DEV_{key}": value for key, value in profile.items()}
    env["CARGO_TARGET_DIR"] = str(tree / "target")
    command = ["cargo", verb, "--quiet", "--package", f"epochal-{package}", *arguments]
    return subprocess.run(command, cwd=tree, env=env, **options)
