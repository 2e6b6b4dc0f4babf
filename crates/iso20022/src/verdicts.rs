//! What the gateway does with each element: the table of `docs/reference/iso20022-elements.md`, which is read here.
//!
//! Users and the code share that one table, so an element is refused just if the page says so. Every element that `shape` lets
//! through has a row, which the tests below check. `check` compares the rows with the official schemas.

use std::sync::LazyLock;

use crate::element::Element;
use crate::flaw::Flaw;
use crate::kind::Kind;

const PAGE: &str = include_str!("../../../docs/reference/iso20022-elements.md");
/// ISO's code for a transaction that is not supported.
pub const UNSUPPORTED: &str = "AG03";

/// Where a row's path begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    BusinessHeader,
    /// The message's root, without its transactions.
    Head,
    Transaction,
}

struct Row {
    kinds: Vec<Kind>,
    part: Part,
    path: &'static str,
    /// The only values that are taken, which are none if it is refused. It is `None` if all are taken.
    allowed: Option<Vec<&'static str>>,
    why: &'static str,
}

static ROWS: LazyLock<Vec<Row>> = LazyLock::new(|| {
    let (_, table) = PAGE.split_once("|---|---|---|---|\n").expect("the page has the table");
    table.lines().take_while(|line| line.starts_with('|')).flat_map(rows_of).collect()
});

/// The rows that can refuse. They are few, and each message is checked against them.
static LIMITS: LazyLock<Vec<&Row>> =
    LazyLock::new(|| ROWS.iter().filter(|row| row.allowed.is_some()).collect());

fn quoted(cell: &'static str) -> impl Iterator<Item = &'static str> {
    cell.split('`').skip(1).step_by(2)
}

fn rows_of(line: &'static str) -> impl Iterator<Item = Row> {
    let cells = Vec::from_iter(line.trim_matches('|').split('|').map(str::trim));
    let [messages, paths, verdict, why] = cells[..] else { panic!("a row has four cells: {line}") };
    let kinds = match messages {
        "All" => Kind::ALL.into(),
        _ => Vec::from_iter(messages.split(", ").map(|name| Kind::named(name).expect("it names a message"))),
    };
    let allowed = match verdict.split(' ').next() {
        Some("Obeyed" | "Carried" | "Noted") => None,
        Some("Only" | "Refused") => Some(Vec::from_iter(quoted(verdict))),
        _ => panic!("`{verdict}` is no verdict"),
    };
    quoted(paths).map(move |path| {
        let (part, path) = match path.split_once('/') {
            Some(("AppHdr", rest)) => (Part::BusinessHeader, rest),
            Some(("", rest)) => (Part::Head, rest),
            _ => (Part::Transaction, path),
        };
        Row { kinds: kinds.clone(), part, path, allowed: allowed.clone(), why }
    })
}

impl Row {
    fn is_for(&self, kind: Kind, part: Part) -> bool {
        self.part == part && self.kinds.contains(&kind)
    }

    fn check(&self, root: &Element) -> Result<(), Flaw> {
        let (Some(allowed), Some(element)) = (&self.allowed, root.get(self.path)) else { return Ok(()) };
        let value = element.text.trim_ascii();
        let problem = match allowed.first() {
            _ if allowed.contains(&value) => return Ok(()),
            Some(first) => format!("it must be {first}, and is {value}. {}", self.why),
            None => format!("it is not carried out. {}", self.why),
        };
        Err(Flaw::new(self.path, problem).coded(UNSUPPORTED))
    }
}

/// Fails at the first element that the table refuses. The path of the flaw leaves out the name of `root`.
pub fn check(kind: Kind, part: Part, root: &Element) -> Result<(), Flaw> {
    LIMITS.iter().filter(|row| row.is_for(kind, part)).try_for_each(|row| row.check(root))?;
    // No shape is checked for a business header, so nothing else would refuse an instruction that is new to us.
    let is_listed = |name: &str| ROWS.iter().any(|row| row.is_for(kind, part) && row.path == name);
    match root.children.iter().find(|child| part == Part::BusinessHeader && !is_listed(&child.name)) {
        Some(unknown) => Err(Flaw::new(&*unknown.name, "there is no such element here").coded(UNSUPPORTED)),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shape::Shape;

    /// The elements of a shape that have no row, and whose parts do not all have one.
    fn unjudged(kind: Kind, part: Part, shape: Shape, within: &str) -> Vec<String> {
        let mut found = Vec::new();
        for (name, inner) in shape.named_parts() {
            let path = format!("{within}{name}");
            match ROWS.iter().filter(|row| row.is_for(kind, part) && row.path == path).count() {
                1 => {}
                0 if inner.named_parts().next().is_some() => {
                    found.extend(unjudged(kind, part, inner, &format!("{path}/")))
                }
                _ => found.push(path),
            }
        }
        found
    }

    #[test]
    fn each_element_that_can_be_read_has_one_verdict() {
        for kind in Kind::ALL {
            for (part, shape) in [(Part::Head, kind.layout().head), (Part::Transaction, kind.layout().shape)]
            {
                assert_eq!(unjudged(kind, part, shape, ""), [""; 0], "{kind:?}");
            }
        }
    }

    #[test]
    fn each_element_that_the_page_takes_can_be_read() {
        let is_taken = |row: &&Row| row.part != Part::BusinessHeader && row.allowed != Some(Vec::new());
        for (row, kind) in
            ROWS.iter().filter(is_taken).flat_map(|row| row.kinds.iter().map(move |it| (row, it)))
        {
            let mut shape = if row.part == Part::Head { kind.layout().head } else { kind.layout().shape };
            for step in row.path.split('/') {
                // The library knows the inside of a component.
                if let Shape::Sequence(_) = shape {
                    let inner = shape.named_parts().find(|(name, _)| *name == step);
                    shape = inner.unwrap_or_else(|| panic!("{kind:?} has no {}", row.path)).1;
                }
            }
        }
    }

    #[test]
    fn each_element_that_the_page_refuses_is_refused_by_name() {
        assert!(LIMITS.len() > 20);
        for row in LIMITS.iter() {
            let with = |text| Element::default().with(Element::leaf(row.path, text));
            for &kind in &row.kinds {
                assert_eq!(check(kind, row.part, &with("other")).unwrap_err().path, row.path);
                row.allowed
                    .iter()
                    .flatten()
                    .for_each(|it| assert_eq!(check(kind, row.part, &with(it)), Ok(())));
            }
        }
    }
}
