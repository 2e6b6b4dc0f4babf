//! Turns the events of `quick-xml` into a tree, and a tree into text.
//!
//! That parser opens no file and does not recurse. A document type is refused, so no entity of a sender's is ever expanded.

use quick_xml::escape::{partial_escape, resolve_xml_entity};
use quick_xml::events::{BytesDecl, BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};

use crate::components::Notation;
use crate::element::Element;
use crate::flaw::Flaw;

/// A message's namespace is this and its name.
pub const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";
/// No message is half as deep. The bound keeps every walk of the tree within its stack.
const MAX_DEPTH: usize = 40;
const SPACE: [char; 4] = [' ', '\t', '\r', '\n'];

/// What matters of a file, whatever envelope is round it.
pub struct Parsed {
    /// Such as `pacs.008.001.08`.
    pub name: String,
    pub document: Element,
    /// More than one is a doubt.
    pub business_headers: Vec<Element>,
    /// Why its sender may have meant something else than was read.
    pub doubt: Option<Flaw>,
}

#[derive(Default)]
struct Builder {
    /// Whether no byte order mark names the encoding, and another encoding would read the bytes as other text.
    is_taken_for_utf8: bool,
    open: Vec<Element>,
    /// The finished children of all the open elements, and where those of each begin. So a list is allocated once, at its length.
    finished: Vec<Element>,
    starts: Vec<usize>,
    /// The namespace of the document, and its depth while it is open.
    namespace: String,
    document_depth: Option<usize>,
    document: Option<Element>,
    business_headers: Vec<Element>,
    doubt: Option<Flaw>,
}

pub fn parse(bytes: &[u8]) -> Result<Parsed, Flaw> {
    let text = epochal_input::text(bytes).map_err(|error| Flaw::new("Document", error))?;
    let is_taken_for_utf8 = text.as_bytes() == bytes && !bytes.is_ascii();
    let mut builder = Builder { is_taken_for_utf8, ..Builder::default() };
    let mut reader = NsReader::from_str(&text);
    reader.config_mut().expand_empty_elements = true;
    if let Err(problem) = builder.read(&mut reader) {
        let line = 1 + text.bytes().take(reader.buffer_position() as usize).filter(|it| *it == b'\n').count();
        let inner = builder.open.iter().skip(builder.document_depth.map_or(0, |depth| depth + 2));
        let path = Vec::from_iter(inner.map(|element| &*element.name)).join("/");
        return Err(Flaw::new(path, format_args!("{problem} (line {line})")));
    }
    let absent = || Flaw::new("Document", format_args!("there is none whose namespace begins {NAMESPACE}"));
    Ok(Parsed {
        document: builder.document.ok_or_else(absent)?,
        name: builder.namespace.split_off(NAMESPACE.len()),
        business_headers: builder.business_headers,
        doubt: builder.doubt,
    })
}

type Problem = Box<dyn std::error::Error>;

/// Some libraries declare UTF-16 whatever they write. That misleads nobody, since UTF-16 would not have been read this far.
fn other_encoding(declaration: &BytesDecl) -> Result<Option<Flaw>, Problem> {
    let is_known =
        |name: &str| ["UTF-8", "UTF8", "UTF-16"].iter().any(|known| name.eq_ignore_ascii_case(known));
    Ok(declaration.encoding().transpose()?.filter(|name| !is_known(name)).map(|name| {
        Flaw::new(
            "Document",
            format_args!("it declares the encoding {name}; save it as UTF-8, and declare that"),
        )
    }))
}

impl Builder {
    fn read(&mut self, reader: &mut NsReader<&[u8]>) -> Result<(), Problem> {
        loop {
            match reader.read_resolved_event()? {
                (ResolveResult::Bound(namespace), Event::Start(tag)) => self.start(namespace.0, &tag)?,
                (_, Event::Start(tag)) => self.start("", &tag)?,
                (_, Event::End(_)) => self.end(),
                (_, Event::Text(text)) => self.text(&text.xml10_content())?,
                (_, Event::CData(text)) => self.text(&text.xml10_content())?,
                (_, Event::GeneralRef(name)) => match name.resolve_char_ref()? {
                    Some(character) => self.text(character.encode_utf8(&mut [0; 4]))?,
                    None => self.text(resolve_xml_entity(&name).ok_or("it has an unknown entity")?)?,
                },
                (_, Event::Decl(declaration)) if self.is_taken_for_utf8 => {
                    self.doubt = other_encoding(&declaration)?
                }
                (_, Event::DocType(_)) => return Err("a message may have no DOCTYPE".into()),
                (_, Event::Eof) if self.open.is_empty() => return Ok(()),
                (_, Event::Eof) => return Err("the message is cut short".into()),
                _ => {}
            }
        }
    }

