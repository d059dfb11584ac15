//! Configuration, key and federation files of relay and directory nodes.

mod machine;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZeroU16;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize};
use vireo_protocol::{FederationId, FederationInfo, SecretKey};

pub use crate::machine::read_machine_tags;

/// Reads the TOML file at `path`. An error names the key and the line.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = read_text_file(path)?;
    let describe_error = |error: &toml::de::Error, key: Option<String>| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        let key = key.map(|key| format!(", key `{key}`")).unwrap_or_default();
        let message = error.message();
        // The span of a missing key is its table, which for the root table is line 1.
        if key.is_empty() && message.starts_with("missing field") {
            return ConfigError::new_invalid(path, message);
        }
        let line_text = text.lines().nth(line - 1).unwrap_or_default();
        let space = line_text
            .chars()
            .find(|item| !item.is_ascii() && (item.is_whitespace() || *item == '\u{200b}'));
        let hint = space.map(|space| {
            format!("; the line has the space U+{:04X}, expected U+0020", u32::from(space))
        });
        let hint = hint.unwrap_or_default();
        ConfigError::new_invalid(path, format!("line {line}{key}: {message}{hint}"))
    };
    let document =
        toml::Deserializer::parse(&text).map_err(|error| describe_error(&error, None))?;
    serde_path_to_error::deserialize(document).map_err(|error| {
        let key = error.path().iter().next().map(|_| error.path().to_string());
        describe_error(error.inner(), key)
    })
}

