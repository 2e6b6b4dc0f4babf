use std::time::{Duration, Instant};

use epochal_node::{Credential, SOFTWARE, WIRE_VERSION};
use serde_json::Value;

use crate::solo::{BALANCE, Solo, http, http_with};

#[test]
fn the_public_port_serves_no_administration() {
    let solo = Solo::ready();
    for path in ["/", "/metrics", "/live", "/ready", "/status", "/accounts/0"] {
        assert_eq!(solo.admin(path).0, 200, "{path}");
        assert_eq!(http(solo.config.api_listen, &format!("GET {path}"), "").unwrap().0, 404, "{path}");
    }
}

#[test]
fn metrics_and_look_ups_follow_the_ledger() {
    let solo = Solo::ready();
    solo.submit(solo.transfer(0, 5).bytes());
    solo.submit(b"junk");
    let metrics = solo.admin("/metrics").1;
    for line in [
        "position 1.0",
        "voting 1.0",
        r#"member_voting{member="0",name="Solo"} 1"#,
        "wait_seconds_count 1",
        r#"problems_total{code="MALFORMED"} 1"#,
    ] {
        assert!(metrics.contains(&format!("\nepochal_{line}\n")), "{line} is not in {metrics}");
    }
    let look_up = |path| serde_json::from_str::<Value>(&solo.admin(path).1).unwrap();
    assert_eq!(look_up("/accounts/0")["account"]["balance"], BALANCE - 5);
    assert_eq!(look_up("/entries/1")["position"], 1);
    assert_eq!(look_up("/receipts/client:0/0")["entry"], look_up("/entries/1"));
    assert_eq!(look_up("/checkpoints/0")[0]["next"][0], 0);
    assert_eq!(look_up("/status")["status"]["members"][0]["name"], "Solo");
    assert_eq!((solo.admin("/accounts/2").0, solo.admin("/accounts/two").0), (404, 400));
}

fn metric(solo: &Solo, name: &str) -> f64 {
    let page = solo.admin("/metrics").1;
    let value = page.lines().find_map(|line| line.strip_prefix(&format!("epochal_{name} ")));
    value.unwrap_or_else(|| panic!("{name} is not in {page}")).parse().unwrap()
}

#[test]
fn whoever_can_scrape_cannot_thereby_read_a_balance() {
    let mut solo = Solo::founded(|config| {
        _ = config.credentials.insert("desk".into(), Credential::digest("secret").into())
    });
    solo.start();
    let admin = solo.config.admin_listen.unwrap();
    let with_token = |token: &str, path: &str| {
        http_with(admin, &format!("GET {path}"), &format!("authorization: Bearer {token}\r\n"), "").unwrap()
    };
    for path in ["/accounts/0", "/accounts/2", "/entries/1", "/receipts/client:0/0"] {
        assert_eq!([solo.admin(path).0, with_token("guess", path).0], [401, 401], "{path}");
        assert_ne!(with_token("secret", path).0, 401, "{path}");
    }
    assert!(with_token("secret", "/accounts/0").1.contains(&format!(r#""balance":{BALANCE}"#)));
    for path in ["/metrics", "/status", "/checkpoints/0", "/ready"] {
        let (status, page) = solo.admin(path);
        assert!(status == 200 && !page.contains(r#""balance""#), "{path}: {page}");
    }
}

#[test]
fn transfers_are_counted_one_by_one_and_refusals_by_their_reason() {
    let solo = Solo::ready();
    solo.submit(solo.batch(0, 1, 3).bytes());
    // The account can afford only two of these five.
    solo.submit(solo.batch(1, BALANCE / 5 * 2, 5).bytes());
    solo.submit(solo.transfer(2, BALANCE).bytes());
    assert_eq!(metric(&solo, "transfers_total"), 5.0);
    assert_eq!(metric(&solo, r#"refusals_total{reason="insufficient_funds"}"#), 4.0);
    let overview: Value = serde_json::from_str(&solo.admin("/status").1).unwrap();
    let seconds = overview["pulse"].as_array().unwrap().iter();
    assert_eq!(seconds.map(|second| second["transfers"].as_u64().unwrap()).sum::<u64>(), 5);
}

#[test]
fn versions_and_disks_are_reported() {
    let solo = Solo::ready();
    solo.submit(solo.transfer(0, 5).bytes());
    assert_eq!(
        metric(&solo, &format!(r#"member_software{{member="0",name="Solo",version="{SOFTWARE}"}}"#)),
        1.0
    );
    assert_eq!(metric(&solo, r#"member_wire_version{member="0",name="Solo"}"#), f64::from(WIRE_VERSION));
    for folder in ["data", "keys"] {
        let of_folder = |name: &str| metric(&solo, &format!(r#"disk_{name}{{folder="{folder}"}}"#));
        assert!(of_folder("sync_seconds_count") > 0.0);
        assert!((1.0..of_folder("size_bytes")).contains(&of_folder("free_bytes")));
    }
}

#[test]
fn the_archive_lags_while_it_fails_and_catches_up_when_it_works() {
    let mut solo = Solo::founded(|config| {
        (config.history.archive, config.history.segment_kib) = (Some("archive".into()), 1);
    });
    solo.start();
    let await_lag = |solo: &Solo, is_wanted: fn(f64) -> bool| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !is_wanted(metric(solo, "archive_lag_entries")) {
            assert!(Instant::now() < deadline, "the lag never changed");
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    let (archive, aside) = (solo.home.path().join("archive"), solo.home.path().join("aside"));
    std::fs::rename(&archive, &aside).unwrap();
    std::fs::write(&archive, "a file is in the way").unwrap();
    (0..8).for_each(|sequence| _ = solo.submit(solo.batch(sequence, 1, 100).bytes()));
    await_lag(&solo, |entries| entries >= 4.0);

    solo.halt();
    std::fs::remove_file(&archive).unwrap();
    std::fs::rename(&aside, &archive).unwrap();
    solo.start();
    await_lag(&solo, |entries| entries == 0.0);
}
