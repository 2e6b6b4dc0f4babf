//! Changing tokens, callers and certificates while a gateway runs.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, IsCa, KeyIdMethod,
    KeyPair, RevokedCertParams,
};
use rustix::process::Signal;

use super::harness::{Api, Banks, Gateway, column, payment, token_of};
use crate::command::{DEADLINE, until};

const DAY: Duration = Duration::from_secs(86_400);

fn status(api: &Api, path: &str) -> Option<u16> {
    Some(api.send(path, &[], None).ok()?.0)
}

#[test]
fn a_token_is_replaced_with_no_gap_and_a_revoked_one_loses_its_stream_even_in_a_halt() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    let (old, new, bank) = (gateway.api(), gateway.as_caller("next"), banks.path().to_owned());
    let paid = old.post(200, "/v1/payments", "key", &payment("2", "3", "1.00"));
    let mut stream = TcpStream::connect((&*gateway.host, 17600)).unwrap();
    stream.set_read_timeout(Some(DEADLINE)).unwrap();
    write!(stream, "GET /v1/events/stream HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", old.token).unwrap();
    let mut lines = BufReader::new(stream).lines().map(Result::unwrap);

    banks.write("bank.token", &format!("{}\r\n{}\r\n", old.token, new.token));
    until("both are let in", || {
        old.get(200, "/v1/accounts/2");
        status(&new, "/v1/accounts/2") == Some(200)
    });
    assert_eq!(new.post(200, "/v1/payments", "key", &payment("2", "3", "1.00")), paid);
    new.post(200, "/v1/payments", "other", &payment("2", "3", "43.21"));
    assert!(lines.any(|line| line.contains("43.21")), "the reload cut a stream that it left valid");

    let _banks = banks.while_down(|| {
        std::fs::write(bank.join("bank.token"), &new.token).unwrap();
        gateway.signal(Signal::HUP);
        lines.for_each(drop);
        old.get(401, "/v1/accounts/2");
    });
    until("the other is still let in", || status(&new, "/v1/accounts/2") == Some(200));
}

#[test]
fn a_new_caller_gets_all_its_events_and_one_that_is_renamed_pays_no_key_again() {
    let banks = Banks::start();
    let cards = banks.caller("cards", "accounts = [2]");
    let gateway = banks.gateway_with(0, &format!("store = 'store'\n{cards}"));
    let order = payment("2", "10", "5.00");
    gateway.as_caller("cards").post(200, "/v1/payments", "key", &order);

    // Account 10 is another client's, whose feed the gateway has not followed so far.
    gateway
        .edit(&cards, &format!("{cards}{}", banks.caller("audit", "accounts = [2, 10]\nread_only = true")));
    let audit = gateway.as_caller("audit");
    until("it is let in", || status(&audit, "/v1/events") == Some(200));
    assert_eq!(
        column(audit.events().iter().filter(|it| it["kind"] == "transfer"), "change"),
        ["-5.00", "5.00"]
    );

    gateway.edit("name = 'cards'", "name = 'debit'");
    until("it refuses the new name", || gateway.log().contains("add `id = \"cards\"`"));
    assert_eq!(gateway.metric("settings_loaded"), 0);
    gateway.as_caller("cards").post(200, "/v1/payments", "key", &order);

    banks.write("cards.token", &token_of("debit"));
    let debit = gateway.as_caller("debit");
    until("it is let in", || status(&debit, "/v1/accounts/2") == Some(200));
    debit.post(409, "/v1/payments", "key", &order);
    gateway.as_caller("cards").get(401, "/v1/accounts/2");
    assert_eq!((banks.balance(2), gateway.metric("settings_loaded")), (999_500, 1));

    gateway.edit("accounts = [2]\n", "accounts = [2]\nread_only = true\n");
    until("it may only read", || debit.try_post("/v1/payments", "key", &order).unwrap().0 == 403);
    gateway.edit("store =", "stoer =");
    std::fs::remove_file(banks.path().join("cards.token")).unwrap();
    until("its token is gone with the file, whatever is wrong elsewhere", || {
        status(&debit, "/v1/accounts/2") == Some(401)
    });
    audit.get(200, "/v1/accounts/2");
}

