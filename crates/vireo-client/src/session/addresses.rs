//! The directory's requests about addresses, with the checks of their answers.

use vireo_directory_client::DirectoryError;
use vireo_protocol::directory::{
    Consistency, MAX_ADDRESS_COUNT, OwnAddressQuery, ReadAddresses, ReadDomain, ReadOwnAddress,
    RestoreAddresses, TypedRequest,
};
use vireo_protocol::{Address, AddressBinding, ApiError, ErrorCode, RelayId, SecretKey};

use super::Federation;
use crate::{Error, Result};

impl Federation {
    /// Returns the verified binding of each address, in order. The leader confirms each absence.
    pub(crate) async fn look_up_addresses(
        &self,
        addresses: &[Address],
    ) -> Result<Vec<Option<AddressBinding>>> {
        let mut bindings = vec![None; addresses.len()];
        for consistency in [Consistency::Stale, Consistency::Linearizable] {
            let pairs = addresses.iter().zip(&mut bindings);
            let mut missing = Vec::from_iter(pairs.filter(|(_, binding)| binding.is_none()));
            for chunk in missing.chunks_mut(MAX_ADDRESS_COUNT) {
                let addresses = Vec::from_iter(chunk.iter().map(|(address, _)| (*address).clone()));
                let request = ReadAddresses { addresses: addresses.clone(), consistency };
                let answers = self.retry_directory_request(request).await?;
                let answers = self.verify_bindings(&addresses, answers)?;
                chunk.iter_mut().zip(answers).for_each(|((_, slot), answer)| **slot = answer);
            }
        }
        Ok(bindings)
    }

    /// Fails unless each of `answers` is absent, or a valid binding of the address with its index.
    pub(crate) fn verify_bindings(
        &self,
        addresses: &[Address],
        answers: Vec<Option<AddressBinding>>,
    ) -> Result<Vec<Option<AddressBinding>>> {
        if answers.len() != addresses.len() {
            let detail = format!("got {} bindings, expected {}", answers.len(), addresses.len());
            return Err(Error::RelayMisbehaved(detail));
        }
        for (expected, answer) in addresses.iter().zip(&answers) {
            if let Some(actual) = answer.as_ref().map(AddressBinding::address)
                && actual != expected
            {
                let detail = format!("got the binding of {actual}, expected that of {expected}");
                return Err(Error::RelayMisbehaved(detail));
            }
        }
        self.verify_record(answers)
    }

    /// Returns the address that `name` has at `relay`. It may already include the domain.
    pub(crate) async fn complete_address(&self, name: &str, relay: RelayId) -> Result<Address> {
        if name.contains('@') {
            return Ok(name.parse()?);
        }
        let name = Address::normalize_name(name)?;
        let domain = self.retry_directory_request(ReadDomain(relay)).await?.ok_or_else(|| {
            let detail = format!(
                "{relay} has no domain; the directory's operator assigns one with `vireo directory admit --domain`"
            );
            ApiError::new(ErrorCode::NotFound, detail)
        })?;
        Ok(Address::new(&name, &domain)?)
    }

    /// Asks the directory, in one attempt, for the binding of the account of `account_key`.
    pub(crate) async fn fetch_own_binding(
        &self,
        account_key: &SecretKey,
    ) -> Result<Option<AddressBinding>> {
        let account = account_key.to_id();
        let request = ReadOwnAddress(account_key.sign(self.id(), OwnAddressQuery(account)));
        let binding = self.send_directory_request(request).await?.map(|binding| *binding);
        self.verify_record(binding.filter(|binding| binding.account() == account))
    }

    /// Offers `binding`, in one attempt, to a directory that may have lost it.
    pub(crate) async fn present_binding(&self, binding: AddressBinding) -> Result<()> {
        self.send_directory_request(RestoreAddresses(vec![binding])).await
    }

    async fn retry_directory_request<R: TypedRequest + Clone>(
        &self,
        request: R,
    ) -> Result<R::Output> {
        let attempt = || self.send_directory_request(request.clone());
        self.options().retry_request(attempt, Error::is_retryable).await
    }

    async fn send_directory_request<R: TypedRequest>(&self, request: R) -> Result<R::Output> {
        let call = async {
            match self.directory().execute_request(request).await {
                Err(DirectoryError::Refused(error)) => Ok(Err(error.into())),
                result => result.map(Ok),
            }
        };
        self.call_directory(call).await?
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::{AddressClaim, AddressGrant, FederationInfo};

    use super::*;

    #[tokio::test]
    async fn answer_for_another_address_or_with_a_forged_signature_is_refused() {
        let [account, relay, directory] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let id = directory.to_id();
        let info = FederationInfo { id, delivery_window_ms: 1, directory_addresses: Vec::new() };
        let federation = Federation::new(info, Default::default());
        let create_binding = |text: &str, signer| {
            let claim = AddressClaim { address: text.parse().unwrap(), account: account.to_id() };
            let grant = AddressGrant { relay: relay.to_id(), claim: account.sign(id, claim) };
            Some(AddressBinding::sign(1, relay.sign(id, grant), signer))
        };
        for (answers, expected) in [
            (vec![create_binding("alice@a", &directory)], true),
            (vec![None], true),
            (vec![create_binding("bob@a", &directory)], false),
            (vec![create_binding("alice@a", &relay)], false),
            (vec![], false),
        ] {
            let result = federation.verify_bindings(&["alice@a".parse().unwrap()], answers);
            assert_eq!(result.is_ok(), expected, "{result:?}");
        }
    }
}
