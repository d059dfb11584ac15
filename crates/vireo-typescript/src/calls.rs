//! The exported function and the declaration of each constructor and method.
//!
//! The parameters with a default, which are Python's keyword arguments, form a final object.

use std::collections::HashMap;

use heck::ToLowerCamelCase;
use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::{
    Attribute, Error, FnArg, ImplItem, ImplItemFn, ItemImpl, Meta, Result, ReturnType, Type,
};

use crate::declarations::{Direction, declare, format_docs, format_type, parse_default};

pub(crate) fn expand_block(mut block: ItemImpl) -> Result<TokenStream> {
    let mut exports = Vec::new();
    for item in &mut block.items {
        if let ImplItem::Fn(function) = item {
            exports.push(expand_function(&block.self_ty, function)?);
            function.attrs.retain(|attribute| !is_uniffi_attribute(attribute));
        }
    }
    Ok(quote!(#block #(#exports)*))
}

fn expand_function(self_type: &Type, function: &ImplItemFn) -> Result<TokenStream> {
    let (signature, mut defaults) = (&function.sig, parse_defaults(&function.attrs)?);
    let (mut arguments, mut option_keys) = (Vec::new(), Vec::new());
    let (mut parameters, mut options, mut required_count) = (String::new(), String::new(), 0_u32);
    for input in &signature.inputs {
        let FnArg::Typed(parameter) = input else {
            arguments.push(quote!(&*crate::browser::get_object::<#self_type>(object_id)?));
            continue;
        };
        let name = parameter.pat.to_token_stream().to_string();
        let (key, text) =
            (name.to_lower_camel_case(), format_type(&parameter.ty, Direction::Input));
        if let Some(default) = defaults.remove(&name) {
            arguments.push(quote!(options.read_optional(#key)?.unwrap_or(#default)));
            options += &format!("{key}?: {text}; ");
            option_keys.push(key);
        } else {
            arguments
                .push(quote!(crate::browser::FromJs::from_js(values.get(#required_count), #key)?));
            // `export` is a reserved word.
            parameters +=
                &format!("{}: {text}, ", if key == "export" { "exportedKey" } else { &key });
            required_count += 1;
        }
    }
    if let Some(name) = defaults.keys().next() {
        return Err(Error::new_spanned(signature, format!("there is no parameter `{name}`")));
    }

    let (ident, type_name) = (&signature.ident, self_type.to_token_stream().to_string());
    let method_name = ident.to_string().to_lower_camel_case();
    let (output, is_fallible) = match &signature.output {
        ReturnType::Type(_, output) => (
            format_type(output, Direction::Output).replace("Self", &type_name),
            output.to_token_stream().to_string().starts_with("Result"),
        ),
        ReturnType::Default => ("void".to_owned(), false),
    };
    let suffix = if signature.receiver().is_some() { "" } else { "Constructors" };
    let declaration = declare(format!(
        "export interface {type_name}{suffix} {{\n{}  {method_name}({parameters}options?: \
         {{ {options}signal?: AbortSignal }}): Promise<{output}>;\n}}",
        format_docs(&function.attrs, "  ")
    ));
    let export_name = format!("{type_name}{suffix}_{method_name}");
    let (wait, unwrap) =
        (signature.asyncness.map(|_| quote!(.await)), is_fallible.then(|| quote!(?)));
    Ok(quote! {
        const _: () = {
            #[wasm_bindgen::prelude::wasm_bindgen(js_name = #export_name, skip_typescript)]
            #[allow(unused_variables)]
            pub fn #ident(call_id: u32, object_id: u32, values: js_sys::Array) -> js_sys::Promise {
                crate::browser::start_call(call_id, Box::pin(async move {
                    let options = crate::browser::read_options(&values, #required_count, &[#(#option_keys),*])?;
                    let output = #self_type::#ident(#(#arguments),*) #wait #unwrap;
                    Ok(crate::browser::IntoJs::into_js(output))
                }))
            }
        };
        #declaration
    })
}

/// Reads `#[uniffi::method(default(NAME = VALUE, ...))]`, or the same of a constructor.
fn parse_defaults(attributes: &[Attribute]) -> Result<HashMap<String, TokenStream>> {
    let mut defaults = HashMap::new();
    for attribute in attributes.iter().filter(|attribute| is_uniffi_attribute(attribute)) {
        if let Meta::List(list) = &attribute.meta {
            list.parse_nested_meta(|option| {
                option.parse_nested_meta(|meta| {
                    defaults.insert(meta.path.require_ident()?.to_string(), parse_default(&meta)?);
                    Ok(())
                })
            })?;
        }
    }
    Ok(defaults)
}

fn is_uniffi_attribute(attribute: &Attribute) -> bool {
    attribute.path().segments.first().is_some_and(|segment| segment.ident == "uniffi")
}
