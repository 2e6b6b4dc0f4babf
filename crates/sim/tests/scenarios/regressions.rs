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
