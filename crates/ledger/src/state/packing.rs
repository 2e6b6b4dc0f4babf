//! How a chunk's pages are compressed on their way to a syncing node.
//!
//! Records have one layout, so the same byte of neighbouring records is often the same: a currency, a flag, or the high byte
//! of an amount. Each page is therefore transposed, which gathers those bytes into runs, before LZ4 sees it. This is Blosc's
//! shuffle filter. Journal 3240 has the measurements.

use super::{PAGE_BYTES, Page, RECORDS_PER_PAGE};

const RECORDS: usize = RECORDS_PER_PAGE as usize;
const RECORD_BYTES: usize = PAGE_BYTES / RECORDS;

/// The pages in fewer bytes than they have, or `None` if they cannot be made smaller.
pub(super) fn pack(pages: &[Page]) -> Option<Vec<u8>> {
    let transposed = Vec::from_iter(pages.iter().map(transpose::<RECORDS, RECORD_BYTES>));
    let packed = lz4_flex::compress(transposed.as_flattened());
    (packed.len() < pages.len() * PAGE_BYTES).then_some(packed)
}

/// Undoes [`pack`]. Gives `None` unless the bytes make exactly `count` pages, and never takes more memory than those.
pub(super) fn unpack(packed: &[u8], count: usize) -> Option<Vec<Page>> {
    let mut pages = bytemuck::zeroed_vec::<Page>(count);
    let length = lz4_flex::decompress_into(packed, pages.as_flattened_mut()).ok()?;
    pages.iter_mut().for_each(|page| *page = transpose::<RECORD_BYTES, RECORDS>(page));
    (length == count * PAGE_BYTES).then_some(pages)
}

/// Takes a page as a matrix of bytes, and makes its columns the rows.
fn transpose<const ROWS: usize, const COLUMNS: usize>(page: &Page) -> Page {
    let (rows, mut transposed) = (page.as_chunks::<COLUMNS>().0, [0; PAGE_BYTES]);
    for (column, into) in transposed.as_chunks_mut::<ROWS>().0.iter_mut().enumerate() {
        into.iter_mut().zip(rows).for_each(|(byte, row)| *byte = row[column]);
    }
    transposed
}

#[cfg(test)]
mod tests {
    use epochal_protocol::{Account, ClientId, Currency, SeededRng};
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Accounts whose balances, owners and counts of postings are all random.
    fn accounts(count: usize) -> Vec<Page> {
        let (mut rng, mut pages) = (SeededRng::seed_from_u64(1), vec![[0; PAGE_BYTES]; count]);
        for record in pages.as_flattened_mut().as_chunks_mut().0 {
            let (balance, owner) = (rng.random_range(0..1 << 32), ClientId(rng.random_range(0..50_000)));
            let account = Account::new(balance, owner, Currency::new(*b"EUR\0").unwrap());
            *record = Account { postings: rng.random_range(0..50_000), ..account }.to_record();
        }
        pages
    }

    #[test]
    fn random_accounts_take_under_a_third_of_their_bytes_and_come_back_whole() {
        let pages = accounts(16);
        let packed = pack(&pages).unwrap();
        assert!(3 * packed.len() < pages.len() * PAGE_BYTES, "{}", packed.len());
        assert!(unpack(&packed, pages.len()) == Some(pages));
    }

    #[test]
    fn noise_and_nothing_are_not_packed() {
        let mut noise = [0; PAGE_BYTES];
        SeededRng::seed_from_u64(1).fill(&mut noise[..]);
        assert_eq!([pack(&[noise]), pack(&[])], [None, None]);
    }

    #[test]
    fn bytes_that_make_more_pages_or_fewer_or_are_cut_short_are_refused() {
        let packed = pack(&accounts(2)).unwrap();
        assert!([0, 1, 3].iter().all(|&count| unpack(&packed, count).is_none()));
        assert!((0..packed.len()).all(|length| unpack(&packed[..length], 2).is_none()));
    }
}
