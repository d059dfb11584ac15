//! TypeScript text for Rust's types and doc comments, and the defaults of UniFFI's attributes.

use heck::ToLowerCamelCase;
use proc_macro2::TokenStream;
use quote::quote;
use syn::meta::ParseNestedMeta;
use syn::{Attribute, Expr, ExprLit, GenericArgument, Lit, PathArguments, Result, Token, Type};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Direction {
    Input,
    Output,
}

/// Returns the item that adds `text` to the `.d.ts` file.
pub(crate) fn declare(text: String) -> TokenStream {
    quote! {
        const _: () = {
            #[wasm_bindgen::prelude::wasm_bindgen(typescript_custom_section)]
            const DECLARATION: &str = #text;
        };
    }
}

pub(crate) fn format_type(rust_type: &Type, direction: Direction) -> String {
    let Type::Path(path) = rust_type else { return "void".to_owned() };
    let segment = path.path.segments.last().expect("a path has a segment");
    let mut arguments = Vec::new();
    if let PathArguments::AngleBracketed(list) = &segment.arguments {
        for argument in &list.args {
            if let GenericArgument::Type(argument) = argument {
                arguments.push(format_type(argument, direction));
            }
        }
    }
    match (segment.ident.to_string().as_str(), &arguments[..]) {
        ("String", _) => "string".to_owned(),
        ("bool", _) => "boolean".to_owned(),
        ("u16" | "u32" | "u64", _) => "number".to_owned(),
        ("Duration", _) => "Milliseconds".to_owned(),
        ("Vec", [item]) if item == "u8" && direction == Direction::Input => {
            "Uint8Array | string".to_owned()
        }
        ("Vec", [item]) if item == "u8" => "Uint8Array<ArrayBuffer>".to_owned(),
        ("Vec", [item]) => format!("Array<{item}>"),
        ("Option", [item]) => format!("{item} | null"),
        ("HashMap", [key, value]) => format!("Map<{key}, {value}>"),
        ("Arc" | "Result", [item, ..]) => item.clone(),
        (name, _) => name.to_owned(),
    }
}

/// Returns a JSDoc comment, in which the quoted names of calls and fields are in camel case.
pub(crate) fn format_docs(attributes: &[Attribute], indent: &str) -> String {
    let mut lines = String::new();
    for attribute in attributes.iter().filter(|attribute| attribute.path().is_ident("doc")) {
        if let Ok(pair) = attribute.meta.require_name_value()
            && let Expr::Lit(ExprLit { lit: Lit::Str(line), .. }) = &pair.value
        {
            let line = line.value();
            let parts = line.split('`').enumerate().map(|(index, part)| match part {
                "None" if index % 2 == 1 => "null".to_owned(),
                _ if index % 2 == 1 && part.chars().all(|c| c == '_' || c.is_lowercase()) => {
                    part.to_lower_camel_case()
                }
                _ => part.to_owned(),
            });
            lines += &format!("{indent} *{}\n", Vec::from_iter(parts).join("`"));
        }
    }
    if lines.is_empty() { lines } else { format!("{indent}/**\n{lines}{indent} */\n") }
}

/// Parses the optional `= VALUE` of a default, and returns it as a Rust expression.
pub(crate) fn parse_default(meta: &ParseNestedMeta<'_>) -> Result<TokenStream> {
    let value = meta.input.peek(Token![=]).then(|| meta.value()?.parse::<Expr>()).transpose()?;
    Ok(match value {
        Some(Expr::Lit(ExprLit { lit: Lit::Str(text), .. })) => quote!(#text.to_owned()),
        Some(Expr::Lit(literal)) => quote!(#literal),
        _ => quote!(Default::default()),
    })
}
