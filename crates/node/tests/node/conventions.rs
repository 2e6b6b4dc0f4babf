//! What other systems expect of a service: renewed certificates, deadlines and formats of metrics.

use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant, SystemTime};

use epochal_api::GetLogRequest;
use epochal_api::ledger_client::LedgerClient;
use epochal_node::{ApiTls, Credential};

use crate::solo::{Solo, http_with};

fn metric(solo: &Solo, name: &str) -> f64 {
    let page = solo.admin("/metrics").1;
    page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).expect(name)
}

fn until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "it never happened");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_certificate_replaces_a_good_one_only_while_it_is_valid() {
    let mut solo = Solo::founded(|config| {
        config.api_tls = Some(ApiTls { certificate: "api.crt".into(), key: "api.key".into() });
    });
    let (key, home) = (rcgen::KeyPair::generate().unwrap(), solo.home.clone());
    std::fs::write(home.path().join("api.key"), key.serialize_pem()).unwrap();
    std::fs::set_permissions(home.path().join("api.key"), PermissionsExt::from_mode(0o600)).unwrap();
    let issue = |from: u64, to: u64| {
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        [params.not_before, params.not_after] =
            [from, to].map(|at| (SystemTime::UNIX_EPOCH + Duration::from_secs(at)).into());
        std::fs::write(home.path().join("api.crt"), params.self_signed(&key).unwrap().pem()).unwrap();
    };
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let good = now() + 10_000;
    issue(0, good);
    solo.start();
    let served = || metric(&solo, "epochal_certificate_expiry_timestamp_seconds") as u64;
    // The second edit is applied only after the node has tried the certificate along with the first.
    let reload = |round: &str| {
        for name in [format!("{round} 1"), format!("{round} 2")] {
            home.set_credential(&name, Some(Credential::digest(&name).into())).unwrap();
            until(|| home.has_applied_config() == Some(true));
        }
    };
    for (from, to) in [(0, now() - 1), (good, good + 1)] {
        issue(from, to);
        reload(&to.to_string());
        assert_eq!(served(), good);
    }
    let soon = now() + 5;
    issue(soon, good + 2);
    until(|| served() == good + 2);
    assert!(now() >= soon);
}

#[tokio::test]
async fn following_the_log_ends_at_the_calls_deadline() {
    let solo = Solo::ready();
    let mut client = LedgerClient::connect(format!("http://{}", solo.config.api_listen)).await.unwrap();
    let mut request = tonic::Request::new(GetLogRequest { from: 1, ..Default::default() });
    request.set_timeout(Duration::from_secs(2));
    let mut pages = client.follow_log(request).await.unwrap().into_inner();
    let ended = tokio::time::timeout(Duration::from_secs(60), pages.message()).await.unwrap();
    assert_eq!(ended.unwrap_err().code(), tonic::Code::DeadlineExceeded);
}

#[test]
fn metrics_come_in_the_format_that_is_asked_for_and_say_when_the_node_started() {
    let before = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let solo = Solo::ready();
    assert!(metric(&solo, "epochal_start_timestamp_seconds") >= before);
    let page = |accept: &str| {
        http_with(solo.config.admin_listen.unwrap(), "GET /metrics", &format!("accept: {accept}\r\n"), "")
            .unwrap()
            .1
    };
    let (open, plain) = (page("application/openmetrics-text;version=1.0.0,text/plain;q=0.5"), page("*/*"));
    assert!(open.contains("# TYPE epochal_build info\n") && open.ends_with("# EOF\n"));
    for line in ["# TYPE epochal_build_info gauge\n", "# TYPE epochal_unauthorized_total counter\n"] {
        assert!(plain.contains(line) && !plain.contains("# EOF"), "{plain}");
    }
}
