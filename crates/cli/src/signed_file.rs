//! Files that hold a request or a receipt: one field of signed bytes, and others that spell it out.
//!
//! People approve, and scripts act on, the readable fields. So a file is accepted only if each of those says exactly
//! what the bytes do. Readable fields may be left out, but none may be added, altered or given twice.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::{Deserialize, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value};

use crate::files;

/// Decodes the bytes in the field `name`. `is_true` says whether another field, with that value, agrees with them.
pub fn read<T>(
    path: &Path,
    name: &str,
    decode: impl FnOnce(Vec<u8>) -> Result<T>,
    is_true: impl Fn(&T, &str, &Value) -> bool,
) -> Result<T> {
    let (text, file) = (files::read_text(path)?, path.display());
    let parse = || {
        serde_json::from_str::<UniqueKeys>(&text)?;
        serde_json::from_str::<Map<String, Value>>(&text)
    };
    let mut fields = parse().with_context(|| format!("cannot understand {file}"))?;
    let bytes = fields.remove(name).and_then(|text| BASE64_STANDARD.decode(text.as_str()?).ok());
    let signed = decode(bytes.with_context(|| format!("{file} has no field `{name}` in base64"))?)?;
    for (field, value) in &fields {
        ensure!(
            is_true(&signed, field, value),
            "{file} has been altered: its field `{field}` does not say what the signed bytes in `{name}` do"
        );
    }
    Ok(signed)
}

/// Any JSON value in which no object has a key twice. Parsers and people differ on which of the two counts.
struct UniqueKeys;

impl<'de> Deserialize<'de> for UniqueKeys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

impl<'de> Visitor<'de> for UniqueKeys {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("JSON without fractions or negative numbers")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        let mut keys = BTreeSet::new();
        while let Some((key, Self)) = map.next_entry::<String, Self>()? {
            if let Some(key) = keys.replace(key) {
                return Err(A::Error::custom(format_args!("the field `{key}` occurs twice")));
            }
        }
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self, A::Error> {
        while items.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_str<E>(self, _: &str) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_u64<E>(self, _: u64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_bool<E>(self, _: bool) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_unit<E>(self) -> Result<Self, E> {
        Ok(self)
    }
}
