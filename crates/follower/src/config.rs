//! `follower.toml`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use epochal_gateway::shared::read_text;
use epochal_protocol::{Position, is_name};
use serde::Deserialize;

/// A follower's settings. Relative paths start from the file's folder.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub(crate) database: String,
    /// The first position that an empty database gets.
    pub(crate) start_at: Option<Position>,
    pub(crate) partition_rows: Option<u64>,
    /// The files of the overseer's encryption keys, old ones included.
    #[serde(default)]
    pub decryption_keys: Vec<PathBuf>,
    /// Where the page is served. Without it there is none.
    pub listen: Option<SocketAddr>,
    pub(crate) tls: Option<Tls>,
    #[serde(default)]
    pub(crate) viewers: Vec<ViewerConfig>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ViewerConfig {
    pub name: String,
    pub token_file: PathBuf,
    /// Whether it may read and search the opened details, which name the banks' customers.
    #[serde(default)]
    pub details: bool,
}

impl Config {
    /// Reads and checks the file.
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&read_text(path)?, path.parent().unwrap_or(path))
            .with_context(|| format!("cannot use {}", path.display()))
    }

    fn parse(text: &str, folder: &Path) -> Result<Self> {
        // The parser's own message would quote the line, which may have the database's password.
        let mut config: Self = toml::from_str(text).map_err(|error| {
            let line = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
            anyhow::anyhow!("line {line}: {}", error.message())
        })?;
        config.check()?;
        let mut paths = Vec::from_iter(&mut config.decryption_keys);
        paths.extend(config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]));
        paths.extend(config.viewers.iter_mut().map(|viewer| &mut viewer.token_file));
        paths.into_iter().for_each(|path| *path = folder.join(&path));
        Ok(config)
    }

    fn check(&self) -> Result<()> {
        ensure!(
            matches!(self.database.split_once("://"), Some(("postgres" | "postgresql", _))),
            "`database` is a URL like postgres://user@host/name"
        );
        ensure!(
            self.start_at.is_none_or(|first| (1..1 << 62).contains(&first.0)),
            "`start_at` is a position of the log, and the first is 1"
        );
        ensure!(self.partition_rows.is_none_or(|rows| rows >= 10_000), "`partition_rows` is 10000 at least");
        ensure!(
            self.tls.is_some() || self.listen.is_none_or(|address| address.ip().is_loopback()),
            "viewers' tokens would cross the network in the clear; add `tls`, or listen on 127.0.0.1"
        );
        ensure!(
            self.listen.is_some() != self.viewers.is_empty(),
            "the page needs both `listen` and some `viewers`; for no page, leave both out"
        );
        ensure!(
            self.viewers.iter().all(|it| is_name(&it.name)),
            "a viewer's name is 1 to 64 printable bytes"
        );
        Ok(())
    }
}

#[test]
fn a_mistake_is_refused_by_name_and_no_password_is_shown() {
    let sound = "database = 'postgres://me:secret@db/scheme'\nlisten = '127.0.0.1:0'\n\
                 viewers = [{ name = 'a', token_file = 'a.token' }]";
    assert_eq!(
        Config::parse(sound, "/etc".as_ref()).unwrap().viewers[0].token_file,
        Path::new("/etc/a.token")
    );
    for (right, wrong, complaint) in [
        ("127.0.0.1", "0.0.0.0", "in the clear"),
        ("postgres://", "", "a URL like"),
        ("database", "databse", "line 1: unknown field"),
        ("viewers", "# viewers", "some `viewers`"),
        ("listen", "start_at = 0\nlisten", "the first is 1"),
        ("listen", "partition_rows = 16\nlisten", "10000 at least"),
    ] {
        let error = Config::parse(&sound.replace(right, wrong), "".as_ref()).err().unwrap().to_string();
        assert!(error.contains(complaint) && !error.contains("secret"), "{error}");
    }
}
