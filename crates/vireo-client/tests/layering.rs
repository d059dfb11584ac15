//! Each top-level module of the library uses only the modules before it in [`MODULES`].

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::{ImplItem, Item};

/// From the lowest to the highest. `docs/architecture.md` describes the layers.
const MODULES: &str = "
    platform error group_id message_id attachment entry draft peer device_list priority_semaphore outages payload
    profile crypto
    copies omitted_copies forgotten_keys device_changes home_changes settings_record addresses conversations repair groups
    reader approvals
    session options discovery context
    transfers key_fetch pages former_homes outcomes reviews inbox outbox maintenance
    client";

/// The types whose methods are defined in several modules, each with the name of its variables.
const SHARED_TYPES: [(&str, &str); 2] = [("Context", "context"), ("Client", "client")];

#[test]
fn no_module_uses_a_higher_one() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root = std::fs::read_to_string(source_directory.join("lib.rs")).unwrap();
    let mut modules = Vec::new();
    for name in MODULES.split_whitespace() {
        let mut source = String::new();
        append_sources(&source_directory.join(name), &mut source);
        modules.push((name, source));
    }
    for item in parse_items(&root) {
        if let Item::Mod(module) = item {
            let is_listed = modules.iter().any(|(name, _)| module.ident == name);
            assert!(is_listed, "add the module {} to MODULES", module.ident);
        }
    }
    assert_eq!(list_violations(&root, &modules), BTreeSet::new());
}

#[test]
fn each_kind_of_upward_use_is_detected() {
    let high = "pub struct Exported; impl Context { pub fn run_task(&self) {} }";
    for (low, expected_name) in [
        ("use crate::high::Private;", "high"),
        ("use crate::{Other, Exported};", "Exported"),
        ("fn call() { assert!(crate::high::is_valid()) }", "high"),
        ("use super::high;", "high"),
        ("fn call(context: &Context) { context.run_task() }", "run_task"),
        ("impl Context { fn call(&self) { self.clone().run_task() } }", "run_task"),
    ] {
        let modules = [("low", low.to_owned()), ("high", high.to_owned())];
        let expected = format!("low uses {expected_name} of high");
        assert_eq!(list_violations("pub use high::Exported;", &modules), [expected].into());
    }
}

/// Appends the files of the module at `path`, except its tests.
fn append_sources(path: &Path, source: &mut String) {
    if path.file_stem().unwrap().to_str().unwrap().ends_with("tests") {
        return;
    }
    if path.is_dir() {
        path.read_dir().unwrap().for_each(|entry| append_sources(&entry.unwrap().path(), source));
    } else if path.extension().is_none_or(|extension| extension == "rs") {
        let text = std::fs::read_to_string(path.with_extension("rs")).unwrap();
        // In a nested file, `super` is the top-level module.
        let is_nested = path.extension().is_some() && !path.ends_with("mod.rs");
        let text = if is_nested { text.replace("super::", "self::") } else { text };
        source.extend(parse_items(&text).iter().map(|item| item.to_token_stream().to_string()));
    }
}

fn parse_items(source: &str) -> Vec<Item> {
    let is_test = |item: &Item| {
        let Item::Mod(module) = item else { return false };
        module.ident == "test_device" || module.ident.to_string().ends_with("tests")
    };
    syn::parse_file(source).unwrap().items.into_iter().filter(|item| !is_test(item)).collect()
}

fn list_violations(root: &str, modules: &[(&str, String)]) -> BTreeSet<String> {
    // The index of the module behind each name of the crate's root, and behind each shared method.
    let mut path_owners =
        BTreeMap::from_iter(modules.iter().map(|module| module.0.to_owned()).zip(0..));
    for item in parse_items(root) {
        if let Item::Use(export) = item
            && let names = list_words(export.tree.to_token_stream())
            && let Some(&index) = path_owners.get(&names[0])
        {
            let types = names.into_iter().filter(|name| name.starts_with(char::is_uppercase));
            path_owners.extend(types.map(|name| (name, index)));
        }
    }
    let mut method_owners = BTreeMap::new();
    for (index, (_, source)) in modules.iter().enumerate() {
        for item in parse_items(source) {
            let (Item::Impl(block), Some(variable)) = (&item, get_shared_variable(&item)) else {
                continue;
            };
            for member in &block.items {
                if let ImplItem::Fn(method) = member {
                    method_owners.insert((variable, method.sig.ident.to_string()), index);
                }
            }
        }
    }
    let mut violations = BTreeSet::new();
    for (index, (module, source)) in modules.iter().enumerate() {
        for item in parse_items(source) {
            let words = list_words(item.to_token_stream());
            let words = Vec::from_iter(words.iter().map(String::as_str));
            for start in 0..words.len() {
                let owners = match words[start..] {
                    ["crate" | "super", ":", ":", "{", ref rest @ ..] => {
                        let names = rest.iter().take_while(|word| **word != ";");
                        names.map(|name| (*name, path_owners.get(*name))).collect()
                    }
                    ["crate" | "super", ":", ":", name, ..] => vec![(name, path_owners.get(name))],
                    [receiver, ".", "clone", "(", ".", name, "(", ..]
                    | [receiver, ".", name, "(", ..] => {
                        let variable = if receiver == "self" {
                            get_shared_variable(&item)
                        } else {
                            Some(receiver)
                        };
                        let owner = method_owners.iter().find(|((other, method), _)| {
                            Some(*other) == variable && method == name
                        });
                        vec![(name, owner.map(|(_, owner)| owner))]
                    }
                    _ => continue,
                };
                for (name, owner) in owners {
                    if let Some(&owner) = owner.filter(|owner| **owner > index) {
                        violations.insert(format!("{module} uses {name} of {}", modules[owner].0));
                    }
                }
            }
        }
    }
    violations
}

/// Returns the variable name of the shared type that `item` implements.
fn get_shared_variable(item: &Item) -> Option<&'static str> {
    let Item::Impl(block) = item else { return None };
    let name = block.self_ty.to_token_stream().to_string();
    SHARED_TYPES.iter().find(|shared| shared.0 == name).map(|shared| shared.1)
}

/// Flattens `tokens`. Of the delimiters, only `(` and `{` remain.
fn list_words(tokens: TokenStream) -> Vec<String> {
    let mut words = Vec::new();
    for token in tokens {
        let TokenTree::Group(group) = token else {
            words.push(token.to_string());
            continue;
        };
        match group.delimiter() {
            Delimiter::Parenthesis => words.push("(".to_owned()),
            Delimiter::Brace => words.push("{".to_owned()),
            _ => {}
        }
        words.extend(list_words(group.stream()));
    }
    words
}
