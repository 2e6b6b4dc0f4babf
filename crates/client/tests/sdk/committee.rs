//! Byzantine members and retired keys against a client that follows the committee, and reaches no honest node.

use std::time::Duration;

use epochal_api::problem::Code;
use epochal_client::{Client, Error, Options, trust_file};
use epochal_known_bug::known_bug;
use epochal_protocol::{AccountId, ApiEndpoint, Audience, LightClient, MemberId, MemberListing};

use crate::history::{History, LARGE_BANK};
use crate::validator::Conduct;
use crate::{DEADLINE, Scene};

/// Members 0 to 3 are seated, and at the validators of those numbers. Validators 4 to 7 are places to move to.
fn founded() -> Scene {
    let scene = Scene::of(8, History::seating(vec![0, 1, 2, 3]));
    scene.list(&mut scene.chain.lock().history, [0, 1, 2, 3]);
    scene
}

impl Scene {
    pub fn list<const N: usize>(&self, history: &mut History, places: [usize; N]) {
        let endpoint = |at: usize| ApiEndpoint { url: self.validators[at].url.clone(), certificates: vec![] };
        history.listings =
            places.map(|at| MemberListing { endpoints: vec![endpoint(at)], ..Default::default() }).into();
        history.commit([self.request()]);
    }

    pub fn client_of(&self, validators: &[usize]) -> Client {
        let urls = validators.iter().map(|&nth| self.validators[nth].url.clone()).collect();
        Client::new(self.network.clone(), urls, Options::default())
    }

    /// Closes the epoch. Then only these validators answer, with a history in which its keys did something else.
    pub fn leave_only_forgers(&mut self, forgers: &[usize], forge: impl FnOnce(&Self, &mut History)) {
        let mut rival = self.history();
        self.chain.lock().history.close();
        forge(self, &mut rival);
        rival.commit((0..30).map(|_| self.request()));
        for nth in 0..self.validators.len() {
            if forgers.contains(&nth) { self.divert(nth, rival.clone()) } else { self.validators[nth].kill() }
        }
    }

    /// A client of the four founders, which has seen all of them move.
    async fn client_that_saw_all_move(&self) -> Client {
        let client = self.client_of(&[0, 1, 2, 3]);
        assert!(is_vouched_for(&client).await);
        self.list(&mut self.chain.lock().history, [4, 5, 6, 7]);
        assert!(is_vouched_for(&client).await);
        client
    }
}

/// Whether a poll lets it believe answers for another 30 seconds.
pub async fn is_vouched_for(client: &Client) -> bool {
    client.refresh(DEADLINE).await.unwrap()
}

#[tokio::test]
async fn a_first_endpoint_that_lists_itself_as_every_member_is_not_believed() {
    let mut scene = founded();
    scene.leave_only_forgers(&[0], |scene, rival| scene.list(rival, [0; 4]));
    let reading = scene.client_of(&[0, 1, 2, 3]).balance(AccountId(0), Duration::from_secs(5)).await;
    assert!(matches!(reading, Err(Error::Unknown { .. })), "{:?}", reading.map(|it| it.position));
}

#[tokio::test]
async fn members_outside_a_profile_do_not_vouch_while_its_endpoints_are_only_unreachable() {
    // The second profile names endpoints that were never listed, as those of observers are.
    for profile in [[0, 1], [4, 5]] {
        let mut scene = founded();
        let client = scene.client_of(&profile);
        assert!(is_vouched_for(&client).await);
        scene.leave_only_forgers(&[2, 3], |_, _| {});
        assert!(!is_vouched_for(&client).await, "{profile:?}");
    }
}

#[tokio::test]
async fn a_member_gains_no_weight_by_a_checkpoint_that_it_forges() {
    let mut scene = founded();
    let client = scene.client_that_saw_all_move().await;
    scene.leave_only_forgers(&[7], |_, rival| {
        rival.seated = vec![3];
        rival.close();
    });
    assert!(!is_vouched_for(&client).await);
}

#[tokio::test]
async fn one_member_with_half_of_the_stake_does_not_vouch_alone() {
    let mut scene = Scene::of(8, History::seating(vec![0, 1]));
    scene.list(&mut scene.chain.lock().history, [0, 1, 2, 3]);
    let client = scene.client_that_saw_all_move().await;
    scene.leave_only_forgers(&[5], |_, _| {});
    assert!(!is_vouched_for(&client).await);
}

