//! A hash that peers cannot compute.

use std::hash::{BuildHasher, DefaultHasher, Hasher};

/// Keys a hash, so that no peer can choose names that collide, or foresee its place in the queue.
#[derive(Debug)]
pub(super) struct SecretSeed(pub u64);

impl BuildHasher for SecretSeed {
    type Hasher = DefaultHasher;

    fn build_hasher(&self) -> DefaultHasher {
        let mut hasher = DefaultHasher::new();
        hasher.write_u64(self.0);
        hasher
    }
}
