"""An altered copy of the workspace, which `plant` and `bounds` build and test."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
# The copy has a target folder of its own, so no alteration can reach the `epochal` that is shipped.
COPY = ROOT / "target" / "planted"

# Each suite of tests, with its crate and its target there. The target "lib" is the crate's unit tests.
SUITES = {
    "scenarios": ("sim", "scenarios"),
    "rules": ("consensus", "rules"),
    "judging": ("protocol", "judging"),
    "ledger": ("ledger", "rules"),
    "storage": ("storage", "store"),
    "node": ("node", "node"),
    "sdk": ("client", "sdk"),
    "command": ("cli", "processes"),
    **{f"{crate}-units": (crate, "lib") for crate in ("protocol", "ledger", "disaster", "replica", "node", "client")},
    "serving-units": ("serving", "lib"),
}
TOY_BUILD = ["--profile", "simulation", "--features", "epochal-protocol/toy-signatures"]


def sources():
    """Every file that the build needs, by its path in the workspace."""
    paths = [ROOT / "Cargo.toml", ROOT / "Cargo.lock", *ROOT.glob("proto/**/*"), *ROOT.glob("crates/**/*")]
    for pattern in ("testing/**/*", "bench/micro/**/*", "bench/*.csv", "deploy/config.toml", "docs/**/*.md"):
        paths += ROOT.glob(pattern)
    files = {str(path.relative_to(ROOT)): path.read_bytes() for path in paths if path.is_file()}
    lints = b"[workspace.lints.rust]\n"
    files["Cargo.toml"] = files["Cargo.toml"].replace(lints, lints + b'unused = "allow"\n')
    return files


def write_copy(files):
    """Touches only the files that changed, so that cargo rebuilds only those."""
    for stale in [*COPY.glob("crates/**/*"), *COPY.glob("testing/**/*")]:
        if stale.is_file() and str(stale.relative_to(COPY)) not in files:
            stale.unlink()
    for crate in [*COPY.glob("crates/*/"), *COPY.glob("testing/*/")]:
        if f"{crate.relative_to(COPY)}/Cargo.toml" not in files:
            shutil.rmtree(crate)
    for path, content in files.items():
        copy = COPY / path
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)


def compile_tests(flags):
    """The test programs that these flags of Cargo select, by crate and target."""
    command = ["cargo", "test", "--quiet", "--no-run", "--message-format", "json", "--target-dir", "target", *flags]
    built = subprocess.run(command, cwd=COPY, stdout=subprocess.PIPE, text=True)
    reports = [json.loads(line) for line in built.stdout.splitlines()]
    if built.returncode:
        notes = [report["message"] for report in reports if "message" in report]
        sys.exit("".join(note["rendered"] for note in notes if note["level"] == "error"))
    programs = {}
    for report in reports:
        if report.get("executable") and report["profile"]["test"]:
            target = "lib" if "lib" in report["target"]["kind"] else report["target"]["name"]
            programs[Path(report["manifest_path"]).parent.name, target] = report["executable"]
    return programs


def build(suites):
    """The program that holds each of these suites. Only the simulator's has toy signatures."""
    programs = {}
    if "scenarios" in suites:
        programs |= compile_tests(["--package", "epochal-sim", "--test", "scenarios", *TOY_BUILD])
    if targets := {SUITES[suite][1] for suite in suites if suite != "scenarios"}:
        selection = ["--lib" if target == "lib" else f"--test={target}" for target in sorted(targets)]
        # Selecting every package gives each dependency one set of features, so that it is compiled once.
        programs |= compile_tests(["--workspace", *selection])
    return {suite: programs[SUITES[suite]] for suite in suites}


def tests_in(program, *flags):
    """The names of a program's tests."""
    listed = subprocess.run([program, "--list", *flags], capture_output=True, text=True, check=True).stdout
    return re.findall(r"^(\S+): test$", listed, re.MULTILINE)