#[tokio::test]
async fn one_member_with_two_thirds_of_the_stake_does_not_vouch_alone() {
    let mut scene = Scene::of(4, History::seating(vec![0, LARGE_BANK]));
    let client = scene.client_of(&[0, 1]);
    for [small, large] in [[0, 1], [2, 3]] {
        let mut places = [large; LARGE_BANK as usize + 1];
        places[0] = small;
        scene.list(&mut scene.chain.lock().history, places);
        assert!(is_vouched_for(&client).await);
    }
    scene.leave_only_forgers(&[3], |_, _| {});
    assert!(!is_vouched_for(&client).await);
}

#[tokio::test]
async fn two_thirds_of_the_committee_vouch_for_endpoints_that_were_seen_to_move() {
    let mut scene = founded();
    let client = scene.client_that_saw_all_move().await;
    scene.validators[..5].iter_mut().for_each(|gone| gone.kill());
    assert!(is_vouched_for(&client).await);
    client.submit(&scene.request(), DEADLINE).await.unwrap();
}

#[tokio::test]
async fn a_large_bank_that_moves_does_not_stop_a_client_whose_endpoints_have_departed() {
    let mut scene = Scene::of(5, History::seating(vec![0, 1, 2, LARGE_BANK]));
    let client = scene.client_of(&[4]);
    for first in [4, 0] {
        scene.list(&mut scene.chain.lock().history, [first, 1, 2, 3, 3, 3, 3, 3, 3, 3, 3]);
        assert!(is_vouched_for(&client).await);
    }
    scene.validators[3..].iter_mut().for_each(|gone| gone.kill());
    assert!(is_vouched_for(&client).await);
}

#[tokio::test]
async fn newcomers_vouch_for_founders_that_were_seen_to_leave() {
    let mut scene = Scene::of(4, History::seating(vec![0, 1]));
    scene.list(&mut scene.chain.lock().history, [0, 1, 2, 3]);
    let client = scene.client_of(&[0, 1]);
    assert!(is_vouched_for(&client).await);
    scene.chain.lock().history.seated = vec![2, 3];
    scene.chain.lock().history.close();
    assert!(is_vouched_for(&client).await);
    scene.validators[..2].iter_mut().for_each(|gone| gone.kill());
    assert!(is_vouched_for(&client).await);
}

#[tokio::test]
async fn a_member_of_the_profile_that_lists_a_second_address_cannot_decline_a_call_alone() {
    let mut scene = founded();
    scene.list(&mut scene.chain.lock().history, [4, 1, 2, 3]);
    let client = scene.client_of(&[0, 1, 2, 3]);
    assert!(is_vouched_for(&client).await);
    scene.validators[1..4].iter_mut().for_each(|honest| honest.kill());
    for liar in [0, 4] {
        scene.validators[liar].behave(Conduct::Says(Code::Malformed));
    }
    let receipt = client.submit(&scene.request(), Duration::from_secs(5)).await;
    assert!(matches!(receipt, Err(Error::Unknown { .. })), "{receipt:?}");
}

#[tokio::test]
async fn a_minority_of_many_endpoints_cannot_decline_a_call() {
    let scene = Scene::new(9);
    scene.validators[..4].iter().for_each(|liar| liar.behave(Conduct::Says(Code::Malformed)));
    // After the first endpoint, a client picks at random.
    for _ in 0..60 {
        scene.client(0).submit(&scene.request(), DEADLINE).await.unwrap();
    }
}

#[tokio::test]
async fn half_of_a_retired_committee_does_not_vouch_for_endpoints_that_moved() {
    let mut scene = founded();
    let client = scene.client_that_saw_all_move().await;
    scene.leave_only_forgers(&[6, 7], |_, _| {});
    assert!(!is_vouched_for(&client).await, "retired keys are believed");
}

#[tokio::test]
#[known_bug("K214", fails_with = "retired keys are believed")]
async fn most_of_a_retired_committee_does_not_vouch_for_endpoints_that_moved() {
    let mut scene = founded();
    let client = scene.client_that_saw_all_move().await;
    scene.leave_only_forgers(&[5, 6, 7], |_, _| {});
    assert!(!is_vouched_for(&client).await, "retired keys are believed");
}

#[tokio::test]
async fn a_member_that_lists_and_unlists_anothers_address_does_not_make_it_depart() {
    let mut scene = founded();
    let client = scene.client_of(&[4, 5]);
    for places in [[0, 1, 2, 4], [0, 1, 2, 5], [0, 1, 2, 3]] {
        scene.list(&mut scene.chain.lock().history, places);
        assert!(is_vouched_for(&client).await);
    }
    scene.leave_only_forgers(&[2, 3], |_, _| {});
    assert!(!is_vouched_for(&client).await, "they count as departed");
}

