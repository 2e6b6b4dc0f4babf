//! A quorum of the stake vouches for a client while most of its endpoints are down, and nothing less does.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use epochal_client::{Client, Error, Network, Options, trust_file};
use epochal_known_bug::known_bug;
use epochal_protocol::{AccountId, Audience, ClientId, MemberId, Position, Time};
use futures_util::future::join_all;

use crate::committee::is_vouched_for;
use crate::history::{EPOCH_SECONDS, History, now};
use crate::validator::Conduct;
use crate::{DEADLINE, Scene};

/// Members 0 to 3 are seated, and at the validators of those numbers. The other validators are observers.
fn founded(seconds_ago: u64) -> Scene {
    let scene = Scene::of(8, History::founded_at(Time(now().0 - seconds_ago * 1_000_000), vec![0, 1, 2, 3]));
    scene.list(&mut scene.chain.lock().history, [0, 1, 2, 3]);
    scene
}

impl Scene {
    async fn vouched_client_of(&self, profile: &[usize]) -> Client {
        let client = self.client_of(profile);
        assert!(is_vouched_for(&client).await);
        client
    }

    fn kill(&mut self, validators: &[usize]) {
        validators.iter().for_each(|&nth| self.validators[nth].kill());
    }

    /// A client in a process of its own, which knows only what is beside the trust file.
    fn new_process(&self, profile: &[usize], trust_file: &std::path::Path) -> Client {
        let urls = profile.iter().map(|&nth| self.validators[nth].url.clone()).collect();
        let client = Client::new(Network::new(self.network.light_client()), urls, Options::default());
        client.keep_position_beside(trust_file);
        client
    }
}

