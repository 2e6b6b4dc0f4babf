//! Checks an element against one of the types that `mx20022-model` generates from the official schemas.
//!
//! The types know each component's elements, codes, lengths and patterns. Serde's usual readers would skip an unknown element
//! and take any order, so the tree is handed to the types by a strict one. The types leave out the notation of dates and numbers,
//! and the few limits on repeats, which are added here.

use std::sync::LazyLock;

use mx20022_model::common::validate::Validatable;
use regex::Regex;
use serde::de::value::{MapAccessDeserializer, MapDeserializer, SeqDeserializer};
use serde::de::{DeserializeOwned, Deserializer, IntoDeserializer, Visitor};

use crate::element::Element;
use crate::flaw::Flaw;

/// Checks that an element is a `T`. The path of a flaw begins with the element's name.
pub fn check<T: DeserializeOwned + Validatable>(element: &Element) -> Result<(), Flaw> {
    let mut violations = Vec::new();
    T::deserialize(Source::Run(std::slice::from_ref(element)))?.validate_constraints("", &mut violations);
    match violations.first() {
        Some(first) => {
            // The library counts repeats from 0, which would mislead a reader who knows XPath.
            let names = first.path.split('/').map(|step| step.split('[').next().unwrap_or(step));
            let path = Vec::from_iter(names.filter(|name| *name != "$value")).join("/");
            Err(Flaw::new(format!("{}{path}", element.name), &first.message))
        }
        None => Ok(()),
    }
}

/// Checks that the children have these names and come in this order, and gives each run of one name with its index.
pub fn runs<'a>(
    element: &'a Element,
    names: impl Iterator<Item = &'static str> + Clone,
) -> Result<Vec<(usize, &'a [Element])>, Flaw> {
    if !element.text.trim_ascii().is_empty() || element.currency.is_some() {
        return Err(Flaw::new("", "it must hold elements alone"));
    }
    let mut rest = names.clone().enumerate();
    let place = |run: &'a [Element]| {
        let name = &*run[0].name;
        let most = match name {
            "AddtlRmtInf" => 3,
            "AdrLine" => 7,
            "RgltryRptg" | "RltdRmtInf" => 10,
            _ => usize::MAX,
        };
        match rest.find(|(_, known)| *known == name) {
            _ if name == "SplmtryData" => Err(Flaw::new(name, "supplementary data is not carried")),
            Some(_) if run.len() > most => {
                Err(Flaw::new(name, format_args!("it may come {most} times at most")))
            }
            Some((index, _)) => Ok((index, run)),
            None if names.clone().any(|known| known == name) => Err(Flaw::new(name, "it is out of order")),
            None => Err(Flaw::new(name, "there is no such element here")),
        }
    };
    element.children.chunk_by(|one, next| one.name == next.name).map(place).collect()
}

pub fn repeated(name: &str) -> Flaw {
    Flaw::new(name, "it may come only once")
}

/// The notations of XML Schema that are not plain text. ISO 20022's names show which one an element has.
#[derive(Clone, Copy)]
pub enum Notation {
    Date,
    DateTime,
    Time,
    Amount,
    Decimal,
}

impl Notation {
    pub fn of(leaf: &Element) -> Option<Self> {
        match &*leaf.name {
            _ if leaf.currency.is_some() => Some(Self::Amount),
            "CLSTm" | "TillTm" | "FrTm" | "RjctTm" => Some(Self::Time),
            "XchgRate" | "Rate" | "SeqNb" | "CntPerPrd" => Some(Self::Decimal),
            "Yr" | "DtOfSgntr" => Some(Self::Date),
            name if name.ends_with("CtrlSum") => Some(Self::Decimal),
            name if name.ends_with("DtTm") => Some(Self::DateTime),
            name if name.ends_with("Dt") => Some(Self::Date),
            _ => None,
        }
    }

    fn check(self, text: &str) -> Result<(), Flaw> {
        static PATTERNS: LazyLock<[Regex; 5]> = LazyLock::new(|| {
            let date = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
            let time = r"(([01][0-9]|2[0-3]):[0-5][0-9]:[0-5][0-9](\.[0-9]+)?|24:00:00)";
            let zone = "(Z|[+-]((0[0-9]|1[0-3]):[0-5][0-9]|14:00))?";
            let number = r"([0-9]+(\.[0-9]*)?|\.[0-9]+)";
            [
                &[date, zone][..],
                &[date, "T", time, zone],
                &[time, zone],
                &[r"\+?", number],
                &["[+-]?", number],
            ]
            .map(|parts| Regex::new(&format!("^{}$", parts.concat())).expect("the pattern is valid"))
        });
        let is_day = || !text.starts_with("0000") && text[..10].parse::<chrono::NaiveDate>().is_ok();
        if PATTERNS[self as usize].is_match(text)
            && (!matches!(self, Self::Date | Self::DateTime) || is_day())
        {
            return Ok(());
        }
        let like = ["2027-01-31", "2027-01-31T09:30:00Z", "09:30:00Z", "1234.50", "1234.5"][self as usize];
        Err(Flaw::new("", format_args!("write it like {like}, and not `{text}`")))
    }
}

