//! The cosigner's step. Its key is made here, and never leaves its home.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail};
use epochal_durable::sync_folder_of;
use epochal_node::{CosignerConfig, CosignerHome};

use super::file::{Bank, Part};
use super::papers::{self, APPLICATION, FOUNDER, MARKER, NODE, PAIRING};
use super::report::Report;

/// A new cosigner is made in the first of these folders, which gets the second name once it is whole.
const DRAFT: &str = "draft";
const WHOLE: &str = "draft.whole";

pub fn apply(bank: &Bank, report: &mut Report) -> Result<()> {
    let folder = bank.home(Part::Cosigner);
    let (_lock, home) = (papers::lock(&folder, "bank")?, CosignerHome::at(&folder));
    let failure = || format!("cannot make a cosigner in {}", folder.display());
    if !papers::is_there(&home.config_file())? && !papers::is_there(&folder.join(WHOLE))? {
        draft(bank, &folder).with_context(failure)?;
    }
    if papers::is_there(&folder.join(WHOLE))? {
        move_in(&folder).with_context(failure)?;
        let carry = if bank.cosigner.shares_machine {
            String::new()
        } else {
            format!(
                ". Carry {} to the node's papers, as you would a secret key",
                folder.join(PAIRING).display()
            )
        };
        report.changed.push(format!("Made the cosigner in {}{carry}", folder.display()));
    }
    report.is_ready = true;
    if papers::is_there(&folder.join(MARKER))? {
        let (old, wanted) = (home.config()?, &bank.cosigner);
        let (listen, admin_listen, log_format) =
            (bank.cosigner_listen()?, wanted.admin_listen, wanted.log_format);
        if (old.listen, old.admin_listen, old.log_format) != (listen, admin_listen, log_format) {
            home.set_config(&CosignerConfig { listen, admin_listen, log_format, ..old })?;
            report.changed.push("Changed the cosigner's settings, which hold from its next start".into());
        }
    }
    Ok(())
}

fn draft(bank: &Bank, folder: &Path) -> Result<()> {
    for paper in [PAIRING, APPLICATION, FOUNDER, NODE].map(|name| bank.papers().join(name)) {
        if papers::is_there(&paper)? {
            bail!(
                "{} shows that this bank has a cosigner already. Check that this is its machine, and that its disk is mounted. If \
                 that is lost for good, follow docs/operate/runbooks.md#a-cosigners-disk-is-lost",
                paper.display()
            );
        }
    }
    for name in fs::read_dir(folder)?.map(|entry| entry.map(|entry| entry.file_name())) {
        let name = name?;
        if !["bank.lock", DRAFT, "lost+found"].iter().any(|allowed| name == *allowed) {
            bail!("it has {name:?} and no cosigner.toml; a new cosigner needs an empty folder");
        }
    }
    // Nobody has been told of a key that is still in the draft.
    let draft = folder.join(DRAFT);
    if papers::is_there(&draft)? {
        fs::remove_dir_all(&draft)?;
    }
    let wanted = &bank.cosigner;
    let pairing =
        CosignerHome::at(&draft).create(&wanted.address, bank.cosigner_listen()?, wanted.admin_listen)?;
    pairing.write(&draft.join(PAIRING))?;
    epochal_durable::create(&draft.join(MARKER), b"")?;
    fs::rename(&draft, folder.join(WHOLE))?;
    Ok(sync_folder_of(&draft)?)
}

/// The settings come last, since a cosigner that has them can start.
fn move_in(folder: &Path) -> Result<()> {
    let whole = folder.join(WHOLE);
    for name in ["cosigner.key", PAIRING, MARKER, "cosigner.toml"] {
        if papers::is_there(&whole.join(name))? && !papers::is_there(&folder.join(name))? {
            fs::rename(whole.join(name), folder.join(name))?;
            sync_folder_of(&whole)?;
        }
    }
    Ok(fs::remove_dir(whole)?)
}
