//! A preferred endpoint must not keep a follower behind with pages that are true, and short or slow.

use epochal_protocol::Position;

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
    tokio::time::timeout(DEADLINE, follow).await.unwrap();
}
