//! An element of a message, without its namespace prefix, comments or layout.

use compact_str::CompactString;

/// ISO 20022 mixes no text with elements, and its one attribute is an amount's currency. Names and most texts are short enough to
/// take no allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Element {
    pub name: CompactString,
    pub currency: Option<CompactString>,
    pub text: CompactString,
    pub children: Vec<Element>,
}

impl Element {
    pub fn new(name: &'static str) -> Self {
        Self { name: CompactString::const_new(name), ..Self::default() }
    }

    /// Elements that hold each other as the path says, with the text in the innermost.
    pub fn leaf(path: &'static str, text: impl Into<CompactString>) -> Self {
        match path.split_once('/') {
            Some((name, rest)) => Self::new(name).with(Self::leaf(rest, text)),
            None => Self { text: text.into(), ..Self::new(path) },
        }
    }

    /// Appends a child, if there is one.
    pub fn with(mut self, child: impl Into<Option<Element>>) -> Self {
        if let Some(child) = child.into() {
            // Most elements have one child, and a list would take room for four.
            self.children.reserve_exact(usize::from(self.children.is_empty()));
            self.children.push(child);
        }
        self
    }

    pub fn with_all(mut self, children: impl IntoIterator<Item = Element>) -> Self {
        self.children.extend(children);
        self
    }

    /// Appends a [`leaf`](Self::leaf), if there is a text.
    pub fn with_text<'a>(self, path: &'static str, text: impl Into<Option<&'a str>>) -> Self {
        self.with(text.into().map(|text| Self::leaf(path, text)))
    }

    pub fn all<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Element> {
        self.children.iter().filter(move |child| child.name == name)
    }

    /// Follows the first child of each name in the path.
    pub fn get(&self, path: &str) -> Option<&Element> {
        let mut steps = path.as_bytes().split(|&byte| byte == b'/');
        steps.try_fold(self, |parent, name| parent.children.iter().find(|it| it.name.as_bytes() == name))
    }

    pub fn get_mut(&mut self, path: &str) -> Option<&mut Element> {
        path.split('/').try_fold(self, |parent, name| parent.children.iter_mut().find(|it| it.name == name))
    }

    pub fn text_at(&self, path: &str) -> Option<&str> {
        self.get(path).map(|element| element.text.as_str())
    }

    /// Removes the children of this name, and returns them.
    pub fn take(&mut self, name: &str) -> Vec<Element> {
        self.children.extract_if(.., |child| child.name == name).collect()
    }
}
