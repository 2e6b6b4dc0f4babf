//! A payment has one status in ISO 20022, whoever asks and however, and a final one stays.

use std::thread;

use epochal_iso20022::samples::*;

use super::harness::{Api, Banks, Gateway, column};
use super::iso20022::{
    A, B, STRANGER, about_received, all, hold_as_stranger, inbox, one, post, send, set_bic, statuses, to,
    two_banks,
};
use crate::command::succeeds;

/// The statuses, and how many of them stand beside a UETR.
fn with_uetrs(api: &Api, options: &str, message: &str) -> (String, usize) {
    let report = post(api, &format!("wait=60&{options}"), message);
    (statuses(&report), all(&report, "OrgnlUETR").len())
}

fn lose_store(banks: &Banks, gateway: &mut Gateway, bank: usize) {
    gateway.kill();
    std::fs::remove_dir_all(banks.path().join(format!("store-{bank}"))).unwrap();
    gateway.start();
}

pub fn naming(ids: &str, message: &str) -> String {
    message.replace("<OrgnlUETR>", &format!("{ids}<OrgnlUETR>"))
}

#[test]
fn a_rejection_holds_for_every_caller_and_spelling_and_after_the_store_is_lost() {
    let banks = Banks::start();
    let mut gateways = [0, 1].map(|bank| {
        let twin = banks.caller("twin", &format!("clients = [{bank}]"));
        banks.gateway_with(bank, &format!("store = 'store-{bank}'\n{twin}"))
    });
    let ([a, b], twins) =
        (gateways.each_ref().map(Gateway::api), gateways.each_ref().map(|it| it.as_caller("twin")));
    let (early_return, misrouted) =
        (pacs004("R-1", &uetr(1), "1.00"), one(2, "10.50").replace(B, "OTHRDEFF"));
    let rejected = (String::from("RJCT CNOR"), 1);
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    assert_eq!(send(&b, &early_return), "RJCT NOOR");
    assert_eq!(with_uetrs(&a, "", &misrouted), rejected);
    assert_eq!(with_uetrs(&a, "", &one(3, "1.00").replace("SLEV", "?")), ("RJCT FF01".into(), 1));
    assert_eq!(send(&a, &one(3, "1.00")), "RJCT FF01");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    set_bic(&banks, 1, "OTHRDEFF");
    for is_lost in [false, true] {
        if is_lost {
            gateways.iter_mut().enumerate().for_each(|(bank, gateway)| lose_store(&banks, gateway, bank));
        }
        assert_eq!(with_uetrs(&twins[0], "", &pacs028(&uetr(2))), rejected);
        assert_eq!(with_uetrs(&twins[0], "", &misrouted), rejected);
        assert_eq!(with_uetrs(&a, "account=0", &misrouted), rejected);
        assert_eq!(with_uetrs(&a, "", &misrouted.replace("10.50", "10.5")), rejected);
        assert_eq!(send(&twins[1], &early_return), "RJCT NOOR");
        assert_eq!(with_uetrs(&twins[0], "", &one(1, "5")), ("ACSC".into(), 1));
    }
    assert_eq!(column(&inbox(&b), "type"), ["pacs.008", "pacs.002"]);
    assert_eq!(banks.balance(10), 1_000_500);
}

#[test]
fn of_a_sound_copy_and_a_flawed_one_at_once_no_uetr_is_both_rejected_and_delivered() {
    let (_banks, _gateways, [a, b]) = two_banks();
    let copies = [B, "NONEDEFF"].map(|bank| {
        pacs008("M-1", &Vec::from_iter((0..50).map(|number| transfer(&uetr(number), "1.00", A, bank))))
    });
    let reports = thread::scope(|scope| {
        copies
            .each_ref()
            .map(|copy| scope.spawn(|| post(&a, "wait=60", copy)))
            .map(|call| call.join().unwrap())
    });
    let (reports, offers) = (reports.concat(), inbox(&b));
    let rejections = reports.split("<TxInfAndSts>").filter(|status| all(status, "TxSts") == ["RJCT"]);
    let rejected = Vec::from_iter(rejections.flat_map(|status| all(status, "OrgnlUETR")));
    for uetr in (0..50).map(uetr) {
        assert_ne!(rejected.contains(&&*uetr), column(&offers, "uetr").contains(&&*uetr), "{uetr}");
    }
}

#[test]
fn flawed_copies_in_the_message_of_a_payment_are_refused_without_its_uetr() {
    let (_banks, _gateways, [a, _]) = two_banks();
    let sound = transfer(&uetr(1), "1.00", A, B);
    let message = pacs008("M-1", &[sound.clone(), sound.replace("SLEV", "?"), sound.replace(B, "NONEDEFF")]);
    assert_eq!(with_uetrs(&a, "", &message), ("ACSP, RJCT FF01, RJCT AM05".into(), 1));
}

