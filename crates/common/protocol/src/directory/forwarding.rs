//! Requests of devices that cannot connect to the directory. Any relay forwards them, and can only
//! withhold the response.

use serde::{Deserialize, Serialize};

use super::{Request, Response};
use crate::{
    ApiError, Blob, Digest, ErrorCode, FederationId, Nonce, SecretKey, Signable, Signed, Verify,
    decode, encode,
};

/// From any client: runs a device's request without the client's own rights, and signs the result.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ForwardedRequest {
    /// Random, so that no earlier response fits.
    pub nonce: Nonce,
    /// An encoded [`Request`].
    pub request: Blob,
}

/// The directory's statement that a request has had a result.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ForwardedResponse {
    /// The signer.
    pub federation: FederationId,
    /// Of the [`ForwardedRequest`], with its nonce.
    pub request_digest: Digest,
    /// An encoded `Result<Response, ApiError>`.
    pub result: Blob,
}

impl Signable for ForwardedResponse {
    const DOMAIN: &'static str = "vireo/forwarded-response/1";

    fn get_signer(&self) -> [u8; 32] {
        self.federation.0
    }
}

impl ForwardedRequest {
    /// The limit of a device's own connection to the directory.
    pub const MAX_REQUEST_BYTES: usize = 65 * 1024;

    /// Wraps `request` with a new nonce.
    pub fn new(request: &Request) -> Self {
        Self { nonce: Nonce(rand::random()), request: encode(request).into() }
    }

    /// Returns the request, unless it is too large or is not one that devices send.
    pub fn decode_request(&self) -> Result<Request, ApiError> {
        ApiError::check_limit("request length", self.request.len(), Self::MAX_REQUEST_BYTES)?;
        match decode(&self.request)? {
            request @ (Request::ReadRoutes(_)
            | Request::RestoreRoutes(_)
            | Request::ReadRelay(_)
            | Request::ListRelays(_)
            | Request::ReadClaimDelay(_)
            | Request::ReadClosure(_)
            | Request::RecordClosure(_)
            | Request::ReadDeviceList(_)
            | Request::RecordDeviceList(_)
            | Request::ReadSettings(_)
            | Request::ReadAddresses(_)
            | Request::ReadDomain(_)
            | Request::ReadOwnAddress(_)
            | Request::RestoreAddresses(_)
            | Request::RecordSettings(_)) => Ok(request),
            _ => Err(ApiError::new(ErrorCode::InvalidRequest, "the request cannot be forwarded")),
        }
    }

    /// Signs `result` with the federation's `key`.
    pub fn sign_result(
        &self,
        key: &SecretKey,
        result: &Result<Response, ApiError>,
    ) -> Signed<ForwardedResponse> {
        let (federation, request_digest) = (key.to_id(), self.compute_digest());
        let result = encode(result).into();
        key.sign(federation, ForwardedResponse { federation, request_digest, result })
    }

    /// Returns the result in `response`; `None` unless the directory of `federation` has signed it
    /// for this request.
    pub fn verify_response(
        &self,
        federation: FederationId,
        response: &Signed<ForwardedResponse>,
    ) -> Option<Result<Response, ApiError>> {
        let is_valid = response.federation == federation
            && response.request_digest == self.compute_digest()
            && response.verify(federation).is_ok();
        is_valid.then(|| decode(&response.result).ok())?
    }

    fn compute_digest(&self) -> Digest {
        Digest::compute(&[&self.nonce.0, &self.request])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AccountId;
    use crate::directory::{CloseRelay, ReadClosure};

    #[test]
    fn response_is_valid_only_for_its_federation_nonce_request_and_result() {
        let (key, other_key) = (SecretKey::generate(), SecretKey::generate());
        let create_request =
            |byte| ForwardedRequest::new(&ReadClosure(AccountId([byte; 32])).into());
        let (request, result) = (create_request(1), Ok(Response::ReadClosure(None)));
        let response = request.sign_result(&key, &result);
        assert_eq!(request.verify_response(key.to_id(), &response), Some(result.clone()));

        let other_request = ForwardedRequest { nonce: request.nonce, ..create_request(2) };
        let mut altered = response.clone();
        altered.record.result = encode(&Ok::<_, ApiError>(Response::RecordClosure(()))).into();
        let own_record = request.sign_result(&other_key, &result).record;
        for forged in [
            create_request(1).sign_result(&key, &result),
            other_request.sign_result(&key, &result),
            altered,
            other_key.sign(key.to_id(), response.record),
            other_key.sign(key.to_id(), own_record),
        ] {
            assert_eq!(request.verify_response(key.to_id(), &forged), None);
        }
    }

    #[test]
    fn request_of_a_relay_and_nested_request_are_refused() {
        let inner = ForwardedRequest::new(&ReadClosure(AccountId([1; 32])).into());
        assert!(inner.decode_request().is_ok());
        for request in [CloseRelay.into(), inner.into()] {
            let error = ForwardedRequest::new(&request).decode_request().unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidRequest);
        }
    }
}
