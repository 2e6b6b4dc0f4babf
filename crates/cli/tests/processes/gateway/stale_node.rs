//! A node's API as it is in the seconds after the node is cut off from the others: it goes on giving its last proofs.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tokio::runtime::Runtime;

use crate::proxy;

/// Dropping it ends its connections.
pub struct StaleNode {
    pub url: String,
    memory: Arc<Mutex<Memory>>,
    _runtime: Runtime,
}

#[derive(Default)]
struct Memory {
    is_behind: bool,
    refuses_heads: bool,
    /// By method.
    last_answers: HashMap<String, Bytes>,
}

impl Memory {
    fn answer(&mut self, method: &str, fresh: Bytes) -> Bytes {
        if self.refuses_heads && method == "GetBalance" {
            return Bytes::new();
        }
        if !self.is_behind {
            self.last_answers.remove(method);
        }
        self.last_answers.entry(method.into()).or_insert(fresh).clone()
    }
}

impl StaleNode {
    pub fn before(endpoint: String) -> Self {
        let (runtime, memory) = (Runtime::new().unwrap(), Arc::<Mutex<Memory>>::default());
        let own = memory.clone();
        let lie = move |method: &str, fresh: Bytes| {
            let answer = |fresh| own.lock().unwrap().answer(method, fresh);
            match method {
                "GetBalance" | "GetFeed" => answer(fresh),
                "BalanceBatches" => proxy::replay_balances(fresh, answer),
                _ => fresh,
            }
        };
        Self { url: proxy::serve(&runtime, endpoint, |_| Default::default(), lie), memory, _runtime: runtime }
    }

    pub fn fall_behind(&self) {
        self.memory.lock().unwrap().is_behind = true;
    }

    /// The same, and it no longer answers the question for the head. A node that is cut off cannot ask a quorum, and no client
    /// could tell if its only endpoint gave an old proof all the same.
    pub fn lose_the_quorum(&self) {
        self.fall_behind();
        self.memory.lock().unwrap().refuses_heads = true;
    }
}
