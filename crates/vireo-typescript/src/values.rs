//! Conversions and declarations of records and enums.

use heck::{ToLowerCamelCase, ToSnakeCase};
use proc_macro2::TokenStream;
use quote::quote;
use syn::{Attribute, Data, DataEnum, DataStruct, DeriveInput, Error, Result};

use crate::declarations::{Direction, declare, format_docs, format_type, parse_default};

struct Conversions {
    /// Converts `self`.
    into_js: TokenStream,
    /// Converts `value`, whose name in errors is `name`.
    from_js: TokenStream,
    declaration: String,
}

pub(crate) fn expand_type(input: &DeriveInput) -> Result<TokenStream> {
    let Conversions { into_js, from_js, declaration } = match &input.data {
        Data::Struct(data) => convert_record(input, data)?,
        Data::Enum(data) => convert_enum(input, data),
        Data::Union(_) => return Err(Error::new_spanned(input, "a union cannot be exported")),
    };
    let (ident, declaration) =
        (&input.ident, declare(format_docs(&input.attrs, "") + &declaration));
    Ok(quote! {
        impl crate::browser::IntoJs for #ident {
            fn into_js(self) -> wasm_bindgen::JsValue {
                #into_js
            }
        }
        impl crate::browser::FromJs for #ident {
            fn from_js(value: wasm_bindgen::JsValue, name: &str) -> crate::Result<Self> {
                #from_js
            }
        }
        #declaration
    })
}

fn convert_record(input: &DeriveInput, data: &DataStruct) -> Result<Conversions> {
    let is_input = parse_option(&input.attrs, "input")?.is_some();
    let direction = if is_input { Direction::Input } else { Direction::Output };
    let (mut idents, mut keys, mut reads) = (Vec::new(), Vec::new(), Vec::new());
    let mut members = String::new();
    for field in &data.fields {
        let ident = field.ident.as_ref();
        let ident = ident.ok_or_else(|| Error::new_spanned(field, "the field has no name"))?;
        let key = ident.to_string().to_lower_camel_case();
        let default = parse_option(&field.attrs, "default")?;
        let mark = if is_input && default.is_some() { "?" } else { "" };
        let (docs, field_type) =
            (format_docs(&field.attrs, "  "), format_type(&field.ty, direction));
        members += &format!("{docs}  {key}{mark}: {field_type};\n");
        reads.push(match default {
            Some(default) => quote!(fields.read_optional(#key)?.unwrap_or(#default)),
            None => quote!(fields.read(#key)?),
        });
        idents.push(ident);
        keys.push(key);
    }
    Ok(Conversions {
        into_js: quote! {
            crate::browser::create_record(&[#((#keys, crate::browser::IntoJs::into_js(self.#idents))),*])
        },
        from_js: quote! {
            let fields = crate::browser::Fields::new(value, name, &[#(#keys),*])?;
            Ok(Self { #(#idents: #reads),* })
        },
        declaration: format!("export interface {} {{\n{members}}}", input.ident),
    })
}

fn convert_enum(input: &DeriveInput, data: &DataEnum) -> Conversions {
    let idents = Vec::from_iter(data.variants.iter().map(|variant| &variant.ident));
    let texts = Vec::from_iter(idents.iter().map(|ident| ident.to_string().to_snake_case()));
    let union = Vec::from_iter(texts.iter().map(|text| format!("{text:?}"))).join(" | ");
    Conversions {
        into_js: quote!(match self { #(Self::#idents => #texts),* }.into()),
        from_js: quote! {
            match value.as_string().as_deref() {
                #(Some(#texts) => Ok(Self::#idents),)*
                _ => Err(crate::browser::create_type_error(name, #union)),
            }
        },
        declaration: format!("export type {} = {union};", input.ident),
    }
}

/// Returns the value of `#[uniffi(NAME)]` or `#[uniffi(NAME = VALUE)]`.
fn parse_option(attributes: &[Attribute], name: &str) -> Result<Option<TokenStream>> {
    let mut value = None;
    for attribute in attributes.iter().filter(|attribute| attribute.path().is_ident("uniffi")) {
        attribute.parse_nested_meta(|meta| match meta.path.is_ident(name) {
            true => parse_default(&meta).map(|default| value = Some(default)),
            false => Err(meta.error(format!("expected `{name}`"))),
        })?;
    }
    Ok(value)
}
