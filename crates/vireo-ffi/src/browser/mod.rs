//! What the code that `vireo-typescript` generates needs at run time. `typescript/src/leader.ts` is its caller.

mod calls;
mod values;

pub(crate) use calls::{add_object, get_object, start_call};
use sqlite_wasm_rs::WasmOsCallback;
use sqlite_wasm_vfs::sahpool::{self, OpfsSAHPoolCfgBuilder};
pub(crate) use values::{Fields, FromJs, IntoJs, create_record, create_type_error, read_options};
use wasm_bindgen::prelude::*;

/// Stores all profiles of this instance in `directory` of the origin's private file system.
#[wasm_bindgen(js_name = installStorage)]
pub async fn install_storage(directory: String) -> Result<(), JsError> {
    std::panic::set_hook(Box::new(|panic| report_error(JsError::new(&panic.to_string()).into())));
    let config = OpfsSAHPoolCfgBuilder::new().directory(&directory).build();
    sahpool::install::<WasmOsCallback>(&config, true).await?;
    Ok(())
}

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_name = reportError)]
    fn report_error(error: JsValue);
}

#[wasm_bindgen(typescript_custom_section)]
const DECLARATION: &str = "/** A duration. */\nexport type Milliseconds = number;";
