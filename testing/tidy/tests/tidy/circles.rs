//! Within a crate, no module needs one that needs it. A module needs those whose items it names.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use syn::visit::{self, Visit};
use syn::{Item, UseTree, Visibility};

use crate::workspace::{crates, home, sources};

/// Needs that are left out of account, as crate, module and what it needs. A simulated world is one
/// struct, whose methods stand beside the fault or check that they concern.
const EXCUSED: &[(&str, &str, &str)] = &[("sim", "*", "world")];

type Words = Vec<String>;

/// What one file defines, and the paths that it names.
#[derive(Default)]
struct Names {
    defined: BTreeSet<String>,
    paths: Vec<Words>,
}

impl Names {
    fn add_use(&mut self, prefix: Words, tree: &UseTree) {
        let with = |word: &syn::Ident| [&prefix[..], &[word.to_string()]].concat();
        match tree {
            UseTree::Path(path) => self.add_use(with(&path.ident), &path.tree),
            UseTree::Name(name) => self.paths.push(with(&name.ident)),
            UseTree::Rename(rename) => self.paths.push(with(&rename.ident)),
            UseTree::Group(group) => group.items.iter().for_each(|tree| self.add_use(prefix.clone(), tree)),
            UseTree::Glob(_) => self.paths.push(prefix),
        }
    }
}

impl Visit<'_> for Names {
    fn visit_item(&mut self, item: &Item) {
        let defined = match item {
            // Inner modules are tests, and to pass a name on is not to need it.
            Item::Mod(_) => return,
            Item::Use(item) if !matches!(item.vis, Visibility::Inherited) => return,
            Item::Use(item) => return self.add_use(Vec::new(), &item.tree),
            Item::Const(item) => Some(&item.ident),
            Item::Enum(item) => Some(&item.ident),
            Item::Fn(item) => Some(&item.sig.ident),
            Item::Struct(item) => Some(&item.ident),
            Item::Trait(item) => Some(&item.ident),
            Item::Type(item) => Some(&item.ident),
            _ => None,
        };
        self.defined.extend(defined.map(ToString::to_string));
        visit::visit_item(self, item);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        // One word alone is a local name, or the `super` of `pub(super)`.
        if path.segments.len() > 1 {
            self.paths.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        }
        visit::visit_path(self, path);
    }
}

fn modules(src: &Path) -> BTreeMap<Words, Names> {
    let read = |(file, text): (std::path::PathBuf, String)| {
        let relative = file.strip_prefix(src).unwrap().with_extension("");
        let mut module: Words = relative.iter().map(|word| word.to_string_lossy().into()).collect();
        module.pop_if(|last| ["mod", "lib", "main"].contains(&last.as_str()));
        let mut names = Names::default();
        names.visit_file(&syn::parse_file(&text).unwrap());
        (module, names)
    };
    sources(src).into_iter().map(read).filter(|(module, _)| !module.contains(&"tests".into())).collect()
}

/// The module that defines what `path` names, if it is of this crate.
fn resolve<'a>(modules: &'a BTreeMap<Words, Names>, from: &[String], path: &[String]) -> Option<&'a Words> {
    let (mut at, mut rest) = match path[0].as_str() {
        "crate" => (Vec::new(), &path[1..]),
        "super" => (from.split_last()?.1.to_vec(), &path[1..]),
        "self" => (from.to_vec(), &path[1..]),
        _ if path.len() > 1 && modules.contains_key(&[from, &path[..1]].concat()) => (from.to_vec(), path),
        _ => return None,
    };
    while let Some(inner) =
        rest.get(..1).map(|word| [&at, word].concat()).filter(|it| modules.contains_key(it))
    {
        (at, rest) = (inner, &rest[1..]);
    }
    let defines =
        |names: &Names| rest.first().is_none_or(|name| name == "self" || names.defined.contains(name));
    modules.iter().find(|(module, names)| module.starts_with(&at) && defines(names)).map(|(module, _)| module)
}

/// The needs that lie on a circle.
fn circles(folder: &str, home: &Path) -> Vec<String> {
    let modules = modules(&home.join("src"));
    let mut needs = BTreeSet::new();
    for (module, names) in &modules {
        let needed = names.paths.iter().filter_map(|path| resolve(&modules, module, path));
        needs.extend(needed.filter(|to| *to != module).map(|to| (module.join("::"), to.join("::"))));
    }
    needs.retain(|(from, to)| ![from, "*"].iter().any(|from| EXCUSED.contains(&(folder, from, to))));
    // Whatever needs nothing, or is needed by nothing, is on no circle.
    loop {
        let before = needs.clone();
        needs.retain(|(from, to)| {
            before.iter().any(|it| it.0 == *to) && before.iter().any(|it| it.1 == *from)
        });
        if needs.len() == before.len() {
            return needs.iter().map(|(from, to)| format!("{folder}: `{from}` needs `{to}`")).collect();
        }
    }
}

#[test]
fn modules_form_no_circles() {
    let found: Vec<_> =
        crates().iter().flat_map(|(folder, package)| circles(folder, home(package))).collect();
    assert!(found.is_empty(), "move what two modules share into a third:\n{}", found.join("\n"));
}
