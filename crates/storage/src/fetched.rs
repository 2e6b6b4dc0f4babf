//! The chunks lately read from the archive. A reader takes a page at a time, and comes back for the next.

use parking_lot::Mutex;

const MAX_CHUNKS: usize = 24;
/// Old history is read now and then, so its chunks are not kept for long.
const MAX_AGE: u8 = 3;

/// The newest is first.
#[derive(Default)]
pub struct Fetched(Mutex<Vec<Chunk>>);

struct Chunk {
    object: String,
    start: u64,
    bytes: Vec<u8>,
    age: u8,
}

impl Fetched {
    pub fn take(&self, object: &str, start: u64) -> Option<Vec<u8>> {
        let is_wanted = |chunk: &mut Chunk| chunk.start == start && chunk.object == object;
        self.0.lock().extract_if(.., is_wanted).next().map(|chunk| chunk.bytes)
    }

    pub fn keep(&self, object: &str, start: u64, bytes: Vec<u8>) {
        let mut chunks = self.0.lock();
        chunks.insert(0, Chunk { object: object.into(), start, bytes, age: 0 });
        chunks.truncate(MAX_CHUNKS);
    }

    /// Drops those that have not been read over the last few calls.
    pub fn age(&self) {
        self.0.lock().retain_mut(|chunk| {
            chunk.age += 1;
            chunk.age < MAX_AGE
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_is_kept_only_while_it_is_being_read() {
        let fetched = Fetched::default();
        fetched.keep("left", 0, vec![1]);
        fetched.keep("read", 0, vec![2]);
        for _ in 0..2 * MAX_AGE {
            fetched.age();
            fetched.keep("read", 0, fetched.take("read", 0).unwrap());
        }
        assert_eq!(fetched.take("left", 0), None);
    }
}
