//! What lets a reader find their way in a source file.

use std::fs;
use std::path::PathBuf;

use ignore::WalkBuilder;

use crate::workspace::root;

const LANGUAGES: [&str; 8] = ["rs", "py", "java", "go", "js", "ts", "css", "proto"];

/// The path and the text of each text file that no `.gitignore` excludes.
pub fn text_files() -> impl Iterator<Item = (PathBuf, String)> {
    let walk = WalkBuilder::new(root()).require_git(false).parents(false).git_global(false).build();
    walk.filter_map(|entry| {
        let path = entry.ok()?.into_path();
        let text = fs::read_to_string(&path).ok()?;
        Some((path, text))
    })
}

/// Those of them that are source files or scripts.
pub fn source_files() -> Vec<(PathBuf, String)> {
    let files = Vec::from_iter(text_files().filter(|(path, text)| match path.extension() {
        Some(extension) => LANGUAGES.iter().any(|language| extension == *language),
        None => text.starts_with("#!"),
    }));
    assert!(files.iter().any(|(path, _)| path.ends_with(file!())), "the walk missed this very file");
    files
}

#[test]
fn no_source_file_has_over_a_thousand_lines() {
    let long = source_files().into_iter().filter(|(_, text)| text.lines().count() > 1000);
    assert_eq!(Vec::from_iter(long.map(|(path, _)| path)), [""; 0].map(PathBuf::from), "split by subject");
}

/// A failure is reported under the test's name alone.
#[test]
fn no_tests_name_continues_the_sentence_of_another() {
    for (path, text) in source_files() {
        for start in ["fn ", "def test_"] {
            for word in ["nor", "so", "but"] {
                let name = format!("{start}{word}_");
                assert!(!text.contains(&name), "{} has `{name}…`", path.display());
            }
        }
    }
}
