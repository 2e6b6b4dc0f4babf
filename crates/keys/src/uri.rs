//! The part of RFC 7512 that names one key in one token.

use std::path::PathBuf;
use std::str::FromStr;

use percent_encoding::percent_decode_str;

use crate::Error;

pub const SCHEME: &str = "pkcs11:";

/// `pkcs11:token=LABEL;object=LABEL?module-path=LIBRARY`, perhaps with `&pin-source=FILE`.
///
/// Any other attribute is refused, since ignoring one could pick a key that was not meant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uri {
    /// The module's shared library.
    pub module: PathBuf,
    /// The label of the token.
    pub token: String,
    /// The label of the key pair.
    pub object: String,
    /// A file whose first line is the PIN.
    pub pin_file: Option<PathBuf>,
}

impl FromStr for Uri {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let rest = after(SCHEME, text).ok_or_else(|| Error::Uri("that is not a PKCS#11 URI".into()))?;
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (mut module, mut token, mut object, mut pin_file) = (None, None, None, None);
        for attribute in path.split(';').chain(query.split('&')).filter(|it| !it.is_empty()) {
            let (name, value) = attribute.split_once('=').unwrap_or((attribute, ""));
            let slot = match (name.to_ascii_lowercase().as_str(), value) {
                ("module-path", _) => &mut module,
                ("token", _) => &mut token,
                ("object", _) => &mut object,
                ("pin-source", _) => &mut pin_file,
                ("type", "private") => continue,
                ("pin-value", _) => {
                    return Err(Error::Uri(
                        "other users could see a `pin-value`, so use `pin-source`".into(),
                    ));
                }
                _ => return Err(Error::Uri(format!("the attribute `{name}` is not supported"))),
            };
            let value = percent_decode_str(value).decode_utf8();
            let value = value.map_err(|_| Error::Uri(format!("`{name}` is not UTF-8")))?;
            if slot.replace(value.into_owned()).is_some() {
                return Err(Error::Uri(format!("`{name}` is given twice")));
            }
        }
        let needed =
            |value: Option<String>, name| value.ok_or_else(|| Error::Uri(format!("`{name}` is missing")));
        Ok(Self {
            module: needed(module, "module-path")?.into(),
            token: needed(token, "token")?,
            object: needed(object, "object")?,
            pin_file: pin_file.as_deref().map(path_of).transpose()?,
        })
    }
}

/// What follows a URI's scheme, which may be in any letter case.
pub fn after<'a>(scheme: &str, text: &'a str) -> Option<&'a str> {
    let (start, rest) = text.split_at_checked(scheme.len())?;
    start.eq_ignore_ascii_case(scheme).then_some(rest)
}

/// A `pin-source` is a path, or a `file:` URI (RFC 8089).
fn path_of(source: &str) -> Result<PathBuf, Error> {
    let Some(path) = after("file:", source) else { return Ok(source.into()) };
    let Some(rest) = path.strip_prefix("//") else { return Ok(path.into()) };
    let path = after("localhost", rest).unwrap_or(rest);
    if !path.starts_with('/') {
        return Err(Error::Uri(
            "`pin-source` names another host, and not a file such as file:///etc/pin".into(),
        ));
    }
    Ok(path.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scheme_is_in_any_letter_case_and_a_file_in_any_local_form() {
        for source in ["/pin", "file:/pin", "FILE:///pin", "file://localhost/pin", "file://LocalHost/pin"] {
            let location = format!("PKCS11:Token=a;object=k?module-path=m&pin-source={source}").parse();
            assert!(
                matches!(location, Ok(crate::Location::Module(uri)) if uri.pin_file == Some("/pin".into())),
                "{source}"
            );
        }
        assert!(path_of("file://localhost.example/pin").is_err() && path_of("file://vault/pin").is_err());
    }

    #[test]
    fn a_uri_is_decoded_and_one_that_could_mislead_is_refused() {
        let uri: Uri = "pkcs11:token=Bank%20A;object=k;type=private?module-path=/m.so&pin-source=file:/pin"
            .parse()
            .unwrap();
        let (module, pin_file) = ("/m.so".into(), Some("/pin".into()));
        assert_eq!(uri, Uri { module, token: "Bank A".into(), object: "k".into(), pin_file });
        for (text, flaw) in [
            ("pkcs11:token=a;object=k", "`module-path` is missing"),
            ("pkcs11:token=a;object=k;id=%01?module-path=m", "`id` is not supported"),
            ("pkcs11:token=a;object=k;object=j?module-path=m", "twice"),
            ("pkcs11:token=a;object=k?module-path=m&pin-value=1234", "use `pin-source`"),
        ] {
            assert!(text.parse::<Uri>().unwrap_err().to_string().contains(flaw), "{text}");
        }
    }
}
