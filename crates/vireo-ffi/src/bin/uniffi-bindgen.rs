//! Generates the Python, Kotlin or Swift bindings.

fn main() {
    uniffi::uniffi_bindgen_main();
}
