//! Validators that are slow or full must get less from a client, not more, and their "retry" must be heard.

use std::time::Duration;

use epochal_client::{Client, Code, Error, Stage, VerifiedReceipt};
use epochal_protocol::{Operation, Request};
use futures_util::future::join_all;
use tokio::task::JoinHandle;

use crate::validator::Conduct;
use crate::{DEADLINE, Scene, until};

pub fn is_put_off<T>(answer: &Result<T, Error>) -> bool {
    matches!(answer, Err(Error::Unknown { code: Some(Code::Busy), .. }))
}

#[tokio::test]
async fn a_call_that_goes_from_one_slow_validator_to_the_next_still_hears_a_retry() {
    let scene = Scene::new(8);
    scene.validators.iter().for_each(|validator| validator.behave(Conduct::Stuck));
    let answer = scene.client(0).submit(&scene.request(), Duration::from_secs(7)).await;
    assert!(scene.submissions().iter().sum::<usize>() > 3, "{:?}", scene.submissions());
    assert!(is_put_off(&answer), "{answer:?}");
}

#[tokio::test]
async fn a_request_that_never_left_because_of_an_earlier_busy_reports_that() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Holds(4));
    scene.chain.lock().stalled = true;
    let client = scene.client(0);
    let submit = |deadline| {
        let (client, request) = (client.clone(), scene.request());
        tokio::spawn(async move { client.submit(&request, deadline).await })
    };
    let _taken: Vec<_> = (0..4).map(|_| submit(DEADLINE)).collect();
    until(|| scene.submissions()[0] == 4).await;
    assert!(is_put_off(&submit(Duration::from_secs(1)).await.unwrap()));

    let before = scene.submissions()[0];
    let answer = submit(Duration::from_secs(1)).await.unwrap();
    assert!(before <= 5 && scene.submissions()[0] == before, "{:?}", scene.submissions());
    assert!(
        matches!(answer, Err(Error::Unknown { code: Some(Code::Busy), stage: Stage::NotSent, .. })),
        "{answer:?}"
    );
}

#[tokio::test]
async fn a_full_validator_refuses_few_requests_for_each_that_it_settles() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Holds(16));
    let (client, mut submissions) = (scene.client(0), Vec::new());
    scene.chain.lock().stalled = true;
    for sent in 1..=1000 {
        let (client, request) = (client.clone(), scene.request());
        submissions.push(tokio::spawn(async move { client.submit(&request, DEADLINE).await.unwrap() }));
        until(|| sent > 16 || scene.submissions()[0] >= sent).await;
    }
    // Its credit has been heard once a new call is put off.
    assert!(is_put_off(&client.submit(&scene.request(), Duration::from_millis(300)).await));
    let before = scene.submissions()[0];
    scene.chain.lock().stalled = false;
    join_all(submissions).await;
    assert!(scene.submissions()[0] - before < 1200, "{} after {before}", scene.submissions()[0]);
}

#[tokio::test]
async fn the_receipt_of_a_resend_ends_the_first_call_too() {
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Drops);
    let (client, request) = (scene.client(0), scene.request());
    let resend = async {
        until(|| scene.submissions()[0] == 1).await;
        let saved = client.resend_elsewhere(&request, DEADLINE).await.unwrap();
        scene.validators[1].behave(Conduct::Drops);
        saved
    };
    let (first, again) = tokio::join!(client.submit(&request, DEADLINE), resend);
    assert_eq!(first.unwrap().receipt(), again.receipt());
}

#[tokio::test]
async fn a_resend_that_is_held_back_ends_with_the_first_call() {
    let scene = Scene::new(2);
    scene.validators[1].behave(Conduct::Says(Code::Busy));
    scene.chain.lock().stalled = true;
    let (client, request) = (scene.client(0), scene.request());
    let end_stall = async {
        until(|| scene.submissions()[1] > 1).await;
        scene.chain.lock().stalled = false;
    };
    let resend = client.resend_elsewhere(&request, Duration::from_secs(2));
    let (first, again, ()) = tokio::join!(client.submit(&request, DEADLINE), resend, end_stall);
    assert_eq!(first.unwrap().receipt(), again.unwrap().receipt());
    assert_eq!(scene.submissions()[0], 1);
}

