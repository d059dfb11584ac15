//! Sections: operations on one account that store each repeated id once.
//!
//! A mirror sees the size of each commit, and can send messages of its own. With a general
//! compressor, it could test guesses about other users' rows by whether its own bytes shrink. So:
//!
//! - A section has the writes of one input to one account, and refers to nothing outside itself.
//! - Only whole *words* match: the 16-byte pieces of the ids and message keys in the section's keys.
//!
//! A section is `SECTION_TYPE, operation count, storage id, word count: u8, words, operations`. An
//! operation is `kind | keyspace << 2`, the key, and the value unless it is a `Delete`. Each of
//! those is a sequence of tokens, of which the last has [`LAST_FLAG`].

use bytes::Bytes;
use vireo_state::key_layout::{STORAGE_ID_BYTES, get_identifiers, get_storage_id};

use super::{
    BatchError, Operation, OperationKind, append_length, count_length_bytes, decode_keyspace,
    decode_kind, is_valid_key_length, take_byte, take_bytes, take_length, take_operation,
};

type Word = [u8; WORD_BYTES];
type StorageId = [u8; STORAGE_ID_BYTES];

/// Appends `operations`, which one input has caused, to `batch`.
pub(super) fn append_compact(batch: &mut Vec<u8>, mut operations: &[Operation<'_>]) {
    while let Some(storage_id) = operations.iter().find_map(|item| get_storage_id(item.key)) {
        let is_of_account =
            |item: &&Operation| get_storage_id(item.key).is_none_or(|id| id == storage_id);
        let (section, remainder) =
            operations.split_at(operations.iter().take_while(is_of_account).count());
        let start = batch.len();
        SectionEncoder::new(storage_id, section).append_section(batch, section);
        let get_length = |item: &Operation| get_plain_length([item.key.len(), item.value.len()]);
        if section.iter().map(get_length).sum::<usize>() > MAX_EXPANSION * (batch.len() - start) {
            batch.truncate(start);
            section.iter().for_each(|operation| _ = operation.append_to(batch));
        }
        operations = remainder;
    }
    operations.iter().for_each(|operation| _ = operation.append_to(batch));
}

/// Returns `batch` with only plain operations.
pub(crate) fn expand_batch(batch: &Bytes) -> Result<Bytes, BatchError> {
    if take_plain_operations(&mut &batch[..])?.len() == batch.len() {
        return Ok(batch.clone());
    }
    // The commits of chat messages grow by a third.
    let mut expanded = Vec::with_capacity(batch.len() * 7 / 5);
    append_expanded(&mut expanded, batch)?;
    Ok(expanded.into())
}

/// Appends the operations of `batch` to `output` as plain ones.
pub(crate) fn append_expanded(output: &mut Vec<u8>, mut batch: &[u8]) -> Result<(), BatchError> {
    let max_length = output.len() + MAX_EXPANSION * batch.len();
    while !batch.is_empty() {
        // Doubling would waste memory.
        if output.capacity() - output.len() < batch.len() {
            output.reserve_exact(batch.len() * 2);
        }
        output.extend_from_slice(take_plain_operations(&mut batch)?);
        if take_byte(&mut batch) == Ok(SECTION_TYPE) {
            expand_section(&mut batch, output, max_length)?;
        }
    }
    Ok(())
}

/// Returns the length of a plain operation whose key and value have `field_lengths`.
fn get_plain_length(field_lengths: [usize; 2]) -> usize {
    2 + field_lengths.into_iter().map(|length| count_length_bytes(length) + length).sum::<usize>()
}

struct SectionEncoder {
    storage_id: StorageId,
    /// The first is [`ZERO_WORD`], which a section does not store.
    words: [Word; MAX_WORD_COUNT],
    word_count: usize,
    /// For each value of [`hash_word`], a bit for each index of `words` that has it.
    candidates: [u32; 256],
}

impl SectionEncoder {
    fn new(storage_id: StorageId, operations: &[Operation<'_>]) -> Self {
        let (words, candidates) = ([ZERO_WORD; MAX_WORD_COUNT], [0; 256]);
        let mut encoder = Self { storage_id, words, word_count: 0, candidates };
        encoder.add_word(&ZERO_WORD);
        for operation in operations {
            let (words, _) = get_identifiers(operation.key).as_chunks();
            words.iter().for_each(|word| encoder.add_word(word));
        }
        encoder
    }

    fn add_word(&mut self, word: &Word) {
        if self.word_count < MAX_WORD_COUNT && self.find_word(word).is_none() {
            self.words[self.word_count] = *word;
            self.candidates[hash_word(word)] |= 1 << self.word_count;
            self.word_count += 1;
        }
    }

    #[inline]
    fn find_word(&self, word: &Word) -> Option<u8> {
        let mut candidates = self.candidates[hash_word(word)];
        while candidates != 0 {
            let index = candidates.trailing_zeros() as u8;
            if self.words[usize::from(index)] == *word {
                return Some(index);
            }
            candidates &= candidates - 1;
        }
        None
    }

    fn append_section(&self, output: &mut Vec<u8>, operations: &[Operation<'_>]) {
        output.push(SECTION_TYPE);
        append_length(output, operations.len());
        output.extend_from_slice(&self.storage_id);
        output.push(self.word_count as u8 - 1);
        output.extend_from_slice(self.words[1..self.word_count].as_flattened());
        for &Operation { kind, keyspace, mut key, value } in operations {
            output.push(kind as u8 | (keyspace as u8) << 2);
            if let Some(offset) = key.windows(STORAGE_ID_BYTES).position(|id| id == self.storage_id)
            {
                self.append_tokens(output, &key[..offset], 0);
                output.push(STORAGE_ID_TOKEN);
                key = &key[offset + STORAGE_ID_BYTES..];
            }
            self.append_tokens(output, key, LAST_FLAG);
            if kind != OperationKind::Delete {
                self.append_tokens(output, value, LAST_FLAG);
            }
        }
    }

    /// Appends the tokens of `bytes`, and sets `flag` in the last.
    fn append_tokens(&self, output: &mut Vec<u8>, bytes: &[u8], flag: u8) {
        let searched_bytes = &bytes[..bytes.len().min(MAX_SEARCHED_BYTES)];
        let (mut literal_start, mut offset) = (0, 0);
        while let Some(word) = searched_bytes[offset..].first_chunk() {
            let Some(index) = self.find_word(word) else {
                offset += 1;
                continue;
            };
            append_literal(output, &bytes[literal_start..offset], 0);
            offset += WORD_BYTES;
            literal_start = offset;
            if offset == bytes.len() {
                return output.push((FIRST_WORD_TOKEN + index) | flag);
            }
            output.push(FIRST_WORD_TOKEN + index);
        }
        append_literal(output, &bytes[literal_start..], flag);
    }
}

/// A message key starts with a time, so only its end tells it from the bytes around it.
fn hash_word(word: &Word) -> usize {
    usize::from(word[WORD_BYTES - 1] ^ word[WORD_BYTES / 2])
}

fn append_literal(output: &mut Vec<u8>, bytes: &[u8], flag: u8) {
    if bytes.len() >= usize::from(LONG_LITERAL_TOKEN) {
        output.push(LONG_LITERAL_TOKEN | flag);
        append_length(output, bytes.len());
    } else if !bytes.is_empty() || flag != 0 {
        output.push(bytes.len() as u8 | flag);
    } else {
        return;
    }
    output.extend_from_slice(bytes);
}

/// Removes the rest of a section from `input`. Fails once `output` exceeds `max_length`.
fn expand_section(
    input: &mut &[u8],
    output: &mut Vec<u8>,
    max_length: usize,
) -> Result<(), BatchError> {
    let operation_count = take_length(input)?;
    let storage_id = take_bytes(input, STORAGE_ID_BYTES)?.as_chunks().0[0];
    let word_count = usize::from(take_byte(input)?);
    let (words, _) = take_bytes(input, word_count * WORD_BYTES)?.as_chunks();
    let decoder = SectionDecoder { storage_id, words, max_length };
    for _ in 0..operation_count {
        let header = take_byte(input)?;
        let (kind, keyspace) = (decode_kind(header & 3)?, decode_keyspace(header >> 2)?);
        output.extend_from_slice(&[kind as u8, keyspace as u8]);
        if !is_valid_key_length(decoder.expand_field(input, output)?) {
            return Err(BatchError::Malformed);
        }
        match kind {
            OperationKind::Delete => append_length(output, 0),
            _ => _ = decoder.expand_field(input, output)?,
        }
    }
    Ok(())
}

struct SectionDecoder<'a> {
    storage_id: StorageId,
    /// Without [`ZERO_WORD`].
    words: &'a [Word],
    max_length: usize,
}

impl SectionDecoder<'_> {
    /// Appends the length and the bytes of a key or a value, and returns that length.
    #[inline]
    fn expand_field(&self, input: &mut &[u8], output: &mut Vec<u8>) -> Result<usize, BatchError> {
        output.push(0);
        let start = output.len();
        loop {
            let token = take_byte(input)?;
            let mut literal: &[u8] = &[];
            match token & !LAST_FLAG {
                length @ ..LONG_LITERAL_TOKEN => literal = take_bytes(input, length.into())?,
                LONG_LITERAL_TOKEN => {
                    literal = take_length(input).and_then(|length| take_bytes(input, length))?
                }
                STORAGE_ID_TOKEN => output.extend_from_slice(&self.storage_id),
                FIRST_WORD_TOKEN => output.extend_from_slice(&ZERO_WORD),
                word_token => {
                    let word = self.words.get(usize::from(word_token - FIRST_WORD_TOKEN - 1));
                    output.extend_from_slice(word.ok_or(BatchError::Malformed)?);
                }
            }
            if output.len() + literal.len() > self.max_length {
                return Err(BatchError::Malformed);
            }
            if token & LAST_FLAG != 0 {
                // A body is the last literal, so a longer varint moves only the ids before it.
                let length = output.len() - start + literal.len();
                let (mut offset, mut remainder) = (start - 1, length);
                while remainder >= 0x80 {
                    output.insert(offset, remainder as u8 | 0x80);
                    (offset, remainder) = (offset + 1, remainder >> 7);
                }
                output[offset] = remainder as u8;
                output.extend_from_slice(literal);
                return Ok(length);
            } else if !literal.is_empty() {
                output.extend_from_slice(literal);
            }
        }
    }
}

/// Removes and returns the operations before the first section or format marker.
fn take_plain_operations<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], BatchError> {
    let start = *input;
    while input.first().is_some_and(|kind| *kind != SECTION_TYPE && !FORMAT_MARKERS.contains(kind))
    {
        take_operation(input)?;
    }
    Ok(&start[..start.len() - input.len()])
}

