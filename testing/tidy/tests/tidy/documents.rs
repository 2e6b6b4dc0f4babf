//! Each link in a document, and each mention of a page in the code, leads somewhere. And the guides stand alone.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::files::text_files;
use crate::workspace::root;

fn is_document(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "md")
}

/// Every text file but the journal's, which tell of the past.
fn present_files() -> impl Iterator<Item = (PathBuf, String)> {
    let journal = root().join("journal");
    text_files().filter(move |(path, _)| !path.starts_with(&journal))
}

/// Whether the file exists, and has a heading with this anchor unless the anchor is empty.
fn leads(file: &Path, anchor: &str) -> bool {
    let anchor_of = |heading: &str| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.replace(|letter: char| !letter.is_alphanumeric() && letter != '-', "")
    };
    let has_anchor =
        |text: String| text.lines().any(|line| line.starts_with('#') && anchor_of(line) == anchor);
    file.exists() && (anchor.is_empty() || fs::read_to_string(file).is_ok_and(has_anchor))
}

#[test]
fn every_link_leads_somewhere() {
    let mut broken = Vec::new();
    for (document, text) in present_files().filter(|(path, _)| is_document(path)) {
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { document.clone() } else { document.with_file_name(file) };
            if !leads(&target, anchor) {
                broken.push(format!("{}: {link}", document.strip_prefix(root()).unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "these links lead nowhere: {broken:#?}");
}

/// Errors and alerts send their readers to these pages, often in an emergency.
#[test]
fn every_page_that_the_code_names_exists() {
    let mut broken = Vec::new();
    for (path, text) in present_files().filter(|(path, _)| !is_document(path)) {
        for (start, _) in text.match_indices("docs/") {
            let ends = |letter: char| !letter.is_ascii_alphanumeric() && !"/-.#".contains(letter);
            let mention = text[start..].split(ends).next().unwrap().trim_end_matches('.');
            let (page, anchor) = mention.split_once('#').unwrap_or((mention, ""));
            if is_document(page.as_ref()) && !leads(&root().join(page), anchor) {
                broken.push(format!("{}: {mention}", path.strip_prefix(root()).unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "these name no page or heading: {broken:#?}");
}

/// A guide's reader has not followed the project's past. So a guide gives each fact in place, and names a release by its number.
#[test]
fn no_guide_needs_the_journal_a_bugs_name_or_a_commit() {
    let reports = fs::read_dir(root().join("journal/bugs")).unwrap();
    let bugs =
        BTreeSet::from_iter(reports.map(|report| {
            report.unwrap().file_name().to_str().unwrap().split('-').next().unwrap().to_owned()
        }));
    // Commits are cited by eight digits. A plain number has no letter and no leading zero, and a UUID has hyphens.
    let is_commit = |word: &str| {
        let is_number = word.parse::<u32>().is_ok() && !word.starts_with('0');
        word.len() == 8 && word.bytes().all(|digit| digit.is_ascii_hexdigit()) && !is_number
    };
    let folders = ["start", "pay", "operate"].map(|folder| root().join("docs").join(folder));
    let is_guide = |path: &Path| is_document(path) && folders.iter().any(|folder| path.starts_with(folder));
    let guides = Vec::from_iter(text_files().filter(|(path, _)| is_guide(path)));
    assert!(!guides.is_empty() && !bugs.is_empty());
    for (guide, text) in guides {
        let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '-');
        let cited = Vec::from_iter(words.filter(|word| bugs.contains(*word) || is_commit(word)));
        assert!(
            cited.is_empty(),
            "{} cites {cited:?}; say the fact, or the release's number",
            guide.display()
        );
        assert!(
            !text.contains("/journal/"),
            "{} links to the journal; say the fact in place",
            guide.display()
        );
    }
}
