//! Lists an archive that shares its folder or its bucket with other things.
//!
//! The client's own listings fail as a whole at a folder that they may not enter, or at a name that is no path to them, such
//! as `log//readme.txt`. An archive's objects all lie at its top and have plain names, so the rest is passed over.

use std::fs::{self, DirEntry};
use std::io::{self, ErrorKind};

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

/// The name and size of a folder's entry, if it may be an object.
pub(crate) fn object_at(entry: &DirEntry) -> io::Result<Option<(String, u64)>> {
    // The client names an unfinished upload `NAME#NUMBER`.
    let name = entry.file_name().into_string().ok().filter(|name| !name.contains('#') && is_plain(name));
    let Some(name) = name else { return Ok(None) };
    let kind = entry.file_type()?;
    match fs::metadata(entry.path()) {
        Ok(metadata) => Ok(metadata.is_file().then_some((name, metadata.len()))),
        // A file that cannot be examined must not pass for one that is lost.
        Err(error) if kind.is_file() && error.kind() != ErrorKind::NotFound => Err(error),
        Err(_) => Ok(None),
    }
}

fn is_plain(key: &str) -> bool {
    Path::parse(key).is_ok_and(|path| path.as_ref() == key)
}

/// Makes connections to S3 whose listings hold only plain keys.
#[derive(Debug)]
pub(crate) struct PlainKeysConnector;

impl HttpConnector for PlainKeysConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(PlainKeys(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct PlainKeys(HttpClient);

#[async_trait]
impl HttpService for PlainKeys {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing =
            request.uri().query().is_some_and(|query| query.split('&').any(|it| it == "list-type=2"));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let mut page: ListBucketResult =
            quick_xml::de::from_reader(&*body.bytes().await?).map_err(undecodable)?;
        page.contents.retain(|object| is_plain(&object.key));
        Ok(HttpResponse::from_parts(head, quick_xml::se::to_string(&page).map_err(undecodable)?.into()))
    }
}

fn undecodable(error: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Decode, error)
}

/// What the archive needs of one page of `ListObjectsV2`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListBucketResult {
    #[serde(default)]
    contents: Vec<Object>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Object {
    key: String,
    size: u64,
    last_modified: String,
}
