//! The hash chain and the encryption of records.
//!
//! A block's hash is keyed BLAKE3 of its position and plaintext. Its AES-256-GCM key is derived
//! from that hash and the segment's key, so no key encrypts two different plaintexts, even after a
//! process is reverted with its memory, and the nonce can be constant.

use bytes::Bytes;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use serde::Serialize;
use serde::de::DeserializeOwned;
use vireo_protocol::mirror::{
    Block, BlockHeader, LogPosition, MAX_BLOCK_BYTES, PAGE_BYTES, SegmentId,
};
use vireo_protocol::{Blob, SecretKey, decode, encode};

use crate::PackId;

/// Extends the hash chains of one relay.
#[derive(Clone)]
pub struct ChainKey([u8; 32]);

/// A commit or a batch of rows, with its position in a hash chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    payload: Bytes,
    /// Not empty.
    headers: Vec<BlockHeader>,
}

/// Encrypts and authenticates the blocks of one segment.
#[derive(Clone)]
pub struct Cipher {
    chain_key: ChainKey,
    segment_key: [u8; 32],
    /// False for an exporter, which lacks the chain key of the source.
    is_source: bool,
}

/// Bytes from a mirror are not those that the source wrote.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum IntegrityError {
    #[error("record {0} was changed: it fails authentication")]
    Changed(u64),
    #[error("record {0} is missing or out of order")]
    Missing(u64),
    #[error("record {0} is longer than the {MAX_EXPORT_RECORD_BYTES} bytes that an exporter reads")]
    TooLong(u64),
}

impl ChainKey {
    /// Derives the key from the node's secret `key`.
    pub fn derive(key: &SecretKey) -> Self {
        Self(blake3::derive_key("vireo mirror chain key 1", &key.to_seed()))
    }

    /// Returns `payload` as the record that follows `previous`.
    pub fn create_record(&self, previous: LogPosition, payload: Bytes) -> Record {
        let block_count = payload.len().div_ceil(MAX_BLOCK_BYTES).max(1) as u32;
        let (index, mut previous_hash) = (previous.index + 1, previous.hash);
        let create_header = |number| {
            let is_last = number + 1 == block_count;
            let mut header = BlockHeader { index, number, is_last, previous_hash, hash: 0 };
            header.hash = self.compute_hash(&header, get_block(&payload, number));
            previous_hash = header.hash;
            header
        };
        Record { headers: (0..block_count).map(create_header).collect(), payload }
    }

    fn compute_hash(&self, header: &BlockHeader, plaintext: &[u8]) -> u128 {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&encode_position(header)).update(plaintext);
        u128::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
    }
}

impl Record {
    /// Returns the plaintext.
    pub fn payload(&self) -> &Bytes {
        &self.payload
    }

    /// Returns the position of this record.
    pub fn position(&self) -> LogPosition {
        let BlockHeader { index, hash, .. } = self.headers[self.headers.len() - 1];
        LogPosition { index, hash }
    }

    /// Returns the position of the record before this one.
    pub fn previous_position(&self) -> LogPosition {
        LogPosition { index: self.headers[0].index - 1, hash: self.headers[0].previous_hash }
    }
}

impl Cipher {
    /// Derives the cipher of `segment` from the node's secret `key`.
    pub fn derive(key: &SecretKey, segment: SegmentId) -> Self {
        let material = [&key.to_seed()[..], &segment.0.to_le_bytes()].concat();
        let segment_key = blake3::derive_key("vireo mirror segment key 1", &material);
        Self { chain_key: ChainKey::derive(key), segment_key, is_source: true }
    }

    /// Returns the key with which an exporter reads the segment. It does not let the exporter
    /// forge a block for the source.
    pub fn to_deposited_key(&self) -> Blob {
        self.segment_key.to_vec().into()
    }

    /// Creates an exporter's cipher, unless `deposited_key` has the wrong length.
    pub fn from_deposited_key(deposited_key: &[u8], exporter_key: &SecretKey) -> Option<Self> {
        let segment_key = deposited_key.try_into().ok()?;
        Some(Self { chain_key: ChainKey::derive(exporter_key), segment_key, is_source: false })
    }

