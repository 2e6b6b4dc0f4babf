//! A validator that has signed the true checkpoint holds every rival against it.

use super::*;

/// Three founders leave, and keep their keys. The fourth executes the close, signs the checkpoint, and loses power. When it
/// returns every honest validator is up and can be reached, but the message of one leaver comes first.
#[test]
fn a_validator_that_signed_a_checkpoint_does_not_follow_its_rival() -> Verdict {
    let mut world = running(Plan { load: None, ..Plan::calm(&[25; 4]) })?;
    let retired = world.history.latest_checkpoint().checkpoint.next_committee().expect("it sits");
    newcomers(&mut world, &[25; 3])?;
    (0..3).for_each(|id| world.leave(id));
    wait(&mut world, "every wish is on the log", World::changes_are_logged)?;
    world.lose_messages(Box::new(|_, to, message| {
        to == STAYER && matches!(message, Message::CheckpointShare { .. } | Message::Checkpoints(_))
    }));
    world.call_close();
    wait(&mut world, "all four sign", |world| world.coverage.count("SignedCheckpoint") == 4)?;
    world.run_for(ms(10))?;
    world.crash(STAYER, Crash::PowerLoss);
    world.heal_network();
    wait_for_epoch(&mut world, Epoch(2))?;
    settle(&mut world, Some(4))?;

    let rival = rival_without_the_stayer(&world, &retired);

    world.start(STAYER)?;
    world.run_for(ms(2))?;
    assert_eq!(world.status(STAYER).expect("running").position, rival.checkpoint.ledger_head.position);
    world.slip(0, STAYER, Message::Checkpoints(vec![rival]));
    wait_for_role(&mut world, STAYER, Role::Voting)?;
    settle(&mut world, Some(STAYER)).map(drop)
}

#[test]
fn strangers_cannot_make_a_validator_give_up_the_checkpoint_that_it_signed() -> Verdict {
    let signer = Signer::new()?;
    for [first, second] in [[&signer.rival, &signer.truth], [&signer.truth, &signer.rival]] {
        let mut stayer = signer.start(None).expect("it starts");
        stayer.run_for(seconds(5));
        stayer.hear_stranger(1, first);
        stayer.hear_stranger(2, second);
        stayer.run_for(seconds(5));
        let status = stayer.replica.status();
        assert_eq!((status.checkpoint, status.trouble), (signer.truth.checkpoint.digest(), None));
    }
    Ok(())
}

/// At a start, the checkpoints in `data/` are heard like any others, and that may be a forger's backup.
#[test]
fn a_backup_does_not_lead_a_validator_away_from_the_checkpoint_that_it_signed() -> Verdict {
    let signer = Signer::new()?;
    assert!(signer.start(Some(&signer.truth)).is_ok());
    assert!(signer.start(Some(&signer.rival)).is_err());
    Ok(())
}
