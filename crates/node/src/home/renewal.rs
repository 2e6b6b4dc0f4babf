//! Gives a stopped node a new digest. It is held against the trust file, the data and the keyring, and then either obeyed
//! or refused.
//!
//! The trust file is replaced last, so a renewal that was cut short can be run again.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use epochal_consensus::Safety;
use epochal_durable::sync_folder_of;
use epochal_protocol::{Checkpoint, Epoch, Hash, LightClient, Time};
use epochal_replica::{Trust, is_off_chain, is_past_close};
use epochal_storage::{Lane, Store, Task};

use crate::home::{MOVING, chain};
use crate::{Error, Home, Result};

/// A digest, and what other nodes have told of the history round it.
#[derive(Debug)]
pub struct Renewal {
    /// Trust that starts from the digest's checkpoint.
    pub trust: Trust,
    /// The checkpoints from [`Home::epoch_in_question`] up to that one, whose hashes lead to it. Those that are waived
    /// may be left out.
    pub ancestors: Vec<Checkpoint>,
    /// Those after it. They rest on signatures, so they can confirm what the node holds, and never overrule it.
    pub descendants: LightClient,
}

impl Renewal {
    /// The checkpoints that the digest itself vouches for.
    fn known(&self, epoch: Epoch) -> Option<&Checkpoint> {
        self.ancestors.iter().chain([&self.trust.given().checkpoint]).find(|known| known.epoch() == epoch)
    }

    fn rules_out(&self, checkpoint: &Checkpoint) -> bool {
        is_off_chain(checkpoint, |epoch| self.known(epoch))
    }

    fn confirms(&self, checkpoint: &Checkpoint) -> bool {
        let epoch = checkpoint.epoch();
        self.known(epoch).or(self.descendants.known(epoch)) == Some(checkpoint)
    }
}

impl Home {
    /// The epoch from which a renewal needs the true checkpoints, to tell whether this node has followed them. It is `None`
    /// if the node has nothing to lose.
    pub fn epoch_in_question(&self) -> Option<Epoch> {
        let has_files = |folder: PathBuf| folder.read_dir().is_ok_and(|mut files| files.next().is_some());
        let pinned = self.saved_trust().map_or(Epoch(0), |trust| trust.light_client().pinned().epoch());
        (has_files(self.data()) || has_files(self.keys())).then_some(pinned)
    }

    /// The renewal that the node's own data gives, if it has that checkpoint and has merely lost its trust file. A conflict or an
    /// expiry needs what other nodes know.
    pub fn own_renewal(&self, digest: Hash, now: Time) -> Result<Option<Renewal>> {
        let is_lost = matches!(self.saved_trust(), Err(Error::NoTrust(_) | Error::DamagedTrust(_)));
        if !is_lost || self.conflict_file().exists() || self.epoch_in_question().is_none() {
            return Ok(None);
        }
        let (config, _lock) = (self.config()?, self.lock()?);
        let (data, keys) = self.disks()?;
        let (store, recovered) = Store::open(data, keys, self.store_options(&config)?)?;
        // Only the latest unbroken run leads to where the node is. Earlier checkpoints may be lost and waived.
        let Some((_, earliest)) = recovered.checkpoints else { return Ok(None) };
        let chain = chain::read(&store, earliest.checkpoint.epoch(), usize::MAX)?;
        let Some(nth) = chain.iter().position(|held| held.checkpoint.digest() == digest) else {
            return Ok(None);
        };
        let descendants = LightClient::new(chain[nth].checkpoint.clone()).map_err(Error::Untrusted)?;
        let trust = Trust::new((*chain[nth]).clone()).map_err(Error::Untrusted)?;
        let ancestors = chain[..nth].iter().map(|held| held.checkpoint.clone()).collect();
        Ok(descendants.check(now).is_ok().then_some(Renewal { trust, ancestors, descendants }))
    }

