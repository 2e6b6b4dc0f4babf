//! What there is to look at.

use std::fs;
use std::path::{Path, PathBuf};

use cargo_metadata::{CargoOpt, Metadata, MetadataCommand, Package};

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Every package in the lock file, for any platform and with any feature.
pub fn everything() -> Metadata {
    let mut command = MetadataCommand::new();
    command.current_dir(root()).features(CargoOpt::AllFeatures).other_options(["--locked".to_owned()]);
    command.exec().unwrap()
}

/// Our own crates, each with the name of its folder.
pub fn crates() -> Vec<(String, Package)> {
    let packages = MetadataCommand::new().current_dir(root()).no_deps().exec().unwrap().packages;
    let folder = |package: &Package| package.manifest_path.parent().unwrap().file_name().unwrap().to_owned();
    packages.into_iter().map(|package| (folder(&package), package)).collect()
}

/// The path and the text of each Rust file at or under `path`.
pub fn sources(path: &Path) -> Vec<(PathBuf, String)> {
    match fs::read_dir(path) {
        Ok(folder) => folder.flat_map(|file| sources(&file.unwrap().path())).collect(),
        Err(_) if path.extension().is_some_and(|it| it == "rs") => {
            vec![(path.into(), fs::read_to_string(path).unwrap())]
        }
        Err(_) => Vec::new(),
    }
}
