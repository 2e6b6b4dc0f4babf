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

#[tokio::test]
async fn a_burst_that_comes_while_the_program_is_not_reading_earns_no_time_to_stall_it() {
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Pages(200, 300));
    scene.validators[1].behave(Conduct::Pages(200, 5000));
    let client = scene.client(0);
    let burst = Vec::from_iter((0..200).map(|_| scene.request()));
    for from in 1..=5 {
        commit(&scene, 1);
        client.log(Position(from), 0, DEADLINE).await.unwrap();
    }
    scene.chain.lock().history.commit(burst);
    tokio::time::sleep(Duration::from_secs(7)).await;
    scene.validators[1].behave(Conduct::Pages(200, 600_000));
    timeout(Duration::from_secs(10), client.log(Position(6), 0, DEADLINE)).await.unwrap().unwrap();
}

/// A trial goes with every fourth page.
#[tokio::test]
async fn half_a_page_in_each_trial_does_not_keep_a_slow_endpoint_from_leading() {
    let scene = Scene::new(2);
    scene.validators[1].behave(Conduct::Pages(200, 1500));
    commit(&scene, 2000);
    let (client, mut from) = (scene.client(0), 1);
    for nth in 0..40 {
        scene.validators[0].behave(Conduct::Pages(if nth % 4 == 0 { 100 } else { 1 }, 700));
        match client.log(Position(from), 0, DEADLINE).await.unwrap().len() {
            200 => return,
            entries => from += entries as u64,
        }
    }
    panic!("the honest endpoint never led");
}

#[tokio::test]
async fn a_close_that_retires_the_proof_of_a_slow_page_does_not_let_one_entry_overtake_it() {
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Pages(1, 0));
    scene.validators[1].behave(Conduct::HoldsPages);
    commit(&scene, 20);
    let client = scene.client(0);
    client.refresh(DEADLINE).await.unwrap();
    let close = async {
        while scene.validators[1].readings() == 0 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        scene.chain.lock().history.close();
        client.refresh(DEADLINE).await.unwrap();
        scene.validators[1].behave(Conduct::Pages(200, 0));
    };
    let (page, ()) = tokio::join!(client.log(Position(1), 0, DEADLINE), close);
    assert!(page.unwrap().len() >= 20);
}

/// It may be the honest one, and slow. The call still ends in time, and the next page does not wait.
#[tokio::test]
async fn the_silent_one_of_two_endpoints_costs_a_scant_first_page_only_time() {
    let scene = Scene::new(2);
    scene.validators[1].behave(Conduct::Pages(100, 600_000));
    commit(&scene, 20);
    let (client, deadline) = (scene.client(0), Duration::from_secs(14));
    let first = timeout(deadline, client.log(Position(1), 0, deadline)).await.unwrap().unwrap();
    let second = timeout(deadline, client.log(Position(4), 0, 2 * DEADLINE)).await.unwrap().unwrap();
    assert_eq!([first, second].concat(), scene.history().entries[..6]);
}
