use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use epochal_api::GetStatusRequest;
use epochal_api::ledger_client::LedgerClient;
use epochal_client::{Client, Network, Options};
use epochal_node::{ApiTls, Credential, Grant};
use epochal_protocol::{AccessKey, Audience, LightClient, Position};
use tonic::transport::{Certificate, Channel, ClientTlsConfig};

use crate::solo::{Solo, http_with};

#[tokio::test]
async fn outside_a_localnet_only_a_credential_over_tls_is_served() {
    let credential = Credential::generate();
    let mut solo = Solo::founded(|config| {
        config.localnet = false;
        config.api_tls = Some(ApiTls { certificate: "api.crt".into(), key: "api.key".into() });
        config.credentials.insert("payroll".into(), Credential::digest(credential.secret()).into());
    });
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (pem, key_file) = (issued.cert.pem(), solo.home.path().join("api.key"));
    std::fs::write(solo.home.path().join("api.crt"), &pem).unwrap();
    std::fs::write(&key_file, issued.signing_key.serialize_pem()).unwrap();
    std::fs::set_permissions(&key_file, PermissionsExt::from_mode(0o600)).unwrap();
    solo.start();
    let url = format!("https://{}", solo.config.api_listen);
    let key = AccessKey::parse(credential.secret()).unwrap();
    let token_for = |url: &str| key.token_for(&Audience::of(url).unwrap()).to_string();
    // Nothing is served in the clear, not even for the right token.
    for headers in [String::new(), format!("authorization: Bearer {}\r\n", token_for(&url))] {
        let (status, said) = http_with(solo.config.api_listen, "GET /v1/get_status", &headers, "").unwrap();
        assert!(status == 401 && said.contains("needs TLS"), "{said}");
    }
    // That is the year 4096, until which rcgen's certificates last.
    assert!(
        solo.admin("/metrics").1.contains("\nepochal_certificate_expiry_timestamp_seconds 67090118400\n")
    );

    let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&pem));
    let target = Channel::from_shared(url.clone()).unwrap().tls_config(tls).unwrap();
    // None of what another bank learns of the credential, nor the key itself, is a token here.
    let (digest, elsewhere) = (Credential::digest(credential.secret()), token_for("https://b.example:7200"));
    let known = [digest.to_string(), key.0.public().to_string(), elsewhere, credential.secret().into()];
    let malformed = ["", "Bearer ", "Bearer guess", &token_for(&url)].map(String::from);
    for offered in malformed.into_iter().chain(known.map(|text| format!("Bearer {text}"))) {
        let channel = target.connect().await.unwrap();
        let mut request = tonic::Request::new(GetStatusRequest::default());
        request.metadata_mut().insert("authorization", offered.parse().unwrap());
        let refusal = LedgerClient::new(channel).get_status(request).await.unwrap_err();
        assert_eq!(refusal.code(), tonic::Code::Unauthenticated);
    }

    let network = Network::new(LightClient::new(solo.home.trusted().unwrap().checkpoint).unwrap());
    let options = Options { token: Some(credential.secret().into()), ca_pem: Some(pem.into()) };
    let client = Client::new(network, vec![url], options);
    let saved = client.submit(&solo.transfer(0, 5), Duration::from_secs(60)).await.unwrap();
    assert_eq!(saved.entry.position, Position(1));
}

#[test]
fn a_localnet_that_lists_credentials_asks_for_one() {
    let mut solo = Solo::founded(|config| {
        _ = config.credentials.insert("payroll".into(), Credential::digest("x").into())
    });
    solo.start();
    assert_eq!(solo.post("get_status", "").0, 401);
}

#[test]
fn the_metrics_say_when_the_first_valid_token_expires() {
    let mut solo = Solo::founded(|config| {
        for (token, seconds) in [("expired", 1), ("sooner", 8_000_000_000), ("later", 9_000_000_000)] {
            let expires = Some(std::time::UNIX_EPOCH + Duration::from_secs(seconds));
            config.credentials.insert(token.into(), Grant { expires, ..Credential::digest(token).into() });
        }
    });
    solo.start();
    let metrics = solo.admin("/metrics").1;
    for line in ["epochal_credential_expiry_timestamp_seconds 8000000000", "epochal_own_key_changes 0"] {
        assert!(metrics.contains(line), "{metrics}");
    }
}

#[test]
fn a_token_is_taken_for_each_name_that_the_config_gives_the_node_and_for_no_other() {
    let credential = Credential::generate();
    let mut solo = Solo::founded(|config| {
        config.api_url = Some("https://a.example:7200".into());
        config.api_aliases = vec!["https://inside.a.example".into()];
        config.credentials.insert("payroll".into(), Credential::digest(credential.secret()).into());
    });
    solo.start();
    let status = |host: &str| {
        let audience = Audience::of(&format!("https://{host}")).unwrap();
        let token = AccessKey::parse(credential.secret()).unwrap().token_for(&audience);
        let headers = format!("host: {host}\r\nauthorization: Bearer {token}\r\n");
        http_with(solo.config.api_listen, "GET /v1/get_status", &headers, "").unwrap().0
    };
    let hosts =
        ["a.example:7200", "b.example:7200", "inside.a.example:443", "a.example:7201", "a.example:7200"];
    assert_eq!(hosts.map(status), [200, 401, 200, 401, 200]);
}
