//! The first frame of each side of a connection.

use vireo_protocol::{LinkFrame, SUPPORTED_PROTOCOL_VERSIONS, select_protocol_version};

use crate::PeerViolation;

/// Why a relay dials its peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DialPurpose {
    /// It has no connection.
    Connect,
    /// Its connection is silent, and another node may now serve the peer. A node that has a
    /// connection to it answers [`LinkFrame::AlreadyConnected`].
    Failover,
}

/// Returns a dialer's first frame. An acceptor answers with that of [`DialPurpose::Connect`].
pub fn create_hello(purpose: DialPurpose) -> LinkFrame {
    let protocol_versions = SUPPORTED_PROTOCOL_VERSIONS.to_vec();
    match purpose {
        DialPurpose::Connect => LinkFrame::Hello { protocol_versions },
        DialPurpose::Failover => LinkFrame::FailoverHello { protocol_versions },
    }
}

/// Checks the peer's first frame. Also returns the highest common protocol version.
pub fn parse_hello(frame: LinkFrame) -> Result<(DialPurpose, u32), PeerViolation> {
    let (purpose, versions) = match frame {
        LinkFrame::Hello { protocol_versions } => (DialPurpose::Connect, protocol_versions),
        LinkFrame::FailoverHello { protocol_versions } => {
            (DialPurpose::Failover, protocol_versions)
        }
        _ => return Err(PeerViolation::MissingHello),
    };
    let Some(version) = select_protocol_version(&versions) else {
        let peer_versions = versions.iter().copied().take(MAX_REPORTED_VERSIONS).collect();
        return Err(PeerViolation::NoCommonVersion { peer_versions });
    };
    Ok((purpose, version))
}

const MAX_REPORTED_VERSIONS: usize = 16;