/// What a field of a generated type is read from.
#[derive(Clone, Copy)]
enum Source<'a> {
    /// Neighbours of one name.
    Run(&'a [Element]),
    /// The one child of a choice.
    Chosen(&'a Element),
    /// An amount's number, or its currency.
    Text(&'a str),
}

impl<'a> Source<'a> {
    /// Reads the one element that this must be, and adds its name to the path of any flaw.
    fn one<T>(self, read: impl FnOnce(&'a Element) -> Result<T, Flaw>) -> Result<T, Flaw> {
        match self {
            Self::Run([element]) => read(element).map_err(|flaw| flaw.within(&element.name)),
            Self::Run(several) => Err(repeated(&several[0].name)),
            Self::Chosen(_) | Self::Text(_) => Err(Flaw::new("", "it has the wrong form")),
        }
    }
}

fn text_of(leaf: &Element) -> Result<&str, Flaw> {
    if !leaf.children.is_empty() {
        return Err(Flaw::new("", "it must hold text alone"));
    }
    Notation::of(leaf).map_or(Ok(()), |notation| notation.check(&leaf.text))?;
    Ok(value_of(leaf))
}

/// A leaf's text, or a number's without the zeros that pad it. XML Schema counts only the digits of the value.
pub fn value_of(leaf: &Element) -> &str {
    if !matches!(Notation::of(leaf), Some(Notation::Amount | Notation::Decimal)) {
        return &leaf.text;
    }
    let mut number = leaf.text.trim_start_matches('+');
    if number.contains('.') {
        number = number.trim_end_matches('0').trim_end_matches('.');
    }
    while let [b'0', b'0'..=b'9', ..] = number.as_bytes() {
        number = &number[1..];
    }
    if matches!(number, "" | "-") { "0" } else { number }
}

pub fn plain_text_of(leaf: &Element) -> Result<&str, Flaw> {
    if leaf.currency.is_some() { Err(Flaw::new("", "it may have no attribute `Ccy`")) } else { text_of(leaf) }
}

impl<'de> IntoDeserializer<'de, Flaw> for Source<'_> {
    type Deserializer = Self;
    fn into_deserializer(self) -> Self {
        self
    }
}

impl<'de> Deserializer<'de> for Source<'_> {
    type Error = Flaw;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        match self {
            Self::Text(text) => visitor.visit_str(text),
            _ => visitor.visit_str(self.one(plain_text_of)?),
        }
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        visitor.visit_bool(self.one(|leaf| match plain_text_of(leaf)?.trim_ascii() {
            "true" | "1" => Ok(true),
            "false" | "0" => Ok(false),
            _ => Err(Flaw::new("", "it must be true or false")),
        })?)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        visitor.visit_some(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Flaw> {
        let Self::Run(run) = self else { return self.deserialize_any(visitor) };
        visitor.visit_seq(SeqDeserializer::new(run.chunks(1).map(Source::Run)))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Flaw> {
        self.one(|element| visitor.visit_map(MapDeserializer::new(fields(element, names)?.into_iter())))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Flaw> {
        let Self::Chosen(child) = self else {
            return self.one(|code| visitor.visit_enum(plain_text_of(code)?.into_deserializer()));
        };
        let only = std::iter::once((&*child.name, Source::Run(std::slice::from_ref(child))));
        visitor.visit_enum(MapAccessDeserializer::new(MapDeserializer::new(only)))
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf unit unit_struct newtype_struct tuple
        tuple_struct map identifier ignored_any
    }
}

/// The generated types call the content of a choice, and the number of an amount, `$value`.
fn fields<'a>(
    element: &'a Element,
    names: &'static [&'static str],
) -> Result<Vec<(&'static str, Source<'a>)>, Flaw> {
    Ok(match names {
        ["$value"] => vec![("$value", Source::Chosen(chosen(element)?))],
        ["$value", "@Ccy"] => {
            let currency = element.currency.as_deref().ok_or_else(|| Flaw::missing("@Ccy"))?;
            vec![("$value", Source::Text(text_of(element)?)), ("@Ccy", Source::Text(currency))]
        }
        _ => {
            let runs = runs(element, names.iter().copied())?;
            runs.into_iter().map(|(index, run)| (names[index], Source::Run(run))).collect()
        }
    })
}

fn chosen(choice: &Element) -> Result<&Element, Flaw> {
    match &choice.children[..] {
        [only] if choice.text.is_empty() && choice.currency.is_none() => Ok(only),
        _ => Err(Flaw::new("", "it must hold exactly one element")),
    }
}
