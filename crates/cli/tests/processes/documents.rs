//! The guides, run as they stand.

use tempfile::TempDir;

use crate::command::{self, Child};
use crate::localnet;
use crate::manual::blocks;
use crate::shell::{shell, succeeds};

/// Runs a guide's `sh` blocks beside a localnet.
fn follow(guide: &str) -> (TempDir, Child, String) {
    let folder = TempDir::new().unwrap();
    let (localnet, ..) = localnet::start(folder.path());
    let printed = succeeds(shell(folder.path(), &blocks(guide, "sh")));
    (folder, localnet, printed)
}

#[test]
fn the_tutorial_works() {
    let (folder, _localnet, printed) = follow("docs/start/first-payment.md");
    // It pays 2.50, 19.99, 1.00 and 5.00, after the localnet's own 1.00.
    assert_eq!(command::json(folder.path(), "balance 1")["balance"], 1_000_100 + 250 + 1_999 + 100 + 500);
    for expected in [
        "client:0 #1 pays 2.50 EUR from account 0 to account 1",
        "holds 10003.50 EUR",
        "exit status 1",
        "refused: the account holds less than the amount",
        "exit status 3",
        r#""status": "done""#,
        "The log is sound",
    ] {
        assert!(printed.contains(expected), "no `{expected}` in:\n{printed}");
    }
}

#[test]
fn the_guides_to_paying_work() {
    let (folder, _localnet, printed) = follow("docs/pay/paying.md");
    for guide in ["docs/pay/payroll.md", "docs/operate/old-keys.md"] {
        succeeds(shell(folder.path(), &blocks(guide, "sh")));
    }
    assert_eq!(command::json(folder.path(), "balance 6")["balance"], 1_000_000 + 30_000);
    assert_eq!(command::json(folder.path(), "balance 1")["balance"], 1_000_355 + 1_999);
    assert!(printed.contains("3f2b8c1e9a474d05b6e371c0d2a94f58  from 0"), "{printed}");
}

#[test]
fn the_guide_for_banks_works() {
    let (folder, _localnet, printed) = follow("docs/pay/banking.md");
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
    let (folder, _localnet, printed) = follow("docs/pay/iso20022.md");
    assert_eq!(command::json(folder.path(), "balance 10")["balance"], 1999);
    assert_eq!(printed.matches("<TxSts>ACSC</TxSts>").count(), 2, "{printed}");
    assert!(printed.contains(">9980.01</Amt>"), "{printed}");
}

#[test]
fn the_guide_to_the_scheme_works() {
    // The guide closes the day ten seconds from now, which must be before midnight.
    command::until("it is not midnight", || epochal_client::now().0 / 1_000_000 % 86_400 < 86_400 - 25);
    let (_folder, _localnet, printed) = follow("docs/operate/scheme.md");
    for expected in [
        r#"18:00 in "Europe/Berlin" (UTC+01:00, and UTC+02:00 from 02:00 on the last Sunday of March to 03:00 on the last"#,
        "largest amount  5000.00 EUR",
        r#""balance":"9750.00","held":"0.00","booked":"9750.00""#,
        r#""opening":"10000.00","closing":"9750.00""#,
        "<LastPgInd>true</LastPgInd>",
        "payee_signed_off",
        "above_payment_cap",
        "lets client 0 pay 1000.00 EUR at a time",
        "Member 1 \"bank-1\"",
        "participant     SMALFRPPXXX \"Small Bank\"",
        "it is client 2",
    ] {
        assert!(printed.contains(expected), "no `{expected}` in:\n{printed}");
    }
    assert!(!printed.contains(r#""error""#), "{printed}");
}

#[test]
fn the_recipes_work() {
    let (folder, _localnet, printed) = follow("docs/pay/recipes.md");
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
    let (_folder, _localnet, printed) = follow("docs/operate/auditing.md");
    assert_eq!(printed.matches("The log is sound").count(), 3, "{printed}");
}
