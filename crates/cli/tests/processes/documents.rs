//! The guides, run as they stand, and every document's links.

use std::fs;

use tempfile::TempDir;

use crate::command::{self, Child};
use crate::localnet;
use crate::manual::{blocks, documents};
use crate::shell::{shell, succeeds};

/// Runs a guide's `sh` blocks beside a localnet.
fn follow(guide: &str) -> (TempDir, Child, String) {
    let folder = TempDir::new().unwrap();
    let (localnet, ..) = localnet::start(folder.path());
    let printed = succeeds(shell(folder.path(), &blocks(guide, "sh")));
    (folder, localnet, printed)
}

#[test]
fn the_guide_to_paying_works() {
    let (folder, _localnet, printed) = follow("docs/paying.md");
    assert_eq!(command::json(folder.path(), "balance 1")["balance"], 1_000_355 + 1_999);
    assert!(printed.contains("3f2b8c1e9a474d05b6e371c0d2a94f58  from 0"), "{printed}");
}

#[test]
fn the_guide_for_banks_works() {
    let (folder, _localnet, printed) = follow("docs/banking.md");
    let balance = |account| command::json(folder.path(), &format!("balance {account}"))["balance"].take();
    assert_eq!([1, 2, 3, 4, 5, 6].map(balance), [991_100, 500_000, 0, 500_000, 993_000, 1_005_000]);
    for expected in [
        "BIC             BANKDEFFXXX",
        "<Nm>A. Payee</Nm>",
        "for the reason AC04",
        "above_daily_cap",
        "not_approved",
        "net_debit",
        "not_queued",
    ] {
        assert!(printed.contains(expected), "no `{expected}` in:\n{printed}");
    }
}

#[test]
fn the_guide_to_iso_20022_works() {
    let (folder, _localnet, printed) = follow("docs/iso20022.md");
    assert_eq!(command::json(folder.path(), "balance 10")["balance"], 1999);
    assert_eq!(printed.matches("<TxSts>ACSC</TxSts>").count(), 2, "{printed}");
    assert!(printed.contains(">9980.01</Amt>"), "{printed}");
}

#[test]
fn the_recipes_work() {
    let (folder, _localnet, printed) = follow("docs/recipes.md");
    // It got 500, redeemed 100, got 19.99, refunded 5, sold 100 for francs, paid 1, and got 2.50 the next day.
    assert_eq!(
        command::json(folder.path(), "balance 10")["balance"],
        50_000 - 10_000 + 1_999 - 500 - 10_000 - 100 + 250
    );
    assert_eq!(command::json(folder.path(), "balance 11")["balance"], 9_400);
    for expected in
        ["debits_frozen", "late", ",,closing,,,,,,313.99,EUR", ",,opening,,,,,,313.99,EUR", "94.00 CHF"]
    {
        assert!(printed.contains(expected), "no `{expected}` in:\n{printed}");
    }
}

#[test]
fn the_guide_to_auditing_works() {
    let (_folder, _localnet, printed) = follow("docs/auditing.md");
    assert_eq!(printed.matches("The log is sound").count(), 3, "{printed}");
}

#[test]
fn every_link_leads_somewhere() {
    let anchor = |heading: &str| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.replace(|c: char| !c.is_alphanumeric() && c != '-', "")
    };
    for document in documents() {
        let text = fs::read_to_string(&document).unwrap();
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (file, section) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { document.clone() } else { document.with_file_name(file) };
            let has_section =
                |text: String| text.lines().any(|line| line.starts_with('#') && anchor(line) == section);
            let leads =
                target.exists() && (section.is_empty() || has_section(fs::read_to_string(target).unwrap()));
            assert!(leads, "{document:?}: {link}");
        }
    }
}
