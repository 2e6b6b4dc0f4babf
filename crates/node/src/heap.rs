//! Has glibc's allocator give back what the node has freed. Left alone it keeps each thread's high-water mark,
//! so the process grows with every stall or burst that is worse than the last (journal 034).

#![allow(unsafe_code, reason = "only the C library can be asked")]

/// Fixes two thresholds that glibc otherwise raises, for good, to fit the largest buffer ever freed.
pub fn bound_slack() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer and changes only policy, under the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, crate::limits::HEAP_BUFFER_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, crate::limits::HEAP_SLACK_BYTES);
    }
}

/// Gives back the free pages that lie between those in use. It locks one thread's heap at a time.
pub fn trim() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, touches only free memory, and may be called from any thread.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    fn resident_mib() -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let kib = status.split("RssAnon:").nth(1).unwrap().split_whitespace().next().unwrap();
        kib.parse::<usize>().unwrap() >> 10
    }

    #[test]
    fn what_a_burst_took_is_given_back_though_a_little_of_it_lives_on() {
        let burst: Vec<_> = (0..256 << 10).map(|_| vec![1u8; 1024]).collect();
        let peak = resident_mib();
        let survivors: Vec<_> = burst.into_iter().step_by(1000).collect();
        super::trim();
        assert!(resident_mib() + 128 < peak, "{} MiB of {peak} are still held", resident_mib());
        std::hint::black_box(survivors);
    }
}
