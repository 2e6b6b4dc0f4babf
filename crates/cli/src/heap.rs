//! The allocator. With glibc's, a node stays larger after each stall that is worse than the last (journal 043).
//! Its settings are in `.cargo/config.toml`.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::{Duration, Instant};

    fn resident_mib() -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let kib = status.split("RssAnon:").nth(1).unwrap().split_whitespace().next().unwrap();
        kib.parse::<usize>().unwrap() >> 10
    }

    #[test]
    fn what_a_burst_took_is_given_back_unasked_though_a_little_of_it_lives_on() {
        let burst: Vec<_> = (0..256 << 10).map(|_| vec![1u8; 896]).collect();
        let peak = resident_mib();
        let survivors: Vec<_> = burst.into_iter().step_by(32).collect();
        let deadline = Instant::now() + Duration::from_secs(30);
        while resident_mib() + 128 > peak {
            assert!(Instant::now() < deadline, "{} MiB of {peak} are still held", resident_mib());
            std::thread::sleep(Duration::from_millis(50));
        }
        std::hint::black_box(survivors);
    }
}