    /// Returns the blocks of `record`.
    pub fn encrypt_record(&self, record: &Record) -> impl Iterator<Item = Block> {
        let encrypt = |&header: &BlockHeader| {
            let plaintext = get_block(&record.payload, header.number);
            let mut buffer = Vec::with_capacity(plaintext.len() + MAX_TAG_LEN);
            buffer.extend_from_slice(plaintext);
            let (key, nonce, associated_data) = self.derive_block_key(&header);
            key.seal_in_place_append_tag(nonce, associated_data, &mut buffer)
                .expect("a block is shorter than the limit of AES-GCM");
            Block { header, ciphertext: buffer.into() }
        };
        record.headers.iter().map(encrypt)
    }

    /// Encrypts `content`, filled up with zeros, as page `index` of `pack`.
    pub fn encrypt_page(&self, pack: PackId, index: u64, content: &[u8]) -> Block {
        assert!(
            content.len() <= PAGE_BYTES,
            "content has {} bytes, more than a page",
            content.len()
        );
        let mut buffer = Vec::with_capacity(Block::PAGE_CIPHERTEXT_BYTES);
        buffer.extend_from_slice(content);
        buffer.resize(PAGE_BYTES, 0);
        let mut header = create_page_header(pack, index, 0);
        header.hash = self.chain_key.compute_hash(&header, &buffer);
        let (key, nonce, associated_data) = self.derive_block_key(&header);
        key.seal_in_place_append_tag(nonce, associated_data, &mut buffer)
            .expect("a page is shorter than the limit of AES-GCM");
        buffer.extend(header.hash.to_le_bytes());
        Block::from_page(buffer)
    }

    /// Appends the plaintext of `block` to `output`, if it is page `index` of `pack`. After an error,
    /// `output` must be discarded.
    pub fn decrypt_page(
        &self,
        pack: PackId,
        index: u64,
        block: &Block,
        output: &mut Vec<u8>,
    ) -> Result<(), IntegrityError> {
        let (ciphertext, hash) = (block.ciphertext.split_last_chunk())
            .filter(|_| block.ciphertext.len() == Block::PAGE_CIPHERTEXT_BYTES)
            .ok_or(IntegrityError::Changed(index))?;
        let (header, start) =
            (create_page_header(pack, index, u128::from_le_bytes(*hash)), output.len());
        output.extend_from_slice(ciphertext);
        self.open_block(&header, &mut output[start..]).ok_or(IntegrityError::Changed(index))?;
        output.truncate(start + PAGE_BYTES);
        Ok(())
    }

    /// Encrypts a value that belongs to no chain.
    pub fn encrypt_value(&self, value: &impl Serialize) -> Blob {
        let record = self.chain_key.create_record(VALUE_PREDECESSOR, encode(value).into());
        encode(&self.encrypt_record(&record).collect::<Vec<_>>()).into()
    }

    /// Returns the value that [`Self::encrypt_value`] encrypted, or `None` if it is not authentic.
    pub fn decrypt_value<T: DeserializeOwned>(&self, ciphertext: &[u8]) -> Option<T> {
        let mut decoder = RecordDecoder::new(self.clone(), VALUE_PREDECESSOR.index + 1);
        let mut record = None;
        for block in decode::<Vec<Block>>(ciphertext).ok()? {
            record = decoder.add_block(block).ok()?;
        }
        decode(&record?.payload).ok()
    }

    /// Decrypts `buffer` in place, and returns the plaintext if it is authentic.
    fn open_block<'a>(&self, header: &BlockHeader, buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        let (key, nonce, associated_data) = self.derive_block_key(header);
        let plaintext = &*key.open_in_place(nonce, associated_data, buffer).ok()?;
        // An exporter can encrypt under the segment's key, but cannot compute this hash.
        (!self.is_source || self.chain_key.compute_hash(header, plaintext) == header.hash)
            .then_some(plaintext)
    }

    fn derive_block_key(&self, header: &BlockHeader) -> (LessSafeKey, Nonce, Aad<[u8; 29]>) {
        let key = blake3::keyed_hash(&self.segment_key, &header.hash.to_le_bytes());
        let key = UnboundKey::new(&AES_256_GCM, key.as_bytes()).expect("the key has 32 bytes");
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        (LessSafeKey::new(key), nonce, Aad::from(encode_position(header)))
    }
}