    /// Makes the node follow the history of this digest, which also settles a conflict. The node must be stopped.
    ///
    /// A node that is shown to be on that history keeps its data and its keys. Otherwise the data is moved to the folder that is
    /// returned, and the keys are erased, but for one that the checkpoint seats.
    pub fn renew_trust(&self, renewal: Renewal, now: Time) -> Result<Option<PathBuf>> {
        let (config, _lock) = (self.config()?, self.lock()?);
        let old = match self.saved_trust() {
            Err(Error::NoTrust(_) | Error::DamagedTrust(_)) => None,
            old => Some(old?),
        };
        let given = renewal.trust.given().clone();
        let (epoch, network) = (given.checkpoint.epoch(), given.checkpoint.network);
        let fork = old.as_ref().and_then(Trust::conflict).map(|conflict| conflict.rival.checkpoint.epoch());
        if let Some(fork) = fork.filter(|&fork| epoch < fork) {
            return Err(Error::BeforeFork(fork));
        }
        let (data, keys) = self.disks()?;
        let (store, mut recovered) = Store::open(data, keys, self.store_options(&config)?)?;
        let kept = recovered.checkpoints.as_ref().map(|(latest, _)| latest.checkpoint.clone());
        let recorded = recovered.signing.as_ref().map(|(keyring, _)| keyring.checkpoint().checkpoint.clone());
        let trusted = old.as_ref().map(|old| old.latest().checkpoint.clone());
        if [&kept, &recorded, &trusted].into_iter().flatten().any(|held| held.network != network) {
            return Err(Error::OtherNetwork);
        }

        // What the node itself has followed. The data counts for that only where the trust file cannot tell.
        let stored = chain::read(&store, epoch, 1)?.pop().map(|stored| stored.checkpoint.clone());
        // A backup of another history must not cost the node its keys.
        let is_data_own = old
            .as_ref()
            .zip(kept.as_ref())
            .is_none_or(|(old, kept)| old.light_client().known(kept.epoch()) == Some(kept));
        let followed = match old.as_ref().map(Trust::light_client) {
            Some(own) if own.pinned().epoch() <= epoch => own.known(epoch.min(own.latest().epoch())).cloned(),
            _ => trusted
                .iter()
                .chain(&recorded)
                .find(|held| renewal.confirms(held))
                .or(stored.as_ref().filter(|_| is_data_own))
                .cloned(),
        };
        let newest =
            [&recorded, &trusted].into_iter().flatten().map(Checkpoint::epoch).max().unwrap_or_default();
        // Nothing links a home to the digest across a waived checkpoint, so it may have followed another history.
        let earliest = renewal.ancestors.first().map_or(epoch, Checkpoint::epoch);
        let reached = recorded
            .iter()
            .chain(&trusted)
            .map(Checkpoint::epoch)
            .max()
            .or(kept.as_ref().map(Checkpoint::epoch));
        let is_unlinked =
            (kept.is_some() || recorded.is_some()) && reached.is_some_and(|it| it.next() < earliest);
        let is_astray = is_unlinked
            || [&followed, &trusted, &recorded].into_iter().flatten().any(|held| renewal.rules_out(held));
        if !is_astray && followed.is_none() && newest > epoch {
            return Err(Error::Incomparable(newest));
        }

        let mut trust = match old.filter(|_| !is_astray) {
            Some(old) => renewal.trust.clone().continuing(old),
            None => renewal.trust.clone(),
        };
        let signing = recovered.signing.take();
        if let Some(recorded) = recorded.as_ref().filter(|recorded| renewal.confirms(recorded)) {
            for next in
                renewal.descendants.heard().iter().filter(|next| next.checkpoint.epoch() <= recorded.epoch())
            {
                trust.recall(next, now).map_err(|_| Error::Incomparable(newest))?;
            }
        } else if let Some(signing) = signing.clone().filter(|_| is_astray) {
            let committee = Arc::new(given.checkpoint.next_committee().map_err(Error::Untrusted)?);
            let pledge = Safety::overrule(given.clone(), committee, self.node_key()?.public(), signing);
            store.run::<u64>(Lane::Log, vec![Task::Pledge(pledge)], drop)?;
        }
        recovered.signing = signing.filter(|_| !is_astray);

        let head = recovered.state.as_ref().map(|state| state.ledger.tip().ledger_head);
        let is_ruled_out = is_astray
            || [&kept, &stored].into_iter().flatten().any(|held| renewal.rules_out(held))
            || head.is_some_and(|head| is_past_close(&head, |epoch| renewal.known(epoch)));
        let verified = match chain::verify(&store, &recovered, trust.clone(), now) {
            Err(Error::RuledOut | Error::UnverifiedData(..)) => None,
            verified => Some(verified?).filter(|_| !is_ruled_out),
        };
        if verified.is_none() && !is_astray && newest > trust.latest().checkpoint.epoch() {
            return Err(Error::Incomparable(newest));
        }
        drop((store, recovered));

        let name = |nth: u32| self.path().join(format!("conflict-{:.8}-{nth}", given.checkpoint.digest()));
        let folder = (1..).map(name).find(|folder| !folder.exists()).expect("some name is free");
        let set_aside = verified.is_none().then(|| self.set_data_aside(&folder)).transpose()?;
        self.save_trust(verified.as_ref().unwrap_or(&trust))?;
        if self.conflict_file().exists() {
            let path = folder.join("conflict.evidence");
            let moved = fs::create_dir_all(&folder).and_then(|()| fs::rename(self.conflict_file(), &path));
            moved.map_err(Error::file("create", &path))?;
        }
        Ok(set_aside)
    }