/// Follows the numbers of [`OperationKind`], so a release without sections refuses one.
const SECTION_TYPE: u8 = 3;
/// Format 4 is the first with a marker.
const FORMAT_MARKERS: std::ops::RangeInclusive<u8> = 132..=super::FORMAT_MARKER;
/// Bounds the memory that another relay's record can cost its exporter.
const MAX_EXPANSION: usize = 3;
const WORD_BYTES: usize = 16;
/// An unset message key.
const ZERO_WORD: Word = [0; WORD_BYTES];
/// Covers the ids at the start of an envelope in a timeline entry. Ciphertext follows them.
const MAX_SEARCHED_BYTES: usize = 136;

/// A lower token is the length of a literal that follows it. This one precedes a varint length.
const LONG_LITERAL_TOKEN: u8 = 94;
const STORAGE_ID_TOKEN: u8 = 95;
const FIRST_WORD_TOKEN: u8 = 96;
const LAST_FLAG: u8 = 128;
const MAX_WORD_COUNT: usize = (LAST_FLAG - FIRST_WORD_TOKEN) as usize;

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use vireo_state::Keyspace;

    use super::*;

    /// Returns the compact and the plain encoding of operations whose fields share many pieces.
    fn generate_batch(random: &mut StdRng) -> (Vec<u8>, Vec<u8>) {
        let starts = [&[1, 0x80, 0, 0, 0, 0, 0, 7, 9][..], &[1, 0x80, 0, 0, 0, 0, 0, 8], &[1, 2]];
        let mut pieces = Vec::from(starts.map(Vec::from));
        pieces.extend([ZERO_WORD.into(), vec![5], vec![6; 93], vec![7; 200]]);
        pieces.extend((0..random.random_range(1..60)).map(|_| random.random::<Word>().into()));
        let mut fields = Vec::new();
        for _ in 0..random.random_range(0..40) {
            let [key, value] = [(); 2].map(|()| {
                let count = random.random_range(0..8);
                (0..count).flat_map(|_| pieces.choose(random).unwrap().clone()).collect::<Vec<_>>()
            });
            let start = starts[*[0, 0, 0, 0, 0, 0, 0, 0, 1, 2].choose(random).unwrap()];
            fields.push(([start, &key].concat(), value));
        }
        let operations = Vec::from_iter(fields.iter().map(|(key, value)| {
            let kind = decode_kind(random.random_range(0..3)).unwrap();
            let value = if kind == OperationKind::Delete { &[][..] } else { value };
            Operation { kind, keyspace: *Keyspace::ALL.choose(random).unwrap(), key, value }
        }));
        let (mut compact, mut plain) = (Vec::new(), Vec::new());
        append_compact(&mut compact, &operations);
        operations.iter().for_each(|operation| _ = operation.append_to(&mut plain));
        (compact, plain)
    }

    #[test]
    fn concatenated_sections_and_plain_operations_expand_to_the_original_rows() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..1000 {
            let (compact, plain) = generate_batch(&mut random);
            let batch = [&compact[..], &plain, &compact].concat();
            assert_eq!(expand_batch(&batch.into()).unwrap(), plain.repeat(3));
        }
    }

    #[test]
    fn section_that_expands_too_much_is_neither_written_nor_read() {
        let mut section =
            vec![SECTION_TYPE, 1, 1, 0x80, 0, 0, 0, 0, 0, 1, 0, 0, STORAGE_ID_TOKEN | LAST_FLAG];
        section.extend([FIRST_WORD_TOKEN; 7].into_iter().chain([FIRST_WORD_TOKEN | LAST_FLAG]));
        assert_eq!(append_expanded(&mut Vec::new(), &section), Err(BatchError::Malformed));

        let (kind, keyspace, mut batch) = (OperationKind::Put, Keyspace::Records, Vec::new());
        let operation = Operation { kind, keyspace, key: &section[2..10], value: &[0; 128] };
        append_compact(&mut batch, &[operation]);
        assert_eq!(take_operation(&mut &batch[..]), Ok(operation));
    }

    #[test]
    fn mutated_batch_is_refused_or_expands_to_valid_operations() {
        let (mut random, mut error_count) = (StdRng::seed_from_u64(2), 0);
        for _ in 0..2000 {
            let (mut batch, _) = generate_batch(&mut random);
            let offset = random.random_range(0..=batch.len());
            match batch.get_mut(offset).filter(|_| random.random()) {
                Some(byte) => *byte = random.random(),
                None => batch.truncate(offset),
            }
            match expand_batch(&batch.into()) {
                Ok(plain) => {
                    assert_eq!(take_plain_operations(&mut &plain[..]), Ok(&plain[..]))
                }
                Err(_) => error_count += 1,
            }
        }
        assert!(error_count > 500, "only {error_count} batches were refused");
        assert_eq!(expand_batch(&vec![4, 0, 1, 0, 0].into()), Err(BatchError::UnknownType(4)));
    }

    #[test]
    fn format_marker_changes_no_row_and_a_newer_one_is_refused() {
        let expand = |marker| expand_batch(&vec![marker, 0, 0, 1, 7, 0, marker].into());
        assert_eq!(expand(132).unwrap(), [0, 0, 1, 7, 0][..]);
        let newer_marker = crate::FORMAT_MARKER + 1;
        assert_eq!(expand(newer_marker), Err(BatchError::UnknownType(newer_marker)));
    }
}