#[test]
fn a_power_ends_at_once_though_the_account_that_comes_with_the_change_must_wait() {
    let banks = Banks::start();
    let callers = banks.caller("mint", "accounts = [2]\ntreasury = ['issue']")
        + &banks.caller("cards", "accounts = [3]");
    let gateway = banks.gateway_with(0, &format!("store = 'store'\n{callers}"));
    let ([mint, cards], order) =
        (["mint", "cards"].map(|name| gateway.as_caller(name)), serde_json::json!({}));
    cards.post(200, "/v1/payments", "key", &payment("3", "4", "1.00"));
    let is_held_back = |api: &Api| api.try_post("/v1/payments", "unsound", &order).unwrap().0 == 503;
    let _banks = banks.while_down(|| {
        gateway.edit("accounts = [3]", "accounts = [3, 10]");
        gateway.edit("accounts = [2]\ntreasury = ['issue']", "accounts = [2, 10]");
        until("the caller that has lost a right is held back", || is_held_back(&mint));
        assert!(!is_held_back(&cards), "one that only gains keeps what it had");
    });
    until("both have the account", || {
        [&mint, &cards].map(|api| status(api, "/v1/accounts/10")) == [Some(200); 2]
    });
}

#[test]
fn a_call_that_began_before_its_token_was_revoked_orders_nothing_afterwards() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    let (api, order) = (gateway.api(), payment("2", "10", "5.00").to_string());
    let mut call = TcpStream::connect((&*gateway.host, 17600)).unwrap();
    call.set_read_timeout(Some(DEADLINE)).unwrap();
    let head = format!(
        "Authorization: Bearer {}\r\nIdempotency-Key: late\r\nContent-Length: {}",
        api.token,
        order.len()
    );
    write!(call, "POST /v1/payments HTTP/1.1\r\nHost: gateway\r\nExpect: 100-continue\r\n{head}\r\n\r\n")
        .unwrap();
    let mut lines = BufReader::new(call.try_clone().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "HTTP/1.1 100 Continue");

    banks.write("bank.token", &token_of("next"));
    gateway.signal(Signal::HUP);
    until("it is revoked", || status(&api, "/v1/accounts/2") == Some(401));
    call.write_all(order.as_bytes()).unwrap();
    assert_eq!(lines.nth(1).unwrap(), "HTTP/1.1 503 Service Unavailable");
    assert_eq!(banks.balance(2), 1_000_000);
}

#[test]
fn a_mistake_in_one_callers_token_file_holds_up_no_revocation() {
    let banks = Banks::start();
    let names = ["unread", "copied", "copying", "giving", "taking", "deleted", "removed"];
    let entries = names.map(|name| banks.caller(name, "accounts = [2]"));
    let gateway = banks.gateway_with(0, &format!("store = 'store'\n{}", entries.concat()));
    let file = |name: &str| banks.path().join(format!("{name}.token"));
    std::fs::remove_file(file("deleted")).unwrap();
    std::fs::rename(file("giving"), file("taking")).unwrap();
    std::fs::copy(file("copied"), file("copying")).unwrap();
    std::fs::remove_file(file("unread")).unwrap();
    std::fs::create_dir(file("unread")).unwrap();
    gateway.edit(&entries[6], "");
    until("each token is as good as its file says", || {
        names.map(|name| status(&gateway.as_caller(name), "/v1/accounts/2").unwrap())
            == [200, 200, 401, 503, 401, 401, 401]
    });
    assert_eq!(gateway.metric("settings_loaded"), 0);
}

struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    fn new() -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(rcgen::DnType::CommonName, "authority");
        Self(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    /// A key and its certificate, in PEM.
    fn issue(&self, name: &str, serial: u64, until: SystemTime) -> String {
        let (mut params, key) =
            (CertificateParams::new([name.into()]).unwrap(), KeyPair::generate().unwrap());
        (params.serial_number, params.not_after) = (Some(serial.into()), until.into());
        key.serialize_pem() + &params.signed_by(&key, &self.0).unwrap().pem()
    }

    fn revoke(&self, serials: &[u64]) -> String {
        let (now, revoked) = (SystemTime::now(), |&serial: &u64| RevokedCertParams {
            serial_number: serial.into(),
            revocation_time: SystemTime::now().into(),
            reason_code: None,
            invalidity_date: None,
        });
        let list = CertificateRevocationListParams {
            this_update: now.into(),
            next_update: (now + DAY).into(),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(revoked).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        list.signed_by(&self.0).unwrap().pem().unwrap()
    }

    /// A caller that trusts this authority, and keeps its connection.
    fn caller(&self, gateway: &Gateway, identity: Option<&str>, token: &str) -> Api {
        let address = format!("{}:17600", gateway.host).parse().unwrap();
        let trusted = reqwest::Certificate::from_der(self.0.der()).unwrap();
        let mut http =
            reqwest::Client::builder().no_proxy().tls_certs_only([trusted]).resolve("gateway.test", address);
        if let Some(identity) = identity {
            http = http.identity(reqwest::Identity::from_pem(identity.as_bytes()).unwrap());
        }
        Api {
            http: http.build().unwrap(),
            url: "https://gateway.test:17600".into(),
            token: token.into(),
            ..gateway.api()
        }
    }
}

#[test]
fn a_renewed_certificate_is_served_and_an_expired_one_fails_the_probe() {
    let (banks, authority) = (Banks::start(), Authority::new());
    let (past, future) = (SystemTime::now() - DAY, SystemTime::now() + DAY);
    banks.write("tls.pem", &authority.issue("gateway.test", 1, past));
    let gateway =
        banks.gateway_with(0, "store = 'store'\ntls = { certificate = 'tls.pem', key = 'tls.pem' }");
    let admin = Api { url: format!("http://{}:17601", gateway.host), ..gateway.api() };
    let is_served = || status(&authority.caller(&gateway, None, ""), "/live") == Some(200);
    assert!(!is_served() && admin.get(503, "/health")["certificate"] == false);

    banks.write("tls.pem", &authority.issue("gateway.test", 2, future));
    until("it serves the new one", || is_served() && status(&admin, "/health") == Some(200));
    assert_eq!(
        gateway.metric("certificate_expiry_seconds"),
        future.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs()
    );

    for (wrong, complaint) in [
        (authority.issue("gateway.test", 3, past), "keeping the old certificate"),
        ("cut".into(), "expected a private key"),
    ] {
        banks.write("tls.pem", &wrong);
        gateway.signal(Signal::URG);
        until(complaint, || gateway.log().contains(complaint));
        assert!(is_served());
    }
}

#[test]
fn a_client_certificate_lets_its_caller_in_until_it_expires_or_is_revoked() {
    let (banks, authority, future) = (Banks::start(), Authority::new(), SystemTime::now() + DAY);
    banks.write("tls.pem", &authority.issue("gateway.test", 1, future));
    banks.write("ca.pem", &authority.0.pem());
    banks.write("crl.pem", &authority.revoke(&[]));
    let settings = format!(
        "store = 'store'\ntls = {{ certificate = 'tls.pem', key = 'tls.pem', client_authority = 'ca.pem', client_revocations = 'crl.pem' }}\n\
         [[callers]]\nname = 'core'\ncertificate_name = 'core.test'\naccounts = [2]\n{}",
        banks.caller("both", "certificate_name = 'both.test'\naccounts = [2]")
    );
    let gateway = banks.gateway_with(0, &settings);
    let caller = |name, serial, token: &str| {
        authority.caller(&gateway, Some(&authority.issue(name, serial, future)), token)
    };
    let core = caller("core.test", 2, "");
    core.post(200, "/v1/payments", "key", &payment("2", "3", "1.00"));
    let forged = Authority::new().issue("core.test", 2, future);
    for (nth, (api, expected)) in [
        (caller("other.test", 3, ""), Some(401)),
        (caller("both.test", 4, ""), Some(401)),
        (caller("both.test", 4, &token_of("both")), Some(200)),
        (authority.caller(&gateway, None, &token_of("both")), Some(401)),
        (authority.caller(&gateway, None, &token_of("bank")), Some(200)),
        (authority.caller(&gateway, Some(&forged), ""), None),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(status(&api, "/v1/accounts/2"), expected, "{nth}");
    }

    // Each keeps the connection whose handshake was sound.
    let brief = authority.issue("core.test", 5, SystemTime::now() + Duration::from_secs(5));
    let brief = authority.caller(&gateway, Some(&brief), "");
    assert_eq!(status(&brief, "/v1/accounts/2"), Some(200));
    banks.write("crl.pem", &authority.revoke(&[2]));
    until("the revoked one is refused", || status(&core, "/v1/accounts/2") == Some(401));
    until("the expired one is refused", || status(&brief, "/v1/accounts/2") == Some(401));
    caller("core.test", 6, "").get(200, "/v1/orders/key");
}
