//! A bank must be able to ship Epochal under Apache-2.0, with nothing asked of it but notices.

use spdx::{Expression, ParseMode};

use crate::workspace;

const ALLOWED: [&str; 11] = [
    "0BSD",
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSL-1.0",
    "CC0-1.0",
    "CDLA-Permissive-2.0",
    "ISC",
    "MIT",
    "Unicode-3.0",
    "Zlib",
];

fn is_allowed(licence: &str) -> bool {
    // Older crates write `MIT/Apache-2.0`.
    Expression::parse_mode(licence, ParseMode::LAX).is_ok_and(|expression| {
        expression.evaluate(|term| term.license.id().is_some_and(|id| ALLOWED.contains(&id.name)))
    })
}

#[test]
fn every_dependency_has_a_permissive_licence() {
    let packages = workspace::everything().packages;
    let refused = packages.iter().filter(|package| !package.license.as_deref().is_some_and(is_allowed));
    let refused: Vec<_> = refused.map(|package| (package.name.as_str(), &package.license)).collect();
    assert!(refused.is_empty(), "do without these, or read their licences and allow them: {refused:?}");
}

#[test]
fn a_licence_that_is_not_allowed_passes_only_as_an_alternative() {
    assert!(is_allowed("Apache-2.0 OR GPL-2.0-only"));
    assert!(!is_allowed("Apache-2.0 AND GPL-2.0-only") && !is_allowed("see LICENSE"));
}