    fn start(&mut self, namespace: &str, tag: &BytesStart) -> Result<(), Problem> {
        let (name, depth) = (tag.local_name().into_inner(), self.open.len());
        self.open.push(Element { name: name.into(), ..Element::default() });
        self.starts.push(self.finished.len());
        if depth == MAX_DEPTH {
            return Err("it is nested too deeply".into());
        }
        if self.document_depth.is_none() {
            if name == "AppHdr" && !self.business_headers.is_empty() {
                self.doubt =
                    Some(Flaw::new("AppHdr", "there are two, so it is in doubt whom the message is for"));
            }
            if name == "Document" && namespace.starts_with(NAMESPACE) {
                if self.document.is_some() {
                    return Err("there is a second Document; send each by itself".into());
                }
                (self.namespace, self.document_depth) = (namespace.into(), Some(depth));
            }
            return Ok(());
        }
        // Supplementary data may hold anything. It is refused later, for its own transaction alone.
        let is_free = |open: &[Element]| open.iter().any(|element| element.name == "SplmtryData");
        if namespace != self.namespace && !is_free(&self.open) {
            return Err("it is not in the namespace of its Document".into());
        }
        for attribute in tag.attributes() {
            let attribute = attribute?;
            match attribute.key.0 {
                "Ccy" => {
                    self.open[depth].currency =
                        Some(attribute.normalized_value(XmlVersion::Implicit1_0)?.into());
                }
                other if other == "xmlns" || other.contains(':') || is_free(&self.open) => {}
                other => return Err(format!("it may have no attribute `{other}`").into()),
            }
        }
        Ok(())
    }

    fn text(&mut self, text: &str) -> Result<(), Problem> {
        // Each such character begins with one of these bytes.
        if text.bytes().any(|byte| byte < b' ' || byte == 0xef) && text.contains(is_forbidden) {
            return Err("it has a character that XML does not allow".into());
        }
        match self.open.last_mut() {
            Some(element) => element.text.push_str(text),
            None if text.trim_matches(SPACE).is_empty() => {}
            None => return Err("this is not XML: there is text outside any element".into()),
        }
        Ok(())
    }

    fn end(&mut self) {
        let mut element = self.open.pop().expect("the parser matches each end with a start");
        element.children = self.finished.drain(self.starts.pop().expect("it was open")..).collect();
        let trimmed = element.text.trim_matches(SPACE);
        if trimmed.len() < element.text.len()
            && (trimmed.is_empty() && element.text.contains('\n')
                || !element.children.is_empty()
                || Notation::of(&element).is_some())
        {
            element.text = trimmed.into();
        }
        if self.document_depth == Some(self.open.len()) {
            (self.document, self.document_depth) = (Some(element), None);
        } else if self.document_depth.is_none() && element.name == "AppHdr" {
            self.business_headers.push(element);
        } else if !self.open.is_empty() {
            self.finished.push(element);
        }
    }
}

/// Writes a file whose root is in the namespace of the message with this name.
pub fn file(root: &str, name: &str, children: &[Element]) -> String {
    file_with(root, name, |out| children.iter().for_each(|child| write(child, out)))
}

/// The same, with the content that a function writes.
pub fn file_with(root: &str, name: &str, content: impl FnOnce(&mut String)) -> String {
    let mut out = String::with_capacity(2048);
    out.extend([r#"<?xml version="1.0" encoding="UTF-8"?><"#, root, " xmlns=\"", NAMESPACE, name, "\">"]);
    content(&mut out);
    out.extend(["</", root, ">"]);
    out
}

pub fn write(element: &Element, out: &mut String) {
    write_round(element, out, |_| {});
}

/// Writes an element, and after its children whatever `more` does.
pub fn write_round(element: &Element, out: &mut String, more: impl FnOnce(&mut String)) {
    let (name, text) = (element.name.as_str(), element.text.as_str());
    out.push('<');
    out.push_str(name);
    if let Some(currency) = &element.currency {
        out.extend([" Ccy=\"", &quick_xml::escape::escape(&**currency), "\""]);
    }
    out.push('>');
    if text.bytes().fold(false, |found, byte| found | matches!(byte, b'<' | b'>' | b'&' | b'\r')) {
        // A parser would read a bare carriage return as a line feed.
        out.push_str(&partial_escape(text).replace('\r', "&#13;"));
    } else if !text.is_empty() {
        out.push_str(text);
    }
    element.children.iter().for_each(|child| write(child, out));
    more(out);
    out.push_str("</");
    out.push_str(name);
    out.push('>');
}

/// Roughly the bytes that an element takes.
pub fn size(element: &Element) -> usize {
    let currency = element.currency.as_ref().map_or(0, |it| it.len());
    2 * element.name.len() + currency + element.text.len() + element.children.iter().map(size).sum::<usize>()
}

/// Whether XML has no way to write a character.
pub fn is_forbidden(c: char) -> bool {
    (c < ' ' && !SPACE.contains(&c)) || c == '\u{fffe}' || c == '\u{ffff}'
}