    /// Leaves `data/` empty. Nothing is deleted, since it may be the only copy of a history that was given up.
    ///
    /// It returns where the data is now: in `folder`, or within `data/` if that is a disk of its own.
    fn set_data_aside(&self, folder: &Path) -> Result<PathBuf> {
        // The account index is built again from the log.
        let index = self.path().join("statements");
        match crate::account_index::set_store_aside(&index) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(Error::file("move", &index)(error));
            }
            _ => {}
        }
        // A mount point cannot be renamed, and a link that was would take the disk along.
        if !self.data().is_symlink() && fs::rename(self.data(), folder).is_ok() {
            return sync_folder_of(folder).map(|()| folder.into()).map_err(Error::file("create", folder));
        }
        let moving = self.data().join(MOVING);
        fs::create_dir(&moving)
            .and_then(|()| sync_folder_of(&moving))
            .map_err(Error::file("create", &moving))?;
        Ok(self.finish_setting_aside()?.expect("it has just begun"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_on_a_disk_of_its_own_is_set_aside_on_that_disk() {
        let [folder, disk] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let home = Home::at(folder.path());
        std::os::unix::fs::symlink(disk.path(), home.data()).unwrap();
        fs::create_dir(disk.path().join("lost+found")).unwrap();
        fs::write(disk.path().join("first"), "kept").unwrap();
        let aside = home.set_data_aside(&folder.path().join("conflict")).unwrap();
        assert!(home.data().is_symlink() && aside.join("first").exists());

        // A second move is cut short before its first file.
        fs::write(disk.path().join("second"), "kept").unwrap();
        fs::create_dir(disk.path().join(MOVING)).unwrap();
        assert_eq!(home.disks().unwrap().0.list().unwrap(), [""; 0]);
        assert!(disk.path().join("conflict-2/second").exists());
    }

    #[test]
    fn only_the_index_is_set_aside_on_a_disk_that_it_shares() {
        let folder = tempfile::tempdir().unwrap();
        let (home, disk) = (Home::at(folder.path()), folder.path().join("statements"));
        for path in [home.data(), disk.join("keyspaces"), disk.join("lost+found"), disk.join("archive")] {
            fs::create_dir_all(path).unwrap();
        }
        home.set_data_aside(&folder.path().join("conflict")).unwrap();
        assert_eq!(
            ["keyspaces", "set-aside-first/keyspaces", "lost+found", "archive"]
                .map(|it| disk.join(it).exists()),
            [false, true, true, true]
        );
    }
}
