//! What `docs/pay/gateway.md` shows, and what it says of keys.

use tempfile::TempDir;

use super::harness::{Banks, payment, text};
use crate::manual::blocks;
use crate::shell::{shell, succeeds};
use crate::{command, localnet};

pub const STOP_JOBS: &str = "trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n";

#[test]
fn the_guide_works() {
    let folder = TempDir::new().unwrap();
    let _localnet = localnet::start(folder.path());
    let printed =
        succeeds(shell(folder.path(), &(STOP_JOBS.to_owned() + &blocks("docs/pay/gateway.md", "sh"))));
    let balance = |account| command::json(folder.path(), &format!("balance {account}"))["balance"].take();
    assert_eq!([1, 2, 10].map(balance), [1_003_099, 997_000, 3_000], "{printed}");
    assert!(
        printed.contains(r#"["hold","accept","return"]"#) && !printed.contains(r#""error""#),
        "{printed}"
    );
}

#[test]
fn a_gateway_signs_in_a_hardware_module_and_opens_details_with_an_encrypted_key() {
    let banks = Banks::start();
    let caller = banks.caller("bank", "clients = [0]");
    banks.write(
        "gateway.toml",
        &format!("listen = '127.0.0.1:0'\nstore = 'store'\ndecryption_keys = ['details.pem']\n{caller}"),
    );
    let script = r#"
        mkdir tokens; echo "directories.tokendir = $PWD/tokens" > softhsm.conf; echo 246810 > secret
        export SOFTHSM2_CONF=softhsm.conf EPOCHAL_PASSPHRASE_FILE=secret
        softhsm2-util --init-token --free --label bank --so-pin 135790 --pin 246810
        key="pkcs11:token=bank;object=client?module-path=$MODULE" operator="--as 0 --key localnet/operator-0.key"
        epochal member rotate-client 0 $(epochal keygen "$key") $operator
        epochal member set-encryption-key $(epochal keygen --encryption --encrypt details.pem) $operator
        sed -i "s|localnet/client.key|$key|" bank-0.toml
        epochal gateway --profile bank-0.toml --json > started &
        while kill -0 $! && [ ! -s started ]; do sleep 0.1; done
        call() { curl -fsS -H "Authorization: Bearer $(cat bank.token)" "$(jq -r .url started)$1" "${@:2}"; }
        call /v1/payments -H 'Idempotency-Key: k' -d '{"from": "2", "to": "10", "amount": "1", "currency": "EUR", "details": "sealed"}'
        call /v1/events
    "#;
    let mut shell = shell(banks.path(), &(STOP_JOBS.to_owned() + script));
    shell.env("MODULE", crate::keys::MODULES.iter().find(|path| std::fs::exists(path).unwrap()).unwrap());
    assert!(succeeds(shell).contains(r#""details":"sealed""#));
    assert_eq!(banks.balance(10), 1_000_100);
}

#[test]
fn an_order_under_a_replaced_key_is_pending_with_its_cause_until_it_is_voided() {
    let banks = Banks::start();
    let (mut gateway, run) = (banks.gateway(0), |line: &str| command::succeeds(banks.path(), line));
    gateway.api().post(200, "/v1/payments", "before", &payment("2", "10", "1.00"));
    run(&format!("member rotate-client 0 {} --as 0 --key localnet/operator-0.key", run("keygen new.key")));
    let pending = gateway.api().post(202, "/v1/payments", "key", &payment("2", "10", "1.00"));
    assert!(text(&pending["message"]).contains("validator(s)"), "{pending}");
    run(&format!("void client:0 {} --key new.key", pending["sequence"]));
    // Only a gateway that can sign can put the call-off into the log.
    gateway.api().get(202, "/v1/orders/key");
    std::fs::copy(banks.path().join("new.key"), banks.path().join("localnet/client.key")).unwrap();
    gateway.stop();
    gateway.start();
    assert_eq!(gateway.api().get(402, "/v1/orders/key")["status"], "called_off");
}
