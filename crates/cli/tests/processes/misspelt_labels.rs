//! A slip in a file of certificates must not widen who may pass for an endpoint.

use epochal_client::Options;

/// The certificates for `url`, if the file has one bank's under this label. `None` stands for the system's authorities.
fn accepted(label: &str, url: &str) -> Option<String> {
    let file = format!("{label}\n-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n");
    Options { token: None, ca_pem: Some(file.into()) }.certificates_for(url)
}

#[test]
fn two_slips_in_a_label_make_no_banks_certificate_an_authority() {
    let for_another = accepted("endpiont a:1", "https://b:1").unwrap_or_default();
    assert!(!for_another.contains("AAAA"), "one bank can pass for another");
}

#[test]
fn a_misspelt_host_does_not_leave_its_endpoint_to_the_systems_authorities() {
    let accepted = accepted("endpoint: https://bnak:1", "https://bank:1");
    assert!(accepted.is_some(), "any public authority can vouch for it");
}

#[test]
fn a_wrong_port_does_not_leave_its_endpoint_to_the_systems_authorities() {
    let accepted = accepted("endpoint: https://bank:2", "https://bank:1");
    assert!(accepted.is_some(), "any public authority can vouch for it");
}

#[test]
fn a_wrong_letter_does_not_leave_its_endpoint_to_the_systems_authorities() {
    let accepted = accepted("endpoint: https://bank-b:1", "https://bank-a:1");
    assert!(accepted.is_some(), "any public authority can vouch for it");
}

#[test]
fn an_endpoint_with_no_label_is_refused_with_the_lines_to_add() {
    let file = |more: &str| Options {
        token: None,
        ca_pem: Some(format!("endpoint: https://bank-b:1\n{more}").into()),
    };
    let why = file("").check_endpoint("https://bank-a:1").unwrap_err();
    let lines = Vec::from_iter(why.split('`').skip(1).step_by(2)).join("\n");
    assert_eq!(lines, "endpoint: https://bank-a:1\nauthorities: system");
    assert_eq!(file(&lines).check_endpoint("https://bank-a:1"), Ok(()));
    assert_eq!(file(&lines).certificates_for("https://bank-a:1"), None);
}