/// Authenticates consecutive blocks and joins them into records.
pub struct RecordDecoder {
    cipher: Cipher,
    next_index: u64,
    previous_hash: Option<u128>,
    headers: Vec<BlockHeader>,
    plaintexts: Vec<Vec<u8>>,
}

impl RecordDecoder {
    /// Creates a decoder whose first record must have `first_index`.
    pub fn new(cipher: Cipher, first_index: u64) -> Self {
        let (previous_hash, headers, plaintexts) = Default::default();
        Self { cipher, next_index: first_index, previous_hash, headers, plaintexts }
    }

    /// Returns the index of the first record that is not complete.
    pub fn next_index(&self) -> u64 {
        self.next_index
    }

    /// Adds the next block, and returns the record that it completes.
    pub fn add_block(&mut self, block: Block) -> Result<Option<Record>, IntegrityError> {
        let Block { header, ciphertext } = block;
        let mut buffer = Vec::from(ciphertext.0);
        let plaintext = self
            .cipher
            .open_block(&header, &mut buffer)
            .ok_or(IntegrityError::Changed(self.next_index))?;
        if (header.index, header.number as usize) != (self.next_index, self.headers.len())
            || self.previous_hash.is_some_and(|hash| hash != header.previous_hash)
        {
            return Err(IntegrityError::Missing(self.next_index));
        }
        // A source reads whatever it has written, but an exporter does not trust the source.
        if !self.cipher.is_source
            && (plaintext.len() > MAX_BLOCK_BYTES
                || self.headers.len() >= MAX_EXPORT_RECORD_BYTES / MAX_BLOCK_BYTES)
        {
            return Err(IntegrityError::TooLong(self.next_index));
        }
        let length = plaintext.len();
        buffer.truncate(length);
        self.plaintexts.push(buffer);
        self.headers.push(header);
        self.previous_hash = Some(header.hash);
        self.next_index += u64::from(header.is_last);
        Ok(header.is_last.then(|| self.take_record()))
    }

    fn take_record(&mut self) -> Record {
        let payload = match <[_; 1]>::try_from(std::mem::take(&mut self.plaintexts)) {
            Ok([plaintext]) => plaintext,
            Err(plaintexts) => plaintexts.concat(),
        };
        Record { payload: payload.into(), headers: std::mem::take(&mut self.headers) }
    }
}

/// No record has a block with this number, so a page cannot be presented as a block of a chain.
fn create_page_header(pack: PackId, index: u64, hash: u128) -> BlockHeader {
    BlockHeader { index, number: u32::MAX, is_last: true, previous_hash: pack.0, hash }
}

fn get_block(payload: &[u8], number: u32) -> &[u8] {
    payload.chunks(MAX_BLOCK_BYTES).nth(number as usize).unwrap_or_default()
}

/// Encodes every field but the hash.
fn encode_position(header: &BlockHeader) -> [u8; 29] {
    let mut bytes = [u8::from(header.is_last); 29];
    bytes[..8].copy_from_slice(&header.index.to_le_bytes());
    bytes[8..12].copy_from_slice(&header.number.to_le_bytes());
    bytes[12..28].copy_from_slice(&header.previous_hash.to_le_bytes());
    bytes
}