/// Reads a UTF-8 file and removes its byte order mark, if it has one.
pub fn read_text_file(path: &Path) -> Result<String, ConfigError> {
    let text = fs::read_to_string(path)
        .map_err(|cause| ConfigError::Read { path: path.to_owned(), cause })?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Refuses an empty path, which would mean the config file's directory.
pub fn deserialize_path<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PathBuf, D::Error> {
    let path =
        Some(PathBuf::deserialize(deserializer)?).filter(|path| !path.as_os_str().is_empty());
    path.ok_or_else(|| D::Error::custom("the path is empty; the config file's directory is \".\""))
}

/// Interprets a relative `path` as relative to the directory of the file `config_path`.
pub fn resolve_path(config_path: &Path, path: &mut PathBuf) {
    *path = get_parent_directory(config_path).join(&path);
}

/// Returns an error that names `key` unless `address` is a `host:port` that others can dial.
pub fn validate_address(key: &str, address: &str) -> Result<(), String> {
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    let is_valid_host = !matches!(host, "" | "0.0.0.0" | "[::]")
        && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_[]:".contains(&byte));
    if !is_valid_host || port.parse::<NonZeroU16>().is_err() {
        return Err(format!("key `{key}` has {address:?}, expected a reachable \"host:port\""));
    }
    Ok(())
}

/// Reads a file that [`write_key_file`] wrote.
pub fn read_key_file(path: &Path) -> Result<SecretKey, ConfigError> {
    let mut seed = [0; 32];
    hex::decode_to_slice(read_text_file(path)?.trim(), &mut seed)
        .map_err(|_| ConfigError::new_invalid(path, "expected a key of 64 hexadecimal digits"))?;
    Ok(SecretKey::from_seed(seed))
}

/// Creates a file with `key` that only its owner can read. Fails if `path` exists.
pub fn write_key_file(path: &Path, key: &SecretKey) -> Result<(), ConfigError> {
    write_private_file(path, &format!("{}\n", hex::encode(key.to_seed())))
}

/// Reads a federation's public file, preceded by the addresses of [`record_directory_addresses`].
pub fn read_federation_file(path: &Path) -> Result<FederationInfo, ConfigError> {
    let (mut federation, record_path) = (parse_federation_file(path)?, build_record_path(path));
    if record_path.exists()
        && let recorded = parse_federation_file(&record_path)?
        && recorded.id == federation.id
    {
        let addresses = &mut federation.directory_addresses;
        addresses.retain(|address| !recorded.directory_addresses.contains(address));
        addresses.splice(..0, recorded.directory_addresses);
    }
    Ok(federation)
}

/// Writes `current` beside the federation file at `path`, if its directory addresses differ from
/// the recorded ones, or from the file's if there are none. Returns whether it has written it.
pub fn record_directory_addresses(
    path: &Path,
    current: &FederationInfo,
) -> Result<bool, ConfigError> {
    let record_path = build_record_path(path);
    let known = parse_federation_file(if record_path.exists() { &record_path } else { path })?;
    let has_changed = known.id != current.id
        || BTreeSet::from_iter(&known.directory_addresses)
            != BTreeSet::from_iter(&current.directory_addresses);
    if has_changed {
        create_file(&record_path, &format_federation_file(current), 0o644, true)?;
    }
    Ok(has_changed)
}

fn build_record_path(federation_file: &Path) -> PathBuf {
    let mut path = federation_file.as_os_str().to_owned();
    path.push(".current");
    path.into()
}

fn parse_federation_file(path: &Path) -> Result<FederationInfo, ConfigError> {
    let FederationFile { id, delivery_window, directory_addresses } = load_toml(path)?;
    if directory_addresses.is_empty() {
        return Err(ConfigError::new_invalid(path, "key `directory_addresses` is empty"));
    }
    for address in &directory_addresses {
        validate_address("directory_addresses", address)
            .map_err(|detail| ConfigError::new_invalid(path, detail))?;
    }
    let delivery_window_ms = delivery_window.as_millis().try_into().unwrap_or(u64::MAX);
    Ok(FederationInfo { id, delivery_window_ms, directory_addresses })
}

/// Creates a federation's public file. Fails if `path` exists.
pub fn write_federation_file(path: &Path, federation: &FederationInfo) -> Result<(), ConfigError> {
    write_config_file(path, &format_federation_file(federation))
}

fn format_federation_file(federation: &FederationInfo) -> String {
    let file = FederationFile {
        id: federation.id,
        delivery_window: federation.delivery_window(),
        directory_addresses: federation.directory_addresses.clone(),
    };
    let body = toml::to_string(&file).expect("the fields are strings and a list of strings");
    format!("# The public description of a Vireo federation.\n{body}")
}

/// Creates a file that holds no secret. Fails if `path` exists.
pub fn write_config_file(path: &Path, text: &str) -> Result<(), ConfigError> {
    create_file(path, text, 0o644, false)
}

/// Creates a file that only its owner can read. Fails if `path` exists.
pub fn write_private_file(path: &Path, text: &str) -> Result<(), ConfigError> {
    create_file(path, text, 0o600, false)
}

/// Like [`write_private_file`], but replaces an existing file.
pub fn replace_private_file(path: &Path, text: &str) -> Result<(), ConfigError> {
    create_file(path, text, 0o600, true)
}

/// A file cannot be read or written, or has an invalid value.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum ConfigError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot create {path}: {cause}")]
    Create { path: PathBuf, cause: io::Error },
    #[error("{path}: {cause}")]
    Invalid { path: PathBuf, cause: String },
}

impl ConfigError {
    /// Creates the error for an invalid value in the file `path`. `cause` names the key.
    pub fn new_invalid(path: &Path, cause: impl Into<String>) -> Self {
        Self::Invalid { path: path.to_owned(), cause: cause.into() }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FederationFile {
    id: FederationId,
    #[serde(with = "humantime_serde")]
    delivery_window: Duration,
    directory_addresses: Vec<String>,
}

/// The file appears complete or not at all, and is durable on return.
fn create_file(path: &Path, text: &str, mode: u32, may_replace: bool) -> Result<(), ConfigError> {
    let directory = get_parent_directory(path);
    let write_file = || {
        fs::create_dir_all(directory)?;
        let mut file = tempfile::Builder::new()
            .permissions(fs::Permissions::from_mode(mode))
            .tempfile_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        if may_replace { file.persist(path) } else { file.persist_noclobber(path) }?;
        File::open(directory)?.sync_all()
    };
    write_file().map_err(|cause| ConfigError::Create { path: path.to_owned(), cause })
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_file_is_private_and_is_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.key");
        write_key_file(&path, &SecretKey::from_seed([1; 32])).unwrap();
        assert!(write_key_file(&path, &SecretKey::from_seed([2; 32])).is_err());
        assert_eq!(read_key_file(&path).unwrap().to_seed(), [1; 32]);
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0);
    }

