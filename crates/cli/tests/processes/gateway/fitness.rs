//! A gateway takes orders, or else says that it cannot before any comes.

use rustix::process::Signal;

use super::guide::STOP_JOBS;
use super::harness::{Banks, payment};
use super::postgres::Postgres;
use crate::command::{fails, succeeds, until};
use crate::shell;

#[test]
fn an_idle_gateway_is_unhealthy_while_its_key_is_replaced_or_revoked() {
    let banks = Banks::start();
    let run = |line: &str| succeeds(banks.path(), line);
    let [own, other] = ["keygen own.key", "keygen other.key"].map(run);
    std::fs::rename(banks.path().join("own.key"), banks.path().join("client-1.key")).unwrap();
    let gateway = banks.gateway(1);
    let [own, other] = [own, other].map(|key| format!("rotate-client 1 {key}"));
    for (change, status) in [(&*own, 200), (&other, 503), (&own, 200), ("revoke-client 1", 503)] {
        run(&format!("member {change} --as 1 --key localnet/operator-1.key"));
        until("its health shows that", || gateway.api().send("/health", &[], None).unwrap().0 == status);
    }
}

#[test]
fn a_gateway_outlives_sighup() {
    let banks = Banks::start();
    let gateway = banks.gateway(0);
    gateway.signal(Signal::HUP);
    gateway.api().post(200, "/v1/payments?wait=60", "key", &payment("2", "3", "1.00"));
}

fn configure(banks: &Banks, store: &str) {
    banks.write(
        "gateway.toml",
        &format!("listen = '127.0.0.1:0'\n{store}\n{}", banks.caller("bank", "clients = [0]")),
    );
}

#[test]
fn a_gateway_does_not_start_behind_a_pooler_in_transaction_mode() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    let (_pooler, store) = postgres.pooler_in_mode("transaction");
    configure(&banks, &store);
    fails(banks.path(), "gateway --profile bank-0.toml", 1, "pool_mode = session");
}

/// A PKCS #11 module that is `MODULE`, but takes 0.25 s for each signature. A list of functions is a version and 68 pointers.
const SLOW_MODULE: &str = r#"
#include <dlfcn.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>
enum { SIGN = 44 };
static void *own[69], **real;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long sign(long session, void *data, long length, void *signature, void *size) {
    pthread_mutex_lock(&lock); usleep(250000); pthread_mutex_unlock(&lock);
    return ((typeof(&sign)) real[SIGN])(session, data, length, signature, size);
}
long C_GetFunctionList(void ***list) {
    long status = ((typeof(&C_GetFunctionList)) dlsym(dlopen(MODULE, RTLD_NOW), "C_GetFunctionList"))(&real);
    *list = memcpy(own, real, sizeof own);
    own[SIGN] = sign;
    return status;
}
"#;

#[test]
fn a_slow_hardware_module_does_not_outlast_the_limit_on_an_idle_transaction() {
    let (banks, postgres) = (Banks::start(), Postgres::new());
    configure(&banks, &postgres.setting());
    banks.write("slow.c", SLOW_MODULE);
    let script = r#"
        cc -shared -fPIC -DMODULE="\"$MODULE\"" -o slow.so slow.c
        mkdir tokens; echo "directories.tokendir = $PWD/tokens" > softhsm.conf; echo 246810 > secret
        export SOFTHSM2_CONF=softhsm.conf EPOCHAL_PASSPHRASE_FILE=secret
        softhsm2-util --init-token --free --label bank --so-pin 135790 --pin 246810
        key="pkcs11:token=bank;object=client?module-path=$PWD/slow.so"
        epochal member rotate-client 0 $(epochal keygen "$key") --as 0 --key localnet/operator-0.key
        sed -i "s|localnet/client.key|$key|" bank-0.toml
        epochal gateway --profile bank-0.toml --json > started &
        while kill -0 $! && [ ! -s started ]; do sleep 0.1; done
        seq 40 | xargs -P 40 -I @ curl -fsS -H "Authorization: Bearer $(cat bank.token)" -H 'Idempotency-Key: @' \
            "$(jq -r .url started)/v1/payments?wait=60" -d '{"from": "2", "to": "10", "amount": "1", "currency": "EUR"}'
    "#;
    let mut shell = shell::shell(banks.path(), &(STOP_JOBS.to_owned() + script));
    shell.env("MODULE", crate::keys::MODULES.iter().find(|path| std::fs::exists(path).unwrap()).unwrap());
    shell::succeeds(shell);
    assert_eq!(banks.balance(10), 1_004_000);
}
