//! How many calls one stream may have unanswered.
//!
//! A refusal costs both ends about as much as a receipt. So the window shrinks to what a busy validator has
//! taken, and for a while then tries for one more place only after several receipts.

use tokio::time::Instant;

use crate::limits;

pub struct Window {
    size: usize,
    largest: usize,
    /// The fewest receipts between two tries, however small it is.
    fewest: usize,
    /// While it grows slowly: when it was last refused, and the receipts since.
    wary: Option<(Instant, usize)>,
}

impl Window {
    pub fn new(largest: usize, fewest: usize) -> Self {
        Self { size: largest, largest, fewest, wary: None }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn refused(&mut self, taken: usize, now: Instant) {
        (self.size, self.wary) = (taken.max(1), Some((now, 0)));
    }

    pub fn served(&mut self, now: Instant) {
        self.wary.take_if(|(refused, receipts)| {
            now >= *refused + limits::WARY && *receipts >= limits::WARY_WINDOWS * self.size
        });
        if let Some((_, receipts)) = &mut self.wary {
            *receipts += 1;
            if !receipts.is_multiple_of(self.size.clamp(self.fewest, limits::RECEIPTS_PER_TRY)) {
                return;
            }
        }
        self.size = (self.size + 1).min(self.largest);
    }
}

#[test]
fn it_creeps_after_a_refusal_and_doubles_once_that_is_past() {
    let (mut window, now) = (Window::new(limits::MAX_WINDOW, 1), Instant::now());
    window.refused(100, now);
    (0..limits::RECEIPTS_PER_TRY).for_each(|_| window.served(now));
    assert_eq!(window.size(), 101);
    let mut serve = |receipts| {
        let before = window.size();
        (0..receipts).for_each(|_| window.served(now + limits::WARY));
        window.size() - before
    };
    assert_eq!(serve(10 * limits::RECEIPTS_PER_TRY), 10);
    serve(1000);
    assert_eq!(serve(100), 100);
}
