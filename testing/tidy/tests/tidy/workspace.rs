//! What there is to look at.

use std::fs;
use std::path::{Path, PathBuf};

use cargo_metadata::{MetadataCommand, Package};

pub fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// The packages in `crates/` and `testing/`, each with the name of its folder.
pub fn crates() -> Vec<(String, Package)> {
    let packages = MetadataCommand::new().current_dir(root()).no_deps().exec().unwrap().packages;
    let folder = |package: &Package| package.manifest_path.parent().unwrap().file_name().unwrap().to_owned();
    let is_ours = |package: &Package| is_in(package, "crates") || is_in(package, "testing");
    packages.into_iter().filter(is_ours).map(|package| (folder(&package), package)).collect()
}

/// The package's folder.
pub fn home(package: &Package) -> &Path {
    package.manifest_path.parent().unwrap().as_std_path()
}

/// Whether the package lies in this folder of the repository.
pub fn is_in(package: &Package, folder: &str) -> bool {
    home(package).parent().unwrap().ends_with(folder)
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
