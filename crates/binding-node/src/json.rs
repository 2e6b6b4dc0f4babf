//! The text that crosses between JavaScript and Rust. It is the protocol's own JSON, but for two changes on the way out:
//!
//! - An integer of 64 bits or more is `{"$":"123"}`, since `JSON.parse` would round it. Its type decides that, and not its value.
//! - Names of fields are in camel case.

use std::io::{self, Write};

use epochal_binding::{Failure, Kind};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::ser::Formatter;

/// Bytes, which cross as hexadecimal.
#[derive(Serialize, Deserialize)]
pub struct Hex(
    #[serde(serialize_with = "hex::serialize", deserialize_with = "hex::deserialize")] pub Vec<u8>,
);

pub fn malformed(message: impl ToString) -> Failure {
    Failure { message: message.to_string(), kind: Kind::Malformed }
}

/// An unknown field is refused. Otherwise a misspelt `counter` would turn an exchange into a gift.
pub fn read<T: DeserializeOwned>(text: &str) -> Result<T, Failure> {
    let (mut parser, mut unknown) = (serde_json::Deserializer::from_str(text), None);
    let mut note = |path: serde_ignored::Path| {
        // A seal keeps this beside its fields, and a call that needs it gives it apart.
        if !matches!(&path, serde_ignored::Path::Map { key, .. } if key == "text_digest") {
            unknown = Some(path.to_string());
        }
    };
    let value = T::deserialize(serde_ignored::Deserializer::new(&mut parser, &mut note));
    match (value, unknown) {
        (_, Some(path)) => {
            let name = path.rsplit('.').next().unwrap_or_default();
            Err(malformed(format!("there is no field `{}`", camel_case(name))))
        }
        (Ok(value), None) => Ok(value),
        (Err(error), None) => {
            let place = format!(" at line {} column {}", error.line(), error.column());
            let cause = error.to_string().replace(&place, "");
            let cause = if cause.starts_with("missing field") { camel_case(&cause) } else { cause };
            // Keeping track of the path is slow, so only a second reading does.
            let again =
                serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_str(text));
            let path = again.err().map(|it| it.path().to_string()).unwrap_or_default();
            Err(malformed(format!("{}: {cause}", camel_case(&path))))
        }
    }
}

pub fn write(value: &impl Serialize) -> String {
    let mut serializer =
        serde_json::Serializer::with_formatter(Vec::with_capacity(512), ForScripts::default());
    value.serialize(&mut serializer).expect("each of our values has a form in JSON");
    String::from_utf8(serializer.into_inner()).expect("JSON is UTF-8")
}

fn camel_case(name: &str) -> String {
    let (mut camel, mut begins_word) = (String::with_capacity(name.len()), false);
    for letter in name.chars() {
        if letter != '_' {
            camel.push(if begins_word { letter.to_ascii_uppercase() } else { letter });
        }
        begins_word = letter == '_';
    }
    camel
}

#[derive(Default)]
struct ForScripts {
    is_in_name: bool,
}

macro_rules! write_as_bigint {
    ($($method:ident($type:ty)),*) => {$(
        fn $method<W: Write + ?Sized>(&mut self, writer: &mut W, value: $type) -> io::Result<()> {
            write!(writer, r#"{{"$":"{value}"}}"#)
        }
    )*};
}

impl Formatter for ForScripts {
    write_as_bigint!(write_u64(u64), write_i64(i64), write_u128(u128), write_i128(i128));

    fn begin_object_key<W: Write + ?Sized>(&mut self, writer: &mut W, is_first: bool) -> io::Result<()> {
        self.is_in_name = true;
        writer.write_all(if is_first { b"" } else { b"," })
    }

    fn end_object_key<W: Write + ?Sized>(&mut self, _: &mut W) -> io::Result<()> {
        self.is_in_name = false;
        Ok(())
    }

    fn write_string_fragment<W: Write + ?Sized>(&mut self, writer: &mut W, text: &str) -> io::Result<()> {
        if self.is_in_name && text.contains('_') {
            writer.write_all(camel_case(text).as_bytes())
        } else {
            writer.write_all(text.as_bytes())
        }
    }
}