/// Twice the requests that a partition can queue, and so add to one commit.
const MAX_EXPORT_RECORD_BYTES: usize = 64 << 20;
/// No log reaches this index, so a value cannot be presented as a record, nor a record as a value.
const VALUE_PREDECESSOR: LogPosition = LogPosition { index: u64::MAX - 2, hash: 0 };

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cipher(segment: u128) -> Cipher {
        Cipher::derive(&SecretKey::from_seed([1; 32]), SegmentId(segment))
    }

    /// Returns records of one, three and one blocks, filled with `byte`.
    fn create_chain(byte: u8) -> (Vec<Record>, Vec<Block>) {
        let (cipher, mut position) = (create_cipher(1), LogPosition::default());
        let records = [100, 2 * MAX_BLOCK_BYTES + 1, 0].map(|length| {
            let record = cipher.chain_key.create_record(position, vec![byte; length].into());
            position = record.position();
            record
        });
        let blocks = records.iter().flat_map(|record| cipher.encrypt_record(record)).collect();
        (records.into(), blocks)
    }

    fn decode_blocks(segment: u128, blocks: Vec<Block>) -> Result<Vec<Record>, IntegrityError> {
        let mut decoder = RecordDecoder::new(create_cipher(segment), 1);
        blocks.into_iter().filter_map(|block| decoder.add_block(block).transpose()).collect()
    }

    #[test]
    fn records_are_readable_only_with_the_key_of_their_segment() {
        let (records, blocks) = create_chain(7);
        assert!(!blocks[0].ciphertext.windows(8).any(|window| window == [7; 8]));
        assert_eq!(decode_blocks(1, blocks.clone()), Ok(records));
        assert_eq!(decode_blocks(2, blocks), Err(IntegrityError::Changed(1)));
    }

    #[test]
    fn changed_removed_and_substituted_blocks_are_refused() {
        let decode_edited = |edit: fn(&mut Vec<Block>)| {
            let (_, mut blocks) = create_chain(7);
            edit(&mut blocks);
            decode_blocks(1, blocks).unwrap_err()
        };
        let (changed, missing) = (IntegrityError::Changed(2), IntegrityError::Missing(2));
        assert_eq!(decode_edited(|blocks| blocks[2].ciphertext.0.truncate(99)), changed);
        assert_eq!(decode_edited(|blocks| blocks[2].header.is_last = true), changed);
        assert_eq!(decode_edited(|blocks| blocks[3].header.hash ^= 1), changed);
        assert_eq!(decode_edited(|blocks| drop(blocks.remove(2))), missing);
        assert_eq!(decode_edited(|blocks| blocks[1] = create_chain(8).1.remove(1)), missing);
    }

    #[test]
    fn exporter_reads_a_segment_but_cannot_forge_it_for_the_source() {
        let (key, exporter_key) =
            (create_cipher(1).to_deposited_key(), SecretKey::from_seed([2; 32]));
        let cipher = Cipher::from_deposited_key(&key, &exporter_key).unwrap();
        let (mut records, mut blocks) = create_chain(7);
        assert_eq!(
            RecordDecoder::new(cipher.clone(), 1).add_block(blocks.remove(0)),
            Ok(Some(records[0].clone()))
        );
        records[0].payload = vec![8; 100].into();
        let forged_blocks = cipher.encrypt_record(&records[0]).collect();
        assert_eq!(decode_blocks(1, forged_blocks), Err(IntegrityError::Changed(1)));
    }

    #[test]
    fn exporter_refuses_a_record_above_its_limit() {
        let source_cipher = create_cipher(1);
        let key = source_cipher.to_deposited_key();
        let cipher = Cipher::from_deposited_key(&key, &SecretKey::from_seed([2; 32])).unwrap();
        let mut decoder = RecordDecoder::new(cipher, 1);
        // The blocks are empty, so only their headers take memory.
        let create_header =
            |number| BlockHeader { index: 1, number, is_last: false, previous_hash: 0, hash: 0 };
        let record =
            Record { payload: Bytes::new(), headers: (0..257).map(create_header).collect() };
        let results: Vec<_> =
            source_cipher.encrypt_record(&record).map(|block| decoder.add_block(block)).collect();
        assert_eq!(results[255..], [Ok(None), Err(IntegrityError::TooLong(1))]);
    }

    #[test]
    fn value_is_readable_only_with_its_key() {
        let ciphertext = create_cipher(1).encrypt_value(&"label");
        assert_eq!(create_cipher(1).decrypt_value(&ciphertext), Some("label".to_owned()));
        assert_eq!(create_cipher(2).decrypt_value::<String>(&ciphertext), None);
    }
}
