//! The allocator. With glibc's, a node stays larger after each stall that is worse than the last (journal 043).
//! Its settings are in `.cargo/config.toml`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::{env, fs};

use crate::own_program;

/// The allocator reads this as the program starts, and at no other time.
const SETTINGS: &str = "_RJEM_MALLOC_CONF";
/// A gateway allocates on all its threads at once, and much of that is over a kibibyte. With these it takes an eighth less processor
/// time, and up to a sixth more memory (journal 3100).
const FOR_SPEED: &str = "narenas:8,tcache_max:32768,slab_sizes:1-14336:8";

/// Begins this process again with the settings for speed, unless it has been given some. If it cannot, it goes on as it is.
pub fn favour_speed() {
    // If a loader was given this program as an argument, the loader is what runs again. Only the kernel has the words for that.
    let (None, Ok(line)) = (env::var_os(SETTINGS), fs::read("/proc/self/cmdline")) else { return };
    let mut words = line.strip_suffix(&[0]).unwrap_or(&line).split(|&byte| byte == 0).map(OsStr::from_bytes);
    let name = words.next().unwrap_or_default();
    _ = Command::new(own_program::path()).arg0(name).args(words).env(SETTINGS, FOR_SPEED).exec();
    // The attempt has made this signal deadly again, so a caller that hung up could end the process.
    signal_hook::flag::register(signal_hook::consts::SIGPIPE, Arc::default()).expect("it can be caught");
}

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
