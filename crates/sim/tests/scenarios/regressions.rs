//! Bugs that the simulator found. Journal 018 tells each one's story.

use epochal_sim::{Plan, Verdict, World, ms};

use crate::script::*;

#[test]
fn leaders_that_have_just_recovered_are_not_skipped() -> Verdict {
    let mut world = World::new(Plan::calm(&[25; 4]))?;
    settle(&mut world, None)?;
    assert!(world.elapsed() < ms(100), "{:?}", world.elapsed());
    assert!(world.status(0).expect("running").view.0 <= 3);
    Ok(())
}

#[test]
fn a_receipt_found_while_the_state_is_given_up_still_reports_its_position() -> Verdict {
    let mut plan = Plan { load: Some(ms(2)), ..Plan::calm(&[25; 4]) };
    plan.tuning.copy.far_entries = Some(20);
    let mut world = running(plan)?;
    let payment = settle(&mut world, Some(0))?.request().expect("a transfer").0.id();
    world.run_for(ms(50))?;
    world.partition(&[0], true);
    wait(&mut world, "m0 is far behind", |world| world.history.position().0 > 100)?;
    world.slow_down(0, 500);
    let errand = world.look_up(payment, Some(0));
    world.heal_network();
    wait(&mut world, "m0 gives up its state", |world| world.coverage.count("CopyBegan") > 0)?;
    assert!(!world.is_finished(errand));
    wait(&mut world, "m0 finds the receipt", |world| world.is_finished(errand))
}
