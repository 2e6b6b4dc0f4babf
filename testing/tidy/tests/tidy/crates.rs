//! The crates are those that `docs/internals/architecture.md` draws, and each depends on what it uses.

use std::collections::BTreeSet;
use std::fs;

use cargo_metadata::DependencyKind;

use crate::workspace::{crates, home, is_in, root, sources};

/// The drawing's crates from the top, and the other folders on its last line.
fn drawn() -> (Vec<String>, Vec<String>) {
    let text = fs::read_to_string(root().join("docs/internals/architecture.md")).unwrap();
    let mut lines = text.split("```").nth(1).unwrap().trim().lines();
    let name = |word: &str| word.trim_end_matches('/').to_owned();
    let folders = lines.next_back().unwrap().split_whitespace().map(name).collect();
    (lines.filter_map(|line| line.strip_prefix("  ")?.split_whitespace().next()).map(name).collect(), folders)
}

#[test]
fn the_layout_is_the_one_that_is_drawn() {
    let (drawn, folders) = drawn();
    assert_eq!(BTreeSet::from_iter(drawn), crates().into_iter().map(|(folder, _)| folder).collect());
    assert!(folders.iter().all(|folder| root().join(folder).is_dir()), "{folders:?}");
}

#[test]
fn a_crate_depends_only_on_those_drawn_above_it() {
    let (drawn, _) = drawn();
    for (folder, package) in crates() {
        let above: Vec<_> = drawn.iter().take_while(|name| **name != folder).map(String::as_str).collect();
        let allowed = match folder.as_str() {
            "client" => vec!["protocol", "api"],
            "checker" => vec!["protocol"],
            _ => above,
        };
        let needed = package.dependencies.iter().filter(|it| it.kind != DependencyKind::Development);
        for ours in needed.filter_map(|dependency| dependency.path.as_ref()?.file_name()) {
            assert!(allowed.contains(&ours), "{folder} must not depend on {ours}");
        }
    }
}

#[test]
fn what_ships_is_drawn_above_all_that_only_tests() {
    let (drawn, _) = drawn();
    let shipped = crates().into_iter().filter(|(_, package)| is_in(package, "crates"));
    let shipped: BTreeSet<_> = shipped.map(|(folder, _)| folder).collect();
    assert_eq!(BTreeSet::from_iter(drawn.into_iter().take(shipped.len())), shipped);
}

#[test]
fn every_dependency_is_used() {
    // The code of `api` is generated.
    for (folder, package) in crates().into_iter().filter(|(folder, _)| folder != "api") {
        let path = home(&package);
        for dependency in &package.dependencies {
            let users = match dependency.kind {
                DependencyKind::Normal => sources(&path.join("src")),
                _ => sources(path),
            };
            let name = dependency.rename.as_ref().unwrap_or(&dependency.name).replace('-', "_");
            let is_used = users.iter().any(|(_, text)| text.contains(&format!("{name}::")));
            assert!(is_used, "{folder} does not use {}", dependency.name);
        }
    }
}

/// `release/build` gives every sibling in the workspace's table a version, and Cargo then looks for it among what is published.
#[test]
fn the_sdks_crates_take_no_unpackaged_sibling_from_the_workspace() {
    let packaged = ["protocol", "api", "client"];
    for folder in packaged {
        let manifest = std::fs::read_to_string(root().join(format!("crates/{folder}/Cargo.toml"))).unwrap();
        let inherited = manifest.lines().filter(|line| line.contains("workspace = true"));
        for sibling in inherited.filter_map(|line| line.strip_prefix("epochal-")?.split(['.', ' ']).next()) {
            assert!(packaged.contains(&sibling), "{folder} must name {sibling} by its path");
        }
    }
}
