//! Compiles `preload/lib.rs` to a shared object, which the crate embeds.
//!
//! Stable Cargo cannot express a dependency on another package's `cdylib` artifact.

use std::{env, error::Error, path::Path, process::Command};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=preload");
    let status = Command::new(env::var("RUSTC")?)
        .args([
            "preload/lib.rs",
            "--edition=2024",
            "--crate-type=cdylib",
            "--crate-name=vireo_preload",
        ])
        .args([
            "-Copt-level=2",
            "-Cpanic=abort",
            "-Cstrip=symbols",
            "--target",
            &env::var("TARGET")?,
            "-o",
        ])
        .arg(Path::new(&env::var("OUT_DIR")?).join("preload.so"))
        .status()?;
    if !status.success() {
        return Err(format!("rustc failed on preload/lib.rs: {status}").into());
    }
    Ok(())
}
