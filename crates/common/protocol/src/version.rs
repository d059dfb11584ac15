//! Protocol versions, and how the two sides of a connection select one.

/// The newest protocol version that this crate implements.
pub const PROTOCOL_VERSION: u32 = 4;
/// The oldest supported version, which is that of release ae6e30d.
pub const MIN_PROTOCOL_VERSION: u32 = 3;
/// The versions that a relay lists in `Hello` and in its descriptor, in ascending order.
pub const SUPPORTED_PROTOCOL_VERSIONS: [u32; 2] = [MIN_PROTOCOL_VERSION, PROTOCOL_VERSION];

/// The ALPN names of the directory protocol.
pub const DIRECTORY_PROTOCOLS: AlpnNames = AlpnNames([b"vireo-directory/4", b"vireo-directory/2"]);
/// The ALPN names of the mirror protocol.
pub const MIRROR_PROTOCOLS: AlpnNames = AlpnNames([b"vireo-mirror/4", b"vireo-mirror/2"]);

/// Returns the highest of `peer_versions` that this crate supports.
pub fn select_protocol_version(peer_versions: &[u32]) -> Option<u32> {
    SUPPORTED_PROTOCOL_VERSIONS.into_iter().rfind(|version| peer_versions.contains(version))
}

/// One ALPN name for each supported version, in order of preference: the newest is first.
#[derive(Clone, Copy, Debug)]
pub struct AlpnNames(pub [&'static [u8]; SUPPORTED_PROTOCOL_VERSIONS.len()]);

impl AlpnNames {
    /// Returns the version of a connection whose TLS handshake has selected `alpn_name`, or none if
    /// that names another protocol.
    pub fn get_version(&self, alpn_name: Option<&[u8]>) -> Option<u32> {
        let mut versions = self.0.into_iter().zip(SUPPORTED_PROTOCOL_VERSIONS.into_iter().rev());
        versions.find(|(name, _)| Some(*name) == alpn_name).map(|(_, version)| version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alpn_name_of_the_released_protocol_selects_version_3() {
        let names = [&b"vireo-mirror/2"[..], b"vireo-mirror/4", b"vireo-directory/4"];
        let versions = names.map(|name| MIRROR_PROTOCOLS.get_version(Some(name)));
        assert_eq!(versions, [Some(3), Some(4), None]);
        assert_eq!(DIRECTORY_PROTOCOLS.get_version(Some(b"vireo-directory/2")), Some(3));
        assert_eq!(DIRECTORY_PROTOCOLS.get_version(None), None);
    }
}
