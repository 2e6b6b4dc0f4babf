//! The known issues are just the bugs that a test is expected to fail on.

use std::collections::BTreeSet;
use std::fs;

use crate::files::source_files;
use crate::workspace::root;

/// The name of a bug, such as B3, if the text begins with one.
fn name_at(text: &str) -> Option<String> {
    let name = text.split(|letter: char| !letter.is_ascii_alphanumeric()).next()?;
    let number = name.strip_prefix(|letter: char| letter.is_ascii_uppercase())?;
    number.parse::<u32>().is_ok().then(|| name.into())
}

#[test]
fn each_known_issue_has_a_marked_test_and_each_mark_a_known_issue() {
    let mut marked = BTreeSet::new();
    for (_, text) in source_files().iter().filter(|(path, _)| !path.iter().any(|part| part == "known-bug")) {
        let marks = ["known_bug", "known bug"].into_iter().flat_map(|mark| text.split(mark).skip(1));
        marked.extend(marks.filter_map(|rest| name_at(rest.trim_start_matches(['(', '"', ' ', '\n']))));
    }
    let page = fs::read_to_string(root().join("docs/reference/known-issues.md")).unwrap();
    let listed = BTreeSet::from_iter(page.lines().filter_map(|row| name_at(row.strip_prefix("| [")?)));
    let [unlisted, unmarked] = [&marked - &listed, &listed - &marked];
    assert!(
        unlisted.is_empty() && unmarked.is_empty(),
        "docs/reference/known-issues.md lacks {unlisted:?}, and no test has {unmarked:?}"
    );
}