/// A backlog behind validators that each hold four of its requests, and have said that they are busy.
async fn lined_up(scene: &Scene) -> Vec<JoinHandle<Result<VerifiedReceipt, Error>>> {
    scene.validators.iter().for_each(|validator| validator.behave(Conduct::Holds(4)));
    scene.chain.lock().stalled = true;
    let client = scene.client(0);
    let submit = || {
        let (client, request) = (client.clone(), scene.request());
        tokio::spawn(async move { client.submit(&request, DEADLINE).await })
    };
    let mut calls: Vec<_> = (0..4 * scene.validators.len()).map(|_| submit()).collect();
    until(|| scene.submissions().iter().all(|&submissions| submissions >= 4)).await;
    assert!(is_put_off(&client.submit(&scene.request(), Duration::from_millis(300)).await));
    calls.extend((0..500).map(|_| submit()));
    // Calls run in turn, so the others are in line by the time that this one has given up.
    assert!(is_put_off(&client.submit(&scene.request(), Duration::from_millis(50)).await));
    calls
}

#[tokio::test]
async fn requests_in_line_go_elsewhere_when_their_validator_dies() {
    let mut scene = Scene::new(2);
    let calls = lined_up(&scene).await;
    scene.validators[0].kill();
    scene.chain.lock().stalled = false;
    assert!(join_all(calls).await.into_iter().all(|call| call.unwrap().is_ok()));
}

#[tokio::test]
async fn requests_in_line_go_elsewhere_when_their_validator_falls_silent() {
    let scene = Scene::new(2);
    let calls = lined_up(&scene).await;
    scene.validators[0].behave(Conduct::Drops);
    scene.chain.lock().stalled = false;
    assert!(join_all(calls).await.into_iter().all(|call| call.unwrap().is_ok()));
    assert!(scene.submissions()[0] < 100, "{:?}", scene.submissions());
}

#[tokio::test]
async fn calls_that_are_given_up_make_way_for_those_behind_them() {
    let scene = Scene::new(1);
    let mut calls = lined_up(&scene).await;
    calls.drain(..400).for_each(|call| call.abort());
    scene.chain.lock().stalled = false;
    assert!(join_all(calls).await.into_iter().all(|call| call.unwrap().is_ok()));
}

#[tokio::test]
async fn a_validator_gets_no_more_readings_than_it_takes_and_the_rest_go_elsewhere_if_it_is_silent() {
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Drops);
    let client = scene.client(0);
    let burst = join_all((0..1000).map(|_| client.commit_proof(Duration::from_millis(300))));
    let sent = async {
        until(|| scene.validators[0].readings() >= 256).await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        scene.validators[0].readings()
    };
    assert_eq!(tokio::join!(burst, sent).1, 256);
    assert!(join_all((0..1000).map(|_| client.commit_proof(DEADLINE))).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn calls_that_follow_one_to_a_busy_validator_end_as_busy() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Says(Code::Busy));
    let (client, request) = (scene.client(0), scene.request());
    let submit = || {
        let (client, request) = (client.clone(), request.clone());
        tokio::spawn(async move { client.submit(&request, Duration::from_secs(4)).await })
    };
    let ends = join_all((0..30_000).map(|_| submit())).await;
    assert_eq!(ends.into_iter().filter(|end| !is_put_off(end.as_ref().unwrap())).count(), 0);
}