    #[test]
    fn federation_file_loads_with_byte_order_mark_and_crlf() {
        let result = edit_federation_file(|text| format!("\u{feff}{}", text.replace('\n', "\r\n")));
        assert_eq!(result.unwrap(), create_federation());
    }

    #[test]
    fn recorded_addresses_extend_only_the_file_of_their_federation() {
        let directory = tempfile::tempdir().unwrap();
        let (path, original) = (directory.path().join("federation.toml"), create_federation());
        write_federation_file(&path, &original).unwrap();
        assert!(!record_directory_addresses(&path, &original).unwrap());
        let mut current = original.clone();
        for address in ["new:1", "newer:1"] {
            current.directory_addresses = vec![address.to_owned()];
            assert!(record_directory_addresses(&path, &current).unwrap());
            let expected =
                [&current.directory_addresses[..], &original.directory_addresses].concat();
            assert_eq!(read_federation_file(&path).unwrap().directory_addresses, expected);
        }
        current.directory_addresses.push("removed:1".to_owned());
        assert!(record_directory_addresses(&path, &current).unwrap());
        current.directory_addresses.pop();
        for expected in [true, false] {
            assert_eq!(record_directory_addresses(&path, &current).unwrap(), expected);
        }
        assert_eq!(parse_federation_file(&build_record_path(&path)).unwrap(), current);
        let other = FederationInfo { id: SecretKey::from_seed([9; 32]).to_id(), ..original };
        fs::remove_file(&path).unwrap();
        write_federation_file(&path, &other).unwrap();
        assert_eq!(read_federation_file(&path).unwrap(), other);
    }

    #[test]
    fn removal_of_an_address_of_the_original_file_is_recorded() {
        let directory = tempfile::tempdir().unwrap();
        let (path, current) = (directory.path().join("federation.toml"), create_federation());
        let mut original = current.clone();
        original.directory_addresses.push("removed:1".to_owned());
        write_federation_file(&path, &original).unwrap();
        for expected in [true, false] {
            assert_eq!(record_directory_addresses(&path, &current).unwrap(), expected);
        }
        assert_eq!(parse_federation_file(&build_record_path(&path)).unwrap(), current);
    }

    #[test]
    fn errors_name_the_key_and_the_line() {
        let error = edit_federation_file(|text| text.replace("\"10s\"", "\"ten\"")).unwrap_err();
        assert!(error.to_string().contains("line 3, key `delivery_window`"), "{error}");
        let error = edit_federation_file(|text| text + "color = 1\n").unwrap_err();
        assert!(error.to_string().contains("line 5, key `color`"), "{error}");
        let error = edit_federation_file(|text| text.replace("id =", "id\u{a0}=")).unwrap_err();
        assert!(error.to_string().contains("U+00A0"), "{error}");
        let error = edit_federation_file(|text| text.replace("id =", "# id =")).unwrap_err();
        assert!(
            error.to_string().ends_with(": missing field `id`")
                && !error.to_string().contains("line"),
            "{error}"
        );
        assert!(deserialize_path(toml::Value::from("")).is_err());
    }

    fn edit_federation_file(edit: fn(String) -> String) -> Result<FederationInfo, ConfigError> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("federation.toml");
        write_federation_file(&path, &create_federation()).unwrap();
        fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
        read_federation_file(&path)
    }

    fn create_federation() -> FederationInfo {
        let directory_addresses = vec!["127.0.0.1:7400".to_owned()];
        FederationInfo {
            id: FederationId([7; 32]),
            delivery_window_ms: 10_000,
            directory_addresses,
        }
    }
}
