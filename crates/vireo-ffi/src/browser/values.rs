//! Conversions between Rust's values and JavaScript's.

use std::collections::HashMap;
use std::time::Duration;

use js_sys::{Array, Map, Object, Reflect, Uint8Array};
use wasm_bindgen::prelude::*;

use crate::Result;
use crate::records::Error;

pub(crate) trait IntoJs {
    fn into_js(self) -> JsValue;
}

pub(crate) trait FromJs: Sized {
    /// `name` is the parameter or field that an error names.
    fn from_js(value: JsValue, name: &str) -> Result<Self>;
}

pub(crate) fn create_record(fields: &[(&'static str, JsValue)]) -> JsValue {
    let record = Object::new();
    for (key, value) in fields {
        Reflect::set(&record, &wasm_bindgen::intern(key).into(), value).unwrap_throw();
    }
    record.into()
}

pub(crate) fn create_type_error(name: &str, expected: &str) -> Error {
    vireo_client::Error::InvalidArgument(format!("{name} must be {expected}")).into()
}

/// Reads the optional object that follows `required_count` arguments.
pub(crate) fn read_options(
    arguments: &Array,
    required_count: u32,
    keys: &[&str],
) -> Result<Fields> {
    if arguments.length() > required_count + 1 {
        let expected = format!("at most {}", required_count + 1);
        return Err(create_type_error("the number of arguments", &expected));
    }
    let options = arguments.get(required_count);
    Fields::new(
        if options.is_undefined() { Object::new().into() } else { options },
        "options",
        keys,
    )
}

/// An object with known keys only, so that a misspelled option is not ignored.
pub(crate) struct Fields(Object);

impl Fields {
    pub fn new(value: JsValue, name: &str, keys: &[&str]) -> Result<Self> {
        let is_known = |key: JsValue| key.as_string().is_some_and(|key| keys.contains(&&*key));
        match Object::try_from(&value) {
            Some(object) if Object::keys(object).iter().all(is_known) => Ok(Self(object.clone())),
            _ => Err(create_type_error(name, &format!("an object with keys among {keys:?}"))),
        }
    }

    pub fn read<T: FromJs>(&self, key: &str) -> Result<T> {
        T::from_js(Reflect::get(&self.0, &key.into()).unwrap_or_default(), key)
    }

    pub fn read_optional<T: FromJs>(&self, key: &str) -> Result<Option<T>> {
        self.read(key)
    }
}

impl IntoJs for () {
    fn into_js(self) -> JsValue {
        JsValue::UNDEFINED
    }
}

impl IntoJs for bool {
    fn into_js(self) -> JsValue {
        self.into()
    }
}

impl FromJs for bool {
    fn from_js(value: JsValue, name: &str) -> Result<Self> {
        value.as_bool().ok_or_else(|| create_type_error(name, "a boolean"))
    }
}

impl IntoJs for String {
    fn into_js(self) -> JsValue {
        self.into()
    }
}

impl FromJs for String {
    fn from_js(value: JsValue, name: &str) -> Result<Self> {
        value.as_string().ok_or_else(|| create_type_error(name, "a string"))
    }
}

macro_rules! convert_integers {
    ($($type:ty),*) => {$(
        impl IntoJs for $type {
            fn into_js(self) -> JsValue {
                (self as f64).into()
            }
        }

        impl FromJs for $type {
            fn from_js(value: JsValue, name: &str) -> Result<Self> {
                read_integer(&value, name, Self::MAX.into()).map(|integer| integer as Self)
            }
        }
    )*};
}

convert_integers!(u16, u32, u64);

fn read_integer(value: &JsValue, name: &str, max: u64) -> Result<u64> {
    let max = max.min(js_sys::Number::MAX_SAFE_INTEGER as u64);
    match value.as_f64() {
        Some(number) if number.fract() == 0.0 && (0.0..=max as f64).contains(&number) => {
            Ok(number as u64)
        }
        _ => Err(create_type_error(name, &format!("an integer from 0 to {max}"))),
    }
}

impl FromJs for Duration {
    fn from_js(value: JsValue, name: &str) -> Result<Self> {
        u64::from_js(value, name).map(Self::from_millis)
    }
}

impl IntoJs for Duration {
    fn into_js(self) -> JsValue {
        (self.as_millis() as f64).into()
    }
}

impl IntoJs for Vec<u8> {
    fn into_js(self) -> JsValue {
        Uint8Array::from(&self[..]).into()
    }
}

/// A string is encoded as UTF-8.
impl FromJs for Vec<u8> {
    fn from_js(value: JsValue, name: &str) -> Result<Self> {
        let bytes = value.dyn_ref().map(Uint8Array::to_vec);
        let bytes = bytes.or_else(|| value.as_string().map(String::into_bytes));
        bytes.ok_or_else(|| create_type_error(name, "a Uint8Array or a string"))
    }
}

impl<T: IntoJs> IntoJs for Vec<T> {
    fn into_js(self) -> JsValue {
        Array::from_iter(self.into_iter().map(T::into_js)).into()
    }
}

impl<T: FromJs> FromJs for Vec<T> {
    fn from_js(value: JsValue, name: &str) -> Result<Self> {
        let array: Array = value.dyn_into().map_err(|_| create_type_error(name, "an array"))?;
        let item_name = format!("each item of {name}");
        array.iter().map(|item| T::from_js(item, &item_name)).collect()
    }
}

impl<T: IntoJs> IntoJs for Option<T> {
    fn into_js(self) -> JsValue {
        self.map_or(JsValue::NULL, T::into_js)
    }
}

impl<T: FromJs> FromJs for Option<T> {
    fn from_js(value: JsValue, name: &str) -> Result<Self> {
        (!value.is_null_or_undefined()).then(|| T::from_js(value, name)).transpose()
    }
}

impl<T: IntoJs> IntoJs for HashMap<String, T> {
    fn into_js(self) -> JsValue {
        let map = Map::new();
        for (key, value) in self {
            map.set(&key.into(), &value.into_js());
        }
        map.into()
    }
}