#[tokio::test]
async fn a_backlog_that_failed_over_to_a_busy_validator_comes_home_when_new_calls_would() {
    const BACKLOG: usize = 4000;
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Says(Code::CatchingUp));
    scene.validators[1].behave(Conduct::Holds(2));
    let client = scene.client(0);
    let submit = || {
        let (client, request) = (client.clone(), scene.request());
        tokio::spawn(async move { client.submit(&request, DEADLINE).await })
    };
    let backlog: Vec<_> = (0..BACKLOG).map(|_| submit()).collect();
    until(|| scene.submissions()[1] > 100).await;
    scene.validators[0].behave(Conduct::Honest);
    let refused_at_home = scene.submissions()[0];

    assert!(join_all(backlog).await.into_iter().all(|call| call.unwrap().is_ok()));
    let settled_at_home = scene.submissions()[0] - refused_at_home;
    assert!(settled_at_home > BACKLOG / 2, "only {settled_at_home}");
}

#[tokio::test]
async fn a_request_that_went_straight_out_and_was_dropped_is_not_excused_by_the_refusal_of_others() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Drops);
    let (client, request) = (scene.client(0), scene.request());
    let other = async {
        until(|| scene.submissions()[0] == 1).await;
        scene.validators[0].behave(Conduct::Says(Code::Busy));
        client.submit(&scene.request(), Duration::from_secs(1)).await
    };
    let (dropped, other) = tokio::join!(client.submit(&request, Duration::from_secs(2)), other);
    assert!(is_put_off(&other), "{other:?}");
    assert!(matches!(dropped, Err(Error::Unknown { code: None, .. })), "{dropped:?}");
}

/// The last of a burst are handed in before the first refusal comes, and then never leave.
#[tokio::test]
async fn a_call_that_is_never_sent_for_a_busy_validators_sake_ends_as_busy() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Says(Code::Busy));
    let client = scene.client(0);
    let requests: Vec<_> = (0..30_000).map(|_| scene.request()).collect();
    let ends =
        join_all(requests.into_iter().map(|request| submit(&client, request, Duration::from_secs(4)))).await;
    assert_eq!(ends.into_iter().filter(|end| !is_put_off(end.as_ref().unwrap())).count(), 0);
}

fn submit(
    client: &Client,
    request: Request,
    deadline: Duration,
) -> JoinHandle<Result<VerifiedReceipt, Error>> {
    let client = client.clone();
    tokio::spawn(async move { client.submit(&request, deadline).await })
}

/// Ten calls for one request, in a stall. It has reached the validator.
async fn resent(
    scene: &Scene,
    client: &Client,
    request: &Request,
) -> Vec<JoinHandle<Result<VerifiedReceipt, Error>>> {
    scene.chain.lock().stalled = true;
    let calls = (0..10).map(|_| submit(client, request.clone(), DEADLINE)).collect();
    until(|| scene.submissions()[0] >= 1).await;
    calls
}

#[tokio::test]
async fn one_copy_of_a_request_is_sent_and_every_call_has_its_receipt() {
    let scene = Scene::new(1);
    let calls = resent(&scene, &scene.client(0), &scene.request()).await;
    scene.chain.lock().stalled = false;
    for call in join_all(calls).await {
        assert_eq!(call.unwrap().unwrap().entry, scene.history().entries[0]);
    }
    assert_eq!(scene.submissions(), [1]);
}

#[tokio::test]
async fn a_request_is_still_awaited_when_the_call_that_sent_it_is_given_up() {
    let scene = Scene::new(1);
    let mut calls = resent(&scene, &scene.client(0), &scene.request()).await;
    calls.drain(..7).for_each(|call| call.abort());
    tokio::task::yield_now().await;
    scene.chain.lock().stalled = false;
    assert!(join_all(calls).await.into_iter().all(|call| call.unwrap().is_ok()));
    assert_eq!(scene.submissions(), [1]);
}

