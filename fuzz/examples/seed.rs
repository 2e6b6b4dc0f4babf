//! Writes each target's sound inputs to `corpus/`, for the fuzzer to start from.

use std::{fs, io};

fn main() -> io::Result<()> {
    for target in epochal_fuzz::TARGETS {
        let folder = format!("{}/corpus/{}", env!("CARGO_MANIFEST_DIR"), target.name);
        fs::create_dir_all(&folder)?;
        for (nth, seed) in (target.seeds)().iter().enumerate() {
            fs::write(format!("{folder}/seed-{nth}"), seed)?;
        }
    }
    Ok(())
}