async fn why_unread(client: &Client) -> String {
    match client.balance(AccountId(0), Duration::from_secs(3)).await {
        Err(Error::Unknown { reason, .. }) => reason,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn one_endpoint_and_a_quorum_vouch_while_the_rest_are_down_and_across_a_close() {
    let mut scene = founded(0);
    let client = scene.vouched_client_of(&[0, 1, 4, 5]).await;
    scene.kill(&[1, 4, 5]);
    assert!(is_vouched_for(&client).await);
    scene.chain.lock().history.close();
    assert!(is_vouched_for(&client).await);
    client.submit(&scene.request(), DEADLINE).await.unwrap();
    scene.kill(&[2]);
    assert!(!is_vouched_for(&client).await);
}

#[tokio::test]
async fn a_client_that_calls_only_its_own_endpoints_weighs_them_and_no_others() {
    let mut scene = founded(0);
    let [with_quorum, without] = [[0, 1, 2, 4, 5, 6, 7], [0, 1, 4, 5, 6, 7, 7]].map(|profile| {
        let client = scene.client(0);
        client.set_endpoints(profile.map(|nth| scene.validators[nth].url.clone()).into());
        client
    });
    assert!(is_vouched_for(&with_quorum).await && is_vouched_for(&without).await);
    scene.kill(&[4, 5, 6, 7]);
    assert!(is_vouched_for(&with_quorum).await && !is_vouched_for(&without).await);
    assert_eq!(scene.validators[3].state.checkpoint_pages.load(Relaxed), 0);
}

#[tokio::test]
async fn a_later_process_needs_only_the_quorum_but_not_on_the_word_of_another_profile() {
    let (mut scene, folder) = (founded(0), tempfile::tempdir().unwrap());
    let file = folder.path().join("epochal.trust");
    trust_file::merge(&scene.network.light_client(), &file).unwrap();
    assert!(is_vouched_for(&scene.new_process(&[0, 1], &file)).await);
    scene.kill(&[1, 4]);
    scene.new_process(&[0, 1], &file).balance(AccountId(0), DEADLINE).await.unwrap();
    let why = why_unread(&scene.new_process(&[0, 4], &file)).await;
    assert!(why.contains("1 of 2, where it takes 2") && why.contains("yet to learn"), "{why}");
}

#[tokio::test]
async fn a_quorum_whose_epoch_is_overdue_does_not_vouch() {
    let mut scene = founded(2 * EPOCH_SECONDS);
    let client = scene.vouched_client_of(&[0, 1]).await;
    scene.leave_only_forgers(&[0, 2, 3], |_, _| {});
    assert!(!is_vouched_for(&client).await);
}

#[tokio::test]
async fn a_forged_close_does_not_make_an_overdue_quorum_young() {
    let mut scene = founded(2 * EPOCH_SECONDS);
    let client = scene.vouched_client_of(&[0, 1]).await;
    scene.leave_only_forgers(&[0, 2, 3], |_, rival| rival.close());
    for _ in 0..2 {
        assert!(!is_vouched_for(&client).await);
    }
}

#[tokio::test]
async fn less_than_a_quorum_does_not_vouch_nor_a_quorum_with_none_of_the_profile() {
    for (profile, forgers) in [([0, 1], &[0, 2][..]), ([0, 4], &[1, 2, 3])] {
        let mut scene = founded(0);
        let client = scene.vouched_client_of(&profile).await;
        scene.leave_only_forgers(forgers, |_, _| {});
        assert!(!is_vouched_for(&client).await, "{forgers:?}");
    }
}

#[tokio::test]
async fn servers_that_claim_seats_or_forge_their_listings_have_no_stake() {
    let mut scene = founded(0);
    let client = scene.vouched_client_of(&[0, 1, 2, 3, 4, 5, 6]).await;
    for (server, member) in [(4, 1), (5, 2)] {
        let claim = Audience::of_member(scene.network.id(), MemberId(member)).to_string();
        *scene.validators[server].state.owner.lock() = claim;
    }
    scene.leave_only_forgers(&[0, 4, 5], |scene, rival| scene.list(rival, [0, 4, 5, 0]));
    for _ in 0..2 {
        assert!(!is_vouched_for(&client).await);
    }
}

#[tokio::test]
async fn one_slow_honest_node_outweighs_a_retired_quorum() {
    // It is in the profile, or only listed.
    for profile in [[0, 1], [0, 4]] {
        let (mut scene, folder) = (founded(0), tempfile::tempdir().unwrap());
        let file = folder.path().join("epochal.trust");
        trust_file::merge(&scene.network.light_client(), &file).unwrap();
        assert!(is_vouched_for(&scene.new_process(&profile, &file)).await);
        let mut rival = scene.history();
        rival.commit((0..30).map(|_| scene.request()));
        [0, 2, 3].into_iter().for_each(|forger| scene.divert(forger, rival.clone()));
        scene.chain.lock().history.close();
        scene.validators[1].behave(Conduct::Lags(1_500));
        scene.kill(&[4]);
        let reading = scene.new_process(&profile, &file).balance(AccountId(0), DEADLINE).await.unwrap();
        assert_eq!(reading.position, scene.history().position(), "{profile:?}");
    }
}

#[tokio::test]
#[known_bug("K214", fails_with = "retired keys are believed")]
async fn a_quorum_that_has_just_retired_does_not_vouch_with_one_of_the_profile() {
    let mut scene = founded(0);
    let client = scene.vouched_client_of(&[0, 1]).await;
    scene.leave_only_forgers(&[0, 2, 3], |_, _| {});
    assert!(!is_vouched_for(&client).await, "retired keys are believed");
}

#[tokio::test]
async fn an_endpoint_that_rejects_the_token_from_the_first_call_still_counts_and_is_named() {
    let scene = founded(0);
    scene.validators[1].behave(Conduct::RejectsPolls);
    let why = why_unread(&scene.client_of(&[0, 1])).await;
    assert!(why.contains(&format!("credential is rejected at {}:", scene.validators[1].url)), "{why}");
}

#[tokio::test]
async fn the_error_says_how_many_vouch_while_the_others_are_catching_up() {
    let scene = Scene::new(5);
    scene.validators[1..].iter().for_each(|it| it.behave(Conduct::Replays));
    let error = scene.client(0).submit(&scene.request(), Duration::from_secs(2)).await.unwrap_err();
    assert!(error.to_string().contains("1 of 5, where it takes 3"), "{error}");
}

#[tokio::test]
async fn in_a_halt_the_clients_of_a_process_confirm_a_log_once() {
    let scene = Scene::new(4);
    let request = scene.request();
    scene.chain.lock().history.commit([request.clone()]);
    let history = scene.history();
    for nth in 0..4 {
        scene.divert(nth, history.clone());
        scene.validators[nth].behave(Conduct::Halted);
    }
    let clients = Vec::from_iter((0..40).map(|nth| scene.client(nth % 4)));
    for receipt in join_all(clients.iter().map(|client| client.submit(&request, DEADLINE))).await {
        receipt.unwrap();
    }
    let asked: usize = scene.validators.iter().map(|it| it.state.log_pages.load(Relaxed)).sum();
    assert!((1..4).contains(&asked), "{asked} calls");
}

#[tokio::test]
async fn no_question_about_the_head_waits_for_a_frozen_minority() {
    // It is a minority of the profile, half of it, and outside it.
    for profile in [&[0, 1, 2, 3][..], &[0, 1], &[0]] {
        let scene = founded(0);
        let mut feed = scene.vouched_client_of(profile).await.feed(ClientId(0), Position(0));
        scene.validators[1].behave(Conduct::Hangs);
        let began = Instant::now();
        assert!(feed.ask_quorum().await && feed.ask_all().await, "{profile:?}");
        assert!(began.elapsed() < Duration::from_secs(1), "{profile:?}: {:?}", began.elapsed());
    }
}

#[tokio::test]
async fn a_stale_endpoint_cannot_answer_for_the_rest_and_a_slow_one_is_still_heard() {
    let scene = founded(0);
    let client = scene.vouched_client_of(&[0]).await;
    let mut feed = client.feed(ClientId(0), Position(0));
    let mut lead = async |honest: &[usize]| {
        (0..4).filter(|nth| !honest.contains(nth)).for_each(|stale| scene.divert(stale, scene.history()));
        scene.chain.lock().history.commit([scene.request()]);
        honest.iter().for_each(|&nth| scene.validators[nth].behave(Conduct::Lags(300)));
        assert!(feed.ask_all().await);
    };
    lead(&[1, 2, 3]).await;
    assert_eq!(client.seen(), scene.history().position());
    // The first question's stragglers end, and then all but the slow one stand still.
    tokio::time::sleep(Duration::from_millis(100)).await;
    [1, 2].into_iter().for_each(|nth| scene.validators[nth].behave(Conduct::Honest));
    lead(&[3]).await;
    crate::until(|| client.seen() == scene.history().position()).await;
}

#[tokio::test]
async fn a_frozen_first_endpoint_delays_only_the_first_calls() {
    let scene = founded(0);
    let client = scene.vouched_client_of(&[0, 1, 2, 3]).await;
    scene.validators[0].behave(Conduct::Hangs);
    let mut waits = Vec::new();
    for _ in 0..6 {
        let began = Instant::now();
        client.brief_status(DEADLINE).await.unwrap();
        waits.push(began.elapsed());
    }
    assert!(waits[5] < Duration::from_millis(500), "{waits:?}");
}