#[tokio::test]
async fn a_void_does_not_wait_behind_the_request_that_it_races() {
    let scene = Scene::new(1);
    let client = scene.client(0);
    let opening = scene.signer.sign(&Operation::OpenAccount { currency: "EUR".parse().unwrap() }).unwrap();
    let _calls = resent(&scene, &client, &opening).await;
    let _void = submit(&client, scene.signer.void(opening.id().sequence).unwrap(), DEADLINE);
    until(|| scene.submissions()[0] == 2).await;
}

/// One window after another, each waiting out its patience, would take ten seconds.
#[tokio::test]
async fn readings_in_line_leave_a_silent_validator_as_soon_as_those_ahead_have() {
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Drops);
    let client = scene.client(0);
    assert!(join_all((0..5000).map(|_| client.commit_proof(DEADLINE))).await.iter().all(Result::is_ok));
    assert!(scene.validators[0].readings() < 1000, "{}", scene.validators[0].readings());
}

#[tokio::test]
async fn a_line_leaves_a_validator_that_serves_it_one_at_a_time() {
    const BACKLOG: usize = 4000;
    let scene = Scene::new(2);
    scene.validators[0].behave(Conduct::Holds(1));
    let client = scene.client(0);
    let backlog = join_all((0..BACKLOG).map(|_| submit(&client, scene.request(), DEADLINE))).await;
    assert!(backlog.into_iter().all(|call| call.unwrap().is_ok()));
    assert!(scene.submissions()[1] > BACKLOG / 4, "{:?}", scene.submissions());
}

#[tokio::test]
async fn calls_that_wait_behind_others_at_a_silent_validator_do_not_say_that_it_is_busy() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Drops);
    let (client, request, deadline) = (scene.client(0), scene.request(), Duration::from_millis(300));
    let submissions = join_all((0..10).map(|_| client.submit(&request, deadline))).await;
    let readings = join_all((0..1000).map(|_| client.commit_proof(deadline))).await;
    let ends = submissions.into_iter().map(Result::err).chain(readings.into_iter().map(Result::err));
    ends.for_each(|end| assert!(matches!(end, Some(Error::Unknown { code: None, .. })), "{end:?}"));
}

#[tokio::test]
async fn a_call_that_is_turned_back_does_not_ask_again_one_that_refused_it() {
    const BACKLOG: usize = 300;
    let scene = Scene::new(3);
    scene.validators[0].behave(Conduct::Says(Code::WrongKey));
    scene.validators[1..].iter().for_each(|validator| validator.behave(Conduct::Holds(4)));
    let client = scene.client(0);
    let backlog = join_all((0..BACKLOG).map(|_| submit(&client, scene.request(), DEADLINE))).await;
    assert!(backlog.into_iter().all(|call| call.unwrap().is_ok()));
    assert_eq!(scene.submissions()[0], BACKLOG);
}

#[tokio::test]
async fn calls_that_follow_others_report_what_those_were_told() {
    let scene = Scene::new(1);
    scene.validators[0].behave(Conduct::Says(Code::NoQuorum));
    let (client, request) = (scene.client(0), scene.request());
    for end in join_all((0..10).map(|_| client.submit(&request, Duration::from_secs(1)))).await {
        assert!(matches!(end, Err(Error::Unknown { code: Some(Code::NoQuorum), .. })), "{end:?}");
    }
}

#[tokio::test]
async fn an_expired_call_says_whether_it_was_not_admitted_or_is_still_pending() {
    let scene = Scene::new(1);
    let stage = async |conduct| {
        scene.validators[0].behave(conduct);
        match scene.client(0).submit(&scene.request(), Duration::from_secs(1)).await {
            Err(Error::Unknown { stage, .. }) => stage,
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(stage(Conduct::Drops).await, Stage::Pending);
    // A refused call is in flight again for a moment after each pause.
    let refused = [stage(Conduct::Says(Code::Busy)).await, stage(Conduct::Says(Code::Busy)).await];
    assert!(refused.contains(&Stage::NotAdmitted), "{refused:?}");
}
