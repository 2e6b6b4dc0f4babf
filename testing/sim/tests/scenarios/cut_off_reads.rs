//! A node that is cut off stops serving reads in about five seconds, however long its timeouts have grown.

use epochal_replica::Tuning;
use epochal_sim::{Plan, Verdict, World, ms, seconds};

use crate::script::*;

fn stops_serving_after(faults: impl Fn(&mut World) -> Verdict) -> Verdict {
    let mut world = running(Plan { tuning: Tuning::default(), load: None, ..Plan::calm(&[25; 4]) })?;
    faults(&mut world)?;
    settle(&mut world, Some(3))?;
    wait(&mut world, "m3 serves reads", |world| world.status(3).is_some_and(|status| status.serving))?;
    world.partition(&[3], false);
    let (cut, payment) = (world.elapsed(), world.pay(Some(1)));
    world.run_until("the others commit", seconds(60), |world| world.saved(payment).is_some())?;
    world.run_for((cut + ms(5500)).saturating_sub(world.elapsed()))?;
    world.look_up(payment, Some(3));
    world.run_for(seconds(1))?;
    assert_eq!(world.coverage.count("client told NotFound"), 0, "m3 denied a saved transfer");
    assert!(!world.status(3).expect("running").serving, "m3 still serves reads");
    Ok(())
}

#[test]
fn a_node_that_is_cut_off_just_after_its_own_pause_stops_serving_in_time() -> Verdict {
    stops_serving_after(|world| {
        world.pause(3, seconds(3));
        world.run_for(seconds(3))
    })
}

#[test]
fn a_node_that_is_cut_off_after_many_failed_views_stops_serving_in_time() -> Verdict {
    stops_serving_after(|world| {
        (0..12).try_for_each(|nth| {
            [nth % 4, (nth + 1) % 4].into_iter().for_each(|id| world.pause(id, ms(1500)));
            world.run_for(ms(1520))
        })
    })
}
