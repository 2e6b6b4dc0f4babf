//! What a program takes on by depending on the Rust SDK.

use std::collections::BTreeSet;
use std::process::Command;

use cargo_metadata::DependencyKind;
use cargo_metadata::semver::Op;

use crate::workspace::{crates, root};

/// The crates in a build of `package` alone. `cargo metadata` would merge in the whole workspace's features.
fn built_with(package: &str) -> BTreeSet<String> {
    let flags = ["--locked", "--edges", "normal,build", "--prefix", "none", "--package", package];
    let output = Command::new(env!("CARGO")).current_dir(root()).arg("tree").args(flags).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let tree = String::from_utf8(output.stdout).unwrap();
    tree.lines().filter_map(|line| line.split_whitespace().next()).map(String::from).collect()
}

#[test]
fn the_simd_verifier_is_in_the_node_and_not_in_the_sdk() {
    let has_it = |package| built_with(package).iter().any(|name| name.starts_with("commonware"));
    assert!(has_it("epochal-node"));
    assert!(!has_it("epochal-client"));
}

#[test]
fn no_crate_but_the_node_turns_on_a_feature_of_protocol() {
    let mut turned_on = Vec::new();
    for (folder, package) in crates() {
        let uses = package.dependencies.iter().filter(|dependency| dependency.name == "epochal-protocol");
        let directly = uses.flat_map(|dependency| &dependency.features).map(String::as_str);
        let forwarded = package.features.values().flatten().filter(|it| it.starts_with("epochal-protocol"));
        turned_on.extend(directly.chain(forwarded.map(String::as_str)).map(|it| format!("{folder}: {it}")));
    }
    assert_eq!(turned_on, ["node: simd-ed25519"]);
}

/// A build holds one version of each major release, so a pin of ours would be a pin for the SDK's users.
#[test]
fn the_sdk_pins_no_dependency() {
    let built = built_with("epochal-client");
    for (folder, package) in crates().iter().filter(|(_, package)| built.contains(package.name.as_str())) {
        let needed = package.dependencies.iter().filter(|it| it.kind != DependencyKind::Development);
        for dependency in needed.filter(|dependency| built.contains(&dependency.name)) {
            let is_open = dependency.req.comparators.iter().all(|comparator| comparator.op == Op::Caret);
            assert!(is_open, "{folder} pins {} to {}", dependency.name, dependency.req);
        }
    }
}
