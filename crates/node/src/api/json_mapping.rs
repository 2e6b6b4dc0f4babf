//! The parts of protobuf's JSON mapping that the generated code lacks: `null` is a field's default, and an integer may have a
//! fraction of zero or an exponent. No request has a message within it, so only the top level is looked at.

use serde::de::value::MapDeserializer;
use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

/// Above this, a number with a point or an exponent may have been rounded.
const EXACT_BELOW: f64 = (1u64 << 53) as f64;

/// Decodes a request. The error names the field that is wrong.
pub fn decode<Q: DeserializeOwned>(body: &[u8]) -> Result<Q, String> {
    let Fields(fields) = serde_json::from_slice(body).map_err(|error| error.to_string())?;
    let build = |fields: &[(String, Value)]| -> serde_json::Result<Q> {
        Q::deserialize(MapDeserializer::new(fields.iter().map(|(name, value)| (name.as_str(), value))))
    };
    build(&fields).map_err(|error| {
        match fields.chunks(1).find_map(|one| Some((&one[0].0, build(one).err()?))) {
            Some((name, error)) if error.to_string().contains("untagged enum") => {
                format!("`{name}` must be a whole number within its range")
            }
            Some((name, error)) => format!("`{name}`: {error}"),
            None => error.to_string(),
        }
    })
}

/// An object's fields. It is no map, so that a field which is given twice is still refused.
#[derive(Default)]
struct Fields(Vec<(String, Value)>);

impl<'de> Deserialize<'de> for Fields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Fields {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = map.next_entry::<String, Value>()? {
            let whole = value.as_f64().filter(|number| number.fract() == 0.0 && number.abs() < EXACT_BELOW);
            if !value.is_null() {
                self.0.push((name, whole.map_or(value, |number| (number as i64).into())));
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use epochal_api::GetBalanceRequest;

    fn account(body: &str) -> Result<u64, String> {
        super::decode(body.as_bytes()).map(|request: GetBalanceRequest| request.account)
    }

    #[test]
    fn null_is_the_default_and_a_whole_number_may_have_any_form() {
        for number in ["10", "10.0", "1e1", "100E-1", r#""10""#] {
            assert_eq!(
                account(&format!(r#"{{"account": {number}, "minPosition": null}}"#)),
                Ok(10),
                "{number}"
            );
        }
        assert_eq!(account(r#"{"account": 18446744073709551615}"#), Ok(u64::MAX));
    }

    #[test]
    fn a_number_that_is_not_exactly_whole_is_refused_by_its_fields_name() {
        for number in ["1.5", "-1", "9007199254740993.0", "1e30", "true", r#""x""#, r#"1, "account": 2"#] {
            let flaw = account(&format!(r#"{{"tag": 1, "account": {number}}}"#)).unwrap_err();
            assert!(flaw.contains("`account`") && !flaw.contains("untagged"), "{number}: {flaw}");
        }
    }
}
