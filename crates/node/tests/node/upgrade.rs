//! A second founder, who never runs, is made to say at each roll call that it supports the next version.

use std::time::{Duration, Instant};

use epochal_client::{Client, Network, Options};
use epochal_ledger::Founder;
use epochal_protocol::*;
use epochal_replica::{Event, Message};

use crate::solo::{Solo, http, key, voting_key};

const DEADLINE: Duration = Duration::from_secs(60);
const PIONEER: MemberId = MemberId(0);

#[tokio::test]
async fn the_version_moves_only_with_a_quorum_of_stake_and_then_an_old_node_only_serves_and_says_why() {
    // The roll call waits for the pioneer, however slow the test is.
    let mut solo = Solo::new(|config| config.tuning.grace_ms = 600_000);
    let (node_key, founding_key) = (key(5), VotingSecret::from_seed(&[5; 64]));
    let least = solo.genesis.rules.min_stake;
    solo.genesis.founders[0].stake = Stake(9 * least.0);
    let pioneer = Founder {
        name: "Pioneer".into(),
        operator_key: key(6).public(),
        node_key: node_key.public(),
        voting_key: founding_key.public(),
        possession: founding_key.prove_possession(NetworkId::ZERO, MemberId(0), Epoch(0)),
        address: "127.0.0.1:1".into(),
        stake: least,
        ceiling: Some(Stake(19 * least.0)),
    };
    solo.genesis.founders.insert(0, pioneer);
    let listing = epochal_ledger::GenesisListing {
        member: PIONEER,
        cosigner: Some(key(7).public()),
        ..Default::default()
    };
    solo.genesis.directory.members = vec![listing];
    let genesis = solo.home.found(&solo.genesis, None, voting_key()).unwrap();
    solo.start();

    let (network, url) = (genesis.network, format!("http://{}", solo.config.api_listen));
    let client = Client::new(Network::new(LightClient::new(genesis).unwrap()), vec![url], Options::default());
    let sign = |sender, sequence, key: &SecretKey, operation| {
        Request::sign(network, key, RequestId { sender, sequence: Sequence(sequence) }, &operation).unwrap()
    };
    let close = async |epoch: Epoch| {
        let call = Operation::Approve(Motion::EarlyClose { call: epoch.0 });
        client
            .submit(&sign(Sender::Governor(GovernorId(0)), epoch.0, &key(3), call), DEADLINE)
            .await
            .unwrap();
        let fresh = VotingSecret::from_seed(&[10 + epoch.0 as u8; 64]);
        let possession = fresh.prove_possession(network, PIONEER, epoch);
        let answer =
            Operation::Answer { epoch, key: fresh.public(), possession, newest_version: VERSION + 1 };
        let offer = KeyOffer::RollCall(network, PIONEER, epoch);
        let answer = answer.endorsed(Some(Endorsement::sign(&key(7), fresh.public(), offer)));
        let message = Message::Answer(sign(Sender::Node(PIONEER), 0, &node_key, answer));
        solo.overhear(Event::Message { from: node_key.public(), message });
    };

    let consent = Operation::Approve(Motion::AllowVersion { version: VERSION + 1 });
    let allowed = client.submit(&sign(Sender::Governor(GovernorId(0)), 0, &key(3), consent), DEADLINE).await;
    assert_eq!(allowed.unwrap().outcome(), &Outcome::Done);

    // Half the seats, but a tenth of the stake.
    close(Epoch(1)).await;
    let mut log = client.follow(Position(1));
    let version_after = |entry: &Entry| match entry.content {
        Content::Close { next_version, .. } => Some(next_version),
        _ => None,
    };
    let closed = async {
        loop {
            if let Some(version) = log.next().await.unwrap().iter().find_map(version_after) {
                break version;
            }
        }
    };
    assert_eq!(tokio::time::timeout(DEADLINE, closed).await, Ok(VERSION));

    let raise = Operation::SetStake { stake: Stake(19 * least.0), account: AccountId(0) };
    let raised = client.submit(&sign(Sender::Operator(PIONEER), 0, &key(6), raise), DEADLINE).await.unwrap();
    assert_eq!((raised.entry.epoch, raised.outcome()), (Epoch(2), &Outcome::Moved(18)));
    close(Epoch(2)).await;

    let advice =
        format!("moved to protocol version {}, and this is version {VERSION}; upgrade it", VERSION + 1);
    for is_restarted in [false, true] {
        if is_restarted {
            assert!(solo.halt().is_some());
            solo.launch();
        }
        let deadline = Instant::now() + DEADLINE;
        let status = loop {
            let (_, status) = http(solo.config.admin_listen.unwrap(), "GET /status", "").unwrap_or_default();
            if status.contains(r#""outdated""#) {
                break status;
            }
            assert!(Instant::now() < deadline, "{status}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        };
        assert!(status.contains(&advice), "{status}");
        assert_eq!(solo.admin("/ready").0, 503);
        assert_ne!(solo.submit(solo.transfer(0, 1).bytes()).0, 200);
    }
}
