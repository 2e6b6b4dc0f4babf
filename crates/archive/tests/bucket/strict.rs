//! A store as a bank has it: under the bank's own authority, with Object Lock, and with other things in the bucket.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::{Method, StatusCode};
use epochal_archive::{Bucket, Purpose};
use epochal_storage::{Archive, Disk, FaultyDisk};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tempfile::NamedTempFile;
use tokio::runtime::Runtime;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::{ServerConfig, crypto, pki_types};

/// The keys on each page of the listing, as XML has them.
const PAGES: [&[&str]; 2] = [
    &["log/", "log//readme.txt", "log/../x", "log/Icon&#13;", "log/a&#x1;", "log/one"],
    &["log/three/", "log/two"],
];

async fn answer(request: Request) -> (StatusCode, [(&'static str, &'static str); 1], String) {
    let has = |header| request.headers().contains_key(header);
    let (status, body) = match *request.method() {
        _ if !has("authorization") => {
            (StatusCode::FORBIDDEN, "<Error><Code>AccessDenied</Code></Error>".into())
        }
        Method::PUT if has("x-amz-checksum-sha256") => (StatusCode::OK, String::new()),
        Method::PUT => (StatusCode::BAD_REQUEST, "<Error><Code>InvalidRequest</Code></Error>".into()),
        _ => {
            let is_second = request.uri().query().unwrap().contains("continuation-token=next");
            let rest = "<Size>7</Size><LastModified>2027-01-04T00:00:00Z</LastModified>";
            let object = |key| format!("<Contents><Key>{key}</Key>{rest}</Contents>");
            let mut page = String::from_iter(PAGES[usize::from(is_second)].iter().map(object));
            page += "<CommonPrefixes><Prefix>log//</Prefix></CommonPrefixes>";
            page += if is_second { "" } else { "<NextContinuationToken>next</NextContinuationToken>" };
            (StatusCode::OK, format!("<ListBucketResult>{page}</ListBucketResult>"))
        }
    };
    (status, [("etag", "\"1\"")], body)
}

struct Store {
    settings: BTreeMap<String, String>,
    _running: (Runtime, NamedTempFile),
}

impl Store {
    fn start() -> Self {
        let issued = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let (runtime, bundle) = (Runtime::new().unwrap(), NamedTempFile::new().unwrap());
        std::fs::write(&bundle, format!("\u{feff}{}", issued.cert.pem().replace('\n', "\r\n"))).unwrap();
        let key = pki_types::PrivatePkcs8KeyDer::from(issued.signing_key.serialize_der());
        let config = ServerConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let tls = TlsAcceptor::from(Arc::new(
            config.with_single_cert(vec![issued.cert.into()], key.into()).unwrap(),
        ));
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let endpoint = format!("https://{}", listener.local_addr().unwrap());
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let Ok(stream) = tls.accept(socket).await else { continue };
                let service = TowerToHyperService::new(axum::Router::new().fallback(answer));
                let http = auto::Builder::new(TokioExecutor::new());
                tokio::spawn(http.serve_connection(TokioIo::new(stream), service).into_owned());
            }
        });
        let settings = [
            ("endpoint", &*endpoint),
            ("ca_bundle", bundle.path().to_str().unwrap()),
            ("access_key_id", "bank"),
            ("secret_access_key", "secret"),
        ];
        Self {
            settings: settings.map(|(key, value)| (key.into(), value.into())).into(),
            _running: (runtime, bundle),
        }
    }

    fn open(&self) -> Bucket {
        Bucket::open("s3://history/log", &self.settings, Purpose::Own).unwrap()
    }
}

#[test]
fn a_bucket_with_object_lock_takes_an_upload() {
    Store::start().open().put("one", &*FaultyDisk::new(0).create("one").unwrap()).unwrap();
}

#[test]
fn a_listing_passes_over_stray_keys_on_every_page() {
    assert_eq!(Store::start().open().objects().unwrap(), [("one".into(), 7), ("two".into(), 7)]);
}

#[test]
fn an_error_names_a_certificate_that_is_not_trusted() {
    let mut store = Store::start();
    store.settings.remove("ca_bundle");
    let said = store.open().objects().unwrap_err().to_string();
    assert!(said.contains("invalid peer certificate"), "{said}");
}

#[test]
fn an_error_says_that_no_credentials_were_sent() {
    let mut store = Store::start();
    store.settings.insert("skip_signature".into(), "true".into());
    let said = store.open().objects().unwrap_err().to_string();
    assert!(said.contains("AccessDenied") && said.contains("no credentials were sent"), "{said}");
}
