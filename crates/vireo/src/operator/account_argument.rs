//! An account on the operator's command line: its id or its address.

use std::str::FromStr;

use anyhow::{Result, bail};
use vireo_protocol::directory::{Consistency, ReadAddresses};
use vireo_protocol::{AccountId, Address};

use super::node::Node;
use crate::error::CodedError;

#[derive(Clone)]
pub(crate) enum AccountArgument {
    Id(AccountId),
    Address(Address),
}

impl FromStr for AccountArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(if text.contains('@') { Self::Address(text.parse()?) } else { Self::Id(text.parse()?) })
    }
}

impl AccountArgument {
    /// Returns the account's id. Only an address needs the directory.
    pub(super) async fn resolve_id(self, node: &Node) -> Result<AccountId> {
        let address = match self {
            Self::Id(account) => return Ok(account),
            Self::Address(address) => address,
        };
        let (directory, _) = super::decommission::create_directory_client(&node.config)?;
        // A directory of release ae6e30d refuses an unknown request only inside a checked one.
        let directory = directory.with_witness(Default::default());
        let addresses = vec![address.clone()];
        let request = ReadAddresses { addresses, consistency: Consistency::Linearizable };
        match directory.execute_request(request).await?.pop().flatten() {
            Some(binding) => Ok(binding.account()),
            None => bail!(CodedError::new("not_found", format!("no account has {address}"))),
        }
    }

    pub(super) async fn resolve_optional_id(
        argument: Option<Self>,
        node: &Node,
    ) -> Result<Option<AccountId>> {
        match argument {
            Some(argument) => argument.resolve_id(node).await.map(Some),
            None => Ok(None),
        }
    }
}
