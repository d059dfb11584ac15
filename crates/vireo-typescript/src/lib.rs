//! Takes the place of the `uniffi` crate when `vireo-ffi` is compiled to WebAssembly, so that each call
//! and record is written once for Python and TypeScript.
//!
//! The generated code uses `crate::browser` of `vireo-ffi`. The TypeScript declarations go into the
//! `.d.ts` file that `wasm-bindgen` writes.

mod calls;
mod declarations;
mod values;

use proc_macro::TokenStream;
use quote::quote;
use syn::{DeriveInput, Error, ItemImpl, parse_macro_input};

/// Expands to nothing.
#[proc_macro]
pub fn setup_scaffolding(_: TokenStream) -> TokenStream {
    TokenStream::new()
}

/// Exports each function of an `impl` block as `Type_methodName`.
#[proc_macro_attribute]
pub fn export(_: TokenStream, item: TokenStream) -> TokenStream {
    let block = parse_macro_input!(item as ItemImpl);
    calls::expand_block(block).unwrap_or_else(Error::into_compile_error).into()
}

/// Converts a struct to and from a plain object. With `#[uniffi(input)]`, the fields with a default are
/// declared as optional.
#[proc_macro_derive(Record, attributes(uniffi))]
pub fn derive_record(item: TokenStream) -> TokenStream {
    expand_value(item)
}

/// Converts an enum without fields to and from a string in snake case.
#[proc_macro_derive(Enum, attributes(uniffi))]
pub fn derive_enum(item: TokenStream) -> TokenStream {
    expand_value(item)
}

/// Converts the record or enum of another crate that the item repeats.
#[proc_macro_attribute]
pub fn remote(_: TokenStream, item: TokenStream) -> TokenStream {
    expand_value(item)
}

/// Passes a value by reference.
#[proc_macro_derive(Object, attributes(uniffi))]
pub fn derive_object(item: TokenStream) -> TokenStream {
    let DeriveInput { ident, attrs, .. } = parse_macro_input!(item);
    let (name, docs) = (ident.to_string(), declarations::format_docs(&attrs, ""));
    let declaration = declarations::declare(format!("{docs}export interface {name} {{}}"));
    quote! {
        impl crate::browser::IntoJs for #ident {
            fn into_js(self) -> wasm_bindgen::JsValue {
                crate::browser::add_object(#name, std::rc::Rc::new(self))
            }
        }
        #declaration
    }
    .into()
}

/// Expands to nothing: `crate::browser` converts the only error type.
#[proc_macro_derive(Error, attributes(uniffi))]
pub fn derive_error(_: TokenStream) -> TokenStream {
    TokenStream::new()
}

fn expand_value(item: TokenStream) -> TokenStream {
    let input = parse_macro_input!(item as DeriveInput);
    values::expand_type(&input).unwrap_or_else(Error::into_compile_error).into()
}