#[tokio::test]
#[known_bug("K214", fails_with = "they count as departed")]
async fn endpoints_that_have_named_no_owner_do_not_depart_at_a_members_word() {
    let mut scene = founded();
    let client = scene.client_of(&[4, 5]);
    for last in [4, 5, 3] {
        scene.list(&mut scene.chain.lock().history, [0, 1, 2, last]);
        assert!(is_vouched_for(&client).await);
    }
    scene.leave_only_forgers(&[1, 2, 3], |_, _| {});
    assert!(!is_vouched_for(&client).await, "they count as departed");
}

#[tokio::test]
async fn an_endpoint_departs_only_if_the_member_that_it_named_unlists_it() {
    for (owner, departs) in [(None, false), (Some(0), false), (Some(3), true)] {
        let mut scene = founded();
        let named = |member| Audience::of_member(scene.network.id(), MemberId(member)).to_string();
        for own in [4, 5] {
            *scene.validators[own].state.owner.lock() = owner.map_or("nobody".into(), named);
        }
        let client = scene.client_of(&[4, 5]);
        for last in [4, 5, 3] {
            scene.list(&mut scene.chain.lock().history, [0, 1, 2, last]);
            assert!(is_vouched_for(&client).await);
        }
        scene.validators[4..].iter_mut().for_each(|own| own.kill());
        assert_eq!(is_vouched_for(&client).await, departs, "{owner:?}");
    }
}

#[tokio::test]
async fn the_only_endpoint_that_still_takes_a_lapsed_credential_does_not_vouch_alone() {
    let scene = founded();
    let client = scene.client_of(&[0, 1, 2]);
    assert!(is_vouched_for(&client).await);
    scene.validators[1..4].iter().for_each(|honest| honest.behave(Conduct::RejectsPolls));
    assert!(!is_vouched_for(&client).await);
}

#[tokio::test]
async fn three_listed_members_of_ten_cannot_decline_a_call() {
    let scene = Scene::of(10, History::seating((0..10).collect()));
    scene.list(&mut scene.chain.lock().history, [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
    scene.validators[0].behave(Conduct::Says(Code::CatchingUp));
    scene.validators[1..4].iter().for_each(|liar| liar.behave(Conduct::Says(Code::Malformed)));
    let first = scene.client_of(&[0]);
    assert!(is_vouched_for(&first).await);
    // A client picks among the listed ones at random.
    for _ in 0..200 {
        scene.client_of(&[0]).submit(&scene.request(), DEADLINE).await.unwrap();
    }
}

/// The client gets the same messages as in the test of K215, so no rule passes both.
#[tokio::test]
async fn one_of_three_endpoints_is_not_believed_that_the_other_two_have_moved() {
    let mut scene = founded();
    let client = scene.client_of(&[0, 1, 2]);
    assert!(is_vouched_for(&client).await);
    scene.leave_only_forgers(&[0, 3, 5, 6], |scene, rival| scene.list(rival, [0, 5, 6, 3]));
    assert!(!is_vouched_for(&client).await);
}

#[tokio::test]
#[known_bug("K215", fails_with = "the profile has stopped")]
async fn a_profile_outlives_two_of_its_three_endpoints_that_move_between_two_uses() {
    let mut scene = founded();
    let client = scene.client_of(&[0, 1, 2]);
    assert!(is_vouched_for(&client).await);
    scene.validators[1..3].iter_mut().for_each(|gone| gone.kill());
    scene.list(&mut scene.chain.lock().history, [0, 5, 6, 3]);
    assert!(is_vouched_for(&client).await, "the profile has stopped");
}

#[tokio::test]
#[known_bug("K212", fails_with = "a forged receipt was returned")]
async fn a_renewal_reaches_a_program_that_has_a_copy_of_the_trust_file() {
    let (mut scene, folder) = (Scene::new(1), tempfile::tempdir().unwrap());
    let [original, copy] = ["original.trust", "copy.trust"].map(|name| folder.path().join(name));
    trust_file::merge(&scene.network.light_client(), &original).unwrap();
    std::fs::copy(&original, &copy).unwrap();
    let client = scene.client(0);
    client.keep_position_beside(&copy);
    scene.leave_only_forgers(&[0], |_, _| {});
    trust_file::save(&LightClient::new(scene.history().latest().clone()).unwrap(), &original).unwrap();
    assert!(client.submit(&scene.request(), DEADLINE).await.is_err(), "a forged receipt was returned");
}
