//! Whether this node's site gives it enough shards.
//!
//! Byzantine seats can all declare one site, and so be most of its relays and of those who vouch for them. A node that is
//! left short says so, and is then also served by relays from the whole committee, of which they are under a third.

use std::time::Duration;

use epochal_protocol::Time;

/// A view has left us short if so many payloads began to come and did not end. One may still be on its way.
const INCOMPLETE: u32 = 2;
/// Such a view adds two, and any other takes off one. So Byzantine leaders alone do not reach the limit, unless they lead in a row.
const SHORT_VIEW: u32 = 2;
const LIMIT: u32 = 4 * SHORT_VIEW;
/// After this long the site is tried again, for one view.
const RESPITE: Duration = Duration::from_secs(120);

/// Counts the views in which shards came, and too few.
#[derive(Debug, Default)]
pub(crate) struct Shortfall {
    begun: u32,
    completed: u32,
    score: u32,
    is_short_until: Time,
}

impl Shortfall {
    /// A new shard has come, with which so many of its payload's are `held`.
    pub fn on_shard(&mut self, held: usize, needed: usize) {
        self.begun = self.begun.saturating_add((held == 1).into());
        self.completed = self.completed.saturating_add((held == needed).into());
    }

    /// Returns whether this node has just become short, which its peers must hear. If the view is only renewed, the payloads that
    /// are still `on_their_way` count towards the next.
    ///
    /// Once the site `is_failing`, leaders serve it with the rest, and no more views leave us short. So any that lately did is then
    /// enough. The site would otherwise stay just at its threshold, and a leader that counted one seat less would use its relays.
    pub fn end_view(&mut self, now: Time, on_their_way: u32, is_failing: bool) -> bool {
        let begun = std::mem::replace(&mut self.begun, on_their_way).saturating_sub(on_their_way);
        let completed = std::mem::take(&mut self.completed);
        if begun == 0 || self.is_short(now) {
            return false;
        }
        // Neighbours whose respites end a little apart must not renew each other's.
        let joins = is_failing && self.score > 0 && now >= self.is_short_until + RESPITE;
        self.score = match begun.saturating_sub(completed) {
            _ if joins => LIMIT,
            ..INCOMPLETE => self.score.saturating_sub(1),
            _ => (self.score + SHORT_VIEW).min(LIMIT),
        };
        if self.score == LIMIT {
            self.is_short_until = now + RESPITE;
        }
        self.is_short(now)
    }

    pub fn is_short(&self, now: Time) -> bool {
        now < self.is_short_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a node is short after these views, in which `s` left two payloads incomplete, and `f` found its site failing.
    fn is_short_after(shortfall: &mut Shortfall, views: &str, now: Time) -> bool {
        for view in views.chars() {
            let held: &[usize] = if view == 's' { &[1, 1] } else { &[1, 2, 1] };
            held.iter().for_each(|&held| shortfall.on_shard(held, 2));
            shortfall.end_view(now, 0, view == 'f');
        }
        shortfall.is_short(now)
    }

    #[test]
    fn four_short_views_make_a_node_short_and_every_third_view_does_not_and_one_renews_it() {
        let shortfall = &mut Shortfall::default();
        assert!(!is_short_after(shortfall, &"s..".repeat(50), Time(0)));
        assert!(is_short_after(shortfall, "ssss.........", Time(0)));
        assert!(!shortfall.is_short(Time(0) + RESPITE));
        assert!(is_short_after(shortfall, "s", Time(0) + RESPITE));
    }

    #[test]
    fn a_node_that_was_lately_left_short_joins_a_failing_site_but_not_straight_after_its_own_respite() {
        let (shortfall, now) = (&mut Shortfall::default(), Time(0) + RESPITE);
        assert!(!is_short_after(shortfall, "ff", now));
        assert!(is_short_after(shortfall, "sf", now));
        assert!(!is_short_after(shortfall, "f", now + RESPITE));
    }
}
