//! `typescript-bindgen INPUT_FILE OUTPUT_DIRECTORY` runs `wasm-bindgen`, in the version of the lock file.

use wasm_bindgen_cli_support::Bindgen;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, input_file, output_directory] = &Vec::from_iter(std::env::args_os())[..] else {
        return Err("expected the arguments INPUT_FILE OUTPUT_DIRECTORY".into());
    };
    let mut bindgen = Bindgen::new();
    bindgen.input_path(input_file).web(true)?.typescript(true).omit_default_module_path(false);
    Ok(bindgen.remove_name_section(true).generate(output_directory)?)
}
