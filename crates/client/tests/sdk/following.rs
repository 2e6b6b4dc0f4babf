//! A preferred endpoint must not keep a follower behind with pages that are true, and short or slow.

use std::time::Duration;

use epochal_protocol::Position;
use tokio::time::timeout;

use crate::validator::Conduct;
use crate::{DEADLINE, Scene};

fn commit(scene: &Scene, entries: usize) {
    scene.chain.lock().history.commit((0..entries).map(|_| scene.request()));
}

/// The honest endpoint takes so long over a page that the liar would win every race.
#[tokio::test]
async fn a_follower_leaves_an_endpoint_that_begins_to_drip() {
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Pages(1, 50));
    scene.validators[1].behave(Conduct::Pages(200, 1200));
    commit(&scene, 1);
    let (mut follower, mut pages) = (scene.client(0).follow(Position(1)), 0);
    let mut entries = follower.next().await.unwrap();
    commit(&scene, 1999);
    while entries.len() < 2000 {
        entries.extend(follower.next().await.unwrap());
        pages += 1;
        assert!(pages < 400, "it has only {} entries", entries.len());
    }
    assert_eq!(entries, scene.history().entries);
}

#[tokio::test]
async fn a_first_page_of_one_entry_does_not_overtake_a_slow_endpoint() {
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Pages(1, 0));
    scene.validators[1].behave(Conduct::Pages(200, 2000));
    commit(&scene, 20);
    assert_eq!(scene.client(0).log(Position(1), 0, DEADLINE).await.unwrap().len(), 20);
}

/// Its trials hold nothing up.
#[tokio::test]
async fn a_follower_does_not_wait_for_another_endpoint_that_is_silent() {
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Pages(100, 300));
    scene.validators[1].behave(Conduct::Pages(100, 600_000));
    commit(&scene, 2000);
    let mut follower = scene.client(0).follow(Position(1));
    let follow = async {
        while follower.position() <= Position(2000) {
            follower.next().await.unwrap();
        }
    };
    timeout(DEADLINE, follow).await.unwrap();
}

/// An honest page is scant where a file of the log ends. Each of these calls is a new reader's first.
#[tokio::test]
async fn one_silent_endpoint_does_not_hold_a_scant_first_page_up() {
    let scene = Scene::new(3);
    scene.validators[1].behave(Conduct::Pages(100, 600_000));
    commit(&scene, 20);
    let client = scene.client(0);
    for _ in 0..20 {
        timeout(Duration::from_secs(14), client.log(Position(1), 0, 2 * DEADLINE)).await.unwrap().unwrap();
    }
}

/// The reader's rate is low because the log has been quiet, so a late page of a burst seems quick.
#[tokio::test]
async fn a_page_that_the_reader_has_long_had_earns_no_time_to_stall_it() {
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Pages(200, 300));
    scene.validators[1].behave(Conduct::Pages(200, 5000));
    let client = scene.client(0);
    for (from, entries) in (1..).zip([1, 1, 1, 1, 200]) {
        commit(&scene, entries);
        client.log(Position(from), 0, DEADLINE).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(7)).await;
    scene.validators[1].behave(Conduct::Pages(200, 600_000));
    commit(&scene, 1);
    timeout(Duration::from_secs(10), client.log(Position(205), 0, DEADLINE)).await.unwrap().unwrap();
}
