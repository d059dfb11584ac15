//! SHA-256 and AES-256-GCM from Web Crypto, which has the CPU's instructions for them and runs on other threads.
//!
//! Each call copies its arguments before it returns its promise.

use js_sys::{Array, Object, Promise, Reflect, Uint8Array};
use send_wrapper::SendWrapper;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::JsFuture;

pub async fn compute_sha256(bytes: &[u8]) -> [u8; 32] {
    let result = await_bytes(digest("SHA-256", bytes));
    result.await.and_then(|digest| digest.try_into().ok()).expect("Web Crypto has SHA-256")
}

pub struct AesGcmKey(SendWrapper<JsValue>);

impl AesGcmKey {
    pub async fn import(key: &[u8; 32]) -> Self {
        let import = SendWrapper::new(JsFuture::from(import_key(
            "raw",
            key,
            "AES-GCM",
            false,
            &Array::of2(&"encrypt".into(), &"decrypt".into()),
        )));
        Self(SendWrapper::new(import.await.expect("Web Crypto has AES-GCM")))
    }

    /// Returns the ciphertext of `bytes`, followed by its tag.
    pub async fn encrypt(&self, nonce: [u8; 12], context: &[u8], bytes: Vec<u8>) -> Vec<u8> {
        let result = await_bytes(encrypt(&create_parameters(nonce, context), &self.0, &bytes));
        result.await.expect("Web Crypto has AES-GCM")
    }

    /// Returns `None` unless `bytes` are authentic.
    pub async fn decrypt(
        &self,
        nonce: [u8; 12],
        context: &[u8],
        bytes: Vec<u8>,
    ) -> Option<Vec<u8>> {
        let result = await_bytes(decrypt(&create_parameters(nonce, context), &self.0, &bytes));
        result.await
    }
}

fn create_parameters(nonce: [u8; 12], context: &[u8]) -> Object {
    let parameters = Object::new();
    for (key, value) in [
        ("name", JsValue::from("AES-GCM")),
        ("iv", Uint8Array::from(&nonce[..]).into()),
        ("additionalData", Uint8Array::from(context).into()),
    ] {
        Reflect::set(&parameters, &key.into(), &value).unwrap_throw();
    }
    parameters
}

/// Returns `None` if `promise` is rejected.
fn await_bytes(promise: Promise) -> impl Future<Output = Option<Vec<u8>>> + Send {
    SendWrapper::new(async { Some(Uint8Array::new(&JsFuture::from(promise).await.ok()?).to_vec()) })
}

#[wasm_bindgen(js_namespace = ["crypto", "subtle"])]
extern "C" {
    fn digest(algorithm: &str, bytes: &[u8]) -> Promise;
    #[wasm_bindgen(js_name = importKey)]
    fn import_key(
        format: &str,
        key: &[u8],
        algorithm: &str,
        is_extractable: bool,
        usages: &Array,
    ) -> Promise;
    fn encrypt(parameters: &Object, key: &JsValue, bytes: &[u8]) -> Promise;
    fn decrypt(parameters: &Object, key: &JsValue, bytes: &[u8]) -> Promise;
}