#[test]
fn a_settled_payment_and_a_settled_return_stay_so_when_their_bank_moves_to_another_account() {
    let (banks, [mut payer, _payee], [a, b]) = two_banks();
    let (message, pay_back) = (one(1, "5.00"), pacs004("R-1", &uetr(2), "1.00"));
    assert_eq!([send(&a, &message), send(&b, &pacs009(&uetr(2), "2.00", B, A))], ["ACSP"; 2]);
    assert_eq!([send(&b, &pacs002(&[uetr(1)], None)), send(&a, &pacs002(&[uetr(2)], None))], ["ACSC"; 2]);
    assert_eq!(send(&a, &pay_back), "ACSC");
    succeeds(banks.path(), "member set-settlement-accounts 3 --as 0 --key localnet/operator-0.key");
    payer.kill();
    let settings = "decryption_keys = ['localnet/encryption-0.key']\nstore = 'store-0'\n".to_owned();
    let moved =
        Gateway::new(banks.path(), "bank-0.toml", &(settings + &banks.caller("bank", "accounts = [3]")));
    assert_eq!([&message, &pay_back].map(|again| send(&moved.api(), again)), ["ACSC"; 2]);
    assert_eq!(with_uetrs(&moved.api(), "", &one(1, "6.00")), ("RJCT AM05".into(), 0));
    assert_eq!(banks.balance(3), 1_000_000);
}

#[test]
fn an_enquiry_about_an_onward_leg_never_gets_the_status_of_the_leg_that_was_received() {
    let (_banks, _gateways, [a, b]) = two_banks();
    assert_eq!(send(&a, &pacs009(&uetr(1), "5.00", A, B)), "ACSP");
    assert_eq!(send(&b, &pacs002(&[uetr(1)], None)), "ACSC");
    let own =
        "<OrgnlGrpInf><OrgnlMsgId>B-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>";
    let ask = pacs028(&uetr(1));
    let by_id = naming("<OrgnlTxId>TX-9e3779b9</OrgnlTxId>", &ask);
    let enquiries = [naming(own, &ask), by_id, to(A, &ask), about_received(&b, 1)];
    let answers = || enquiries.each_ref().map(|enquiry| send(&b, enquiry));
    assert_eq!(answers(), ["PDNG NOOR", "PDNG NOOR", "PDNG NOOR", "ACSC"]);
    assert_eq!(send(&b, &pacs008("B-1", &[transfer(&uetr(1), "5.00", B, STRANGER)])), "RJCT CNOR");
    assert_eq!(answers(), ["RJCT CNOR", "RJCT CNOR", "PDNG RC01", "ACSC"]);
    assert_eq!(send(&b, &ask), "RJCT CNOR");
}

#[test]
fn a_strangers_cent_never_makes_the_repeat_of_an_acceptance_read_as_rejected() {
    let (banks, _gateways, [a, b]) = two_banks();
    let bare = pacs002(&[uetr(1)], None);
    let by = |name: &str, id: &str| naming(&format!("<{name}>{id}</{name}>"), &bare);
    let accept = by("OrgnlEndToEndId", "E2E-9e3779b9");
    assert_eq!([send(&a, &one(1, "5.00")), send(&b, &accept)], ["ACSP", "ACSC"]);
    hold_as_stranger(&banks, &pacs009(&uetr(1), "0.01", STRANGER, B));
    assert_eq!(inbox(&b).len(), 3);
    assert_eq!(send(&b, &accept), "ACSC");
    // The stranger's payment has no TxId, so it is the only one that a slip does not contradict.
    for unclear in [&bare, &by("OrgnlTxId", "a slip")] {
        assert_eq!(with_uetrs(&b, "", unclear), ("PDNG RC01".into(), 0));
    }
    assert_eq!(banks.balance(10), 1_000_500);
}

#[test]
fn an_answer_or_a_recall_that_meets_a_change_of_overseer_gets_through() {
    let (banks, _gateways, [a, b]) = two_banks();
    let run = |line: &str| succeeds(banks.path(), line);
    // Each gateway keeps the directory for a second, so these are sealed without the new overseer.
    for number in 0..3 {
        let key = run(&format!("keygen --encryption overseer-{number}.key"));
        std::thread::sleep(std::time::Duration::from_millis(1100));
        assert_eq!(send(&a, &one(number, "5.00")), "ACSP");
        inbox(&b);
        run(&format!(
            "governor set-overseer --overseer Central --overseer-key {key} --as 0 --key localnet/governor.key"
        ));
        assert_eq!(send(&a, &camt056(&uetr(number), A, B)), "ACTC");
        assert_eq!(send(&b, &pacs002(&[uetr(number)], Some("AC04"))), "RJCT AC04");
    }
    assert_eq!(send(&a, &camt056(&uetr(0), A, B)), "ACTC");
    assert_eq!(column(&inbox(&b), "type"), ["pacs.008", "camt.056", "pacs.002"].repeat(3));
}

#[test]
fn a_recall_and_its_answer_are_delivered_once_though_both_stores_are_lost() {
    let (banks, mut gateways, [a, b]) = two_banks();
    assert_eq!(send(&a, &one(1, "5.00")), "ACSP");
    for (bank, api, message) in [(0, &a, camt056(&uetr(1), A, B)), (1, &b, camt029(&uetr(1), B, A))] {
        assert_eq!(send(api, &message), "ACTC");
        lose_store(&banks, &mut gateways[bank], bank);
        assert_eq!(send(api, &message), "ACTC");
    }
    assert_eq!(column(&[inbox(&a), inbox(&b)].concat(), "type"), ["camt.029", "pacs.008", "camt.056"]);
}
