//! A file of audit records, which is set aside when it is full.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// At this size a file is set aside.
pub const MAX_BYTES: u64 = 128 << 20;

/// Adds whole lines. A full file first becomes `PATH.1`, which becomes `PATH.2`, and so on up to `PATH.kept`.
///
/// The file is opened each time, so that it can be moved away without telling the process. The lines that are written leave
/// `lines`, so another try after a failure repeats none.
pub fn append(path: &Path, kept: u32, lines: &mut Vec<u8>) -> io::Result<()> {
    if fs::symlink_metadata(path).is_ok_and(|file| file.len() >= MAX_BYTES) {
        let named =
            |nth: u32| if nth == 0 { path.into() } else { path.with_added_extension(nth.to_string()) };
        let last = (1..kept).find(|&nth| !named(nth).exists()).unwrap_or(kept);
        for nth in (0..last).rev() {
            match fs::rename(named(nth), named(nth + 1)) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
    let mut options = File::options();
    options.read(true).append(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let (mut file, mut end) = (options.open(path)?, [b'\n']);
    // A full disk or a crash may have cut the last line short, and that must not spoil the next.
    if let Some(last) = file.metadata()?.len().checked_sub(1) {
        file.read_exact_at(&mut end, last)?;
    }
    if end != [b'\n'] {
        file.write_all(b"\n")?;
    }
    write_lines(file, lines)
}

/// Writes lines, and takes them out of `lines`. After a failure that begins with the line that was cut short.
pub fn write_lines(mut sink: impl Write, lines: &mut Vec<u8>) -> io::Result<()> {
    let mut written = 0;
    while written < lines.len() {
        let failure = match sink.write(&lines[written..]) {
            Ok(0) => ErrorKind::WriteZero.into(),
            Ok(more) => {
                written += more;
                continue;
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            Err(error) => error,
        };
        // A line that lacks only its end gets that from the next `append`.
        let whole = lines[..=written].iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        lines.drain(..whole);
        return Err(failure);
    }
    lines.clear();
    sink.flush()
}

#[test]
fn a_line_that_was_written_before_the_disk_filled_is_not_written_again() {
    for (room, left) in [(2, "one\ntwo\n"), (3, "two\n"), (6, "two\n"), (7, ""), (8, "")] {
        let mut lines = b"one\ntwo\n".to_vec();
        assert_eq!(write_lines(&mut vec![0; room][..], &mut lines).is_ok(), room == 8);
        assert_eq!(lines, left.as_bytes(), "{room}");
    }
}

#[test]
fn a_file_is_set_aside_only_once_it_is_full() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("access.log");
    File::create(&path).unwrap().write_all_at(b"\n", MAX_BYTES - 2).unwrap();
    ["\n", "b\n", "c\n"].into_iter().for_each(|text| append(&path, 1, &mut text.into()).unwrap());
    assert_eq!(fs::read(&path).unwrap(), b"b\nc\n");
    assert_eq!(fs::metadata(folder.path().join("access.log.1")).unwrap().len(), MAX_BYTES);
}

#[test]
fn a_full_file_is_set_aside_and_only_so_many_are_kept() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("access.log");
    for extra in 0..3 {
        File::create(&path).unwrap().set_len(MAX_BYTES + extra).unwrap();
        ["cut", "whole\n"].into_iter().for_each(|text| append(&path, 2, &mut text.into()).unwrap());
    }
    assert_eq!(fs::read(&path).unwrap(), b"cut\nwhole\n");
    let size = |nth| Some(fs::metadata(folder.path().join(format!("access.log.{nth}"))).ok()?.len());
    assert_eq!([1, 2, 3].map(size), [Some(MAX_BYTES + 2), Some(MAX_BYTES + 1), None]);
}
