//! A trial: `ALLOC` picks the allocator (g, j or m), and `LIVE` names a file for the live bytes.
#![allow(unsafe_code)]
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicIsize, AtomicU8, Ordering::Relaxed};

struct Trial;
#[global_allocator]
static TRIAL: Trial = Trial;
static KIND: AtomicU8 = AtomicU8::new(0);
static LIVE: [AtomicIsize; 32] = [const { AtomicIsize::new(0) }; 32];

unsafe extern "C" {
    fn getenv(name: *const std::ffi::c_char) -> *const u8;
}

#[inline]
fn kind() -> u8 {
    if KIND.load(Relaxed) == 0 {
        let (kind, live) = unsafe { (getenv(c"ALLOC".as_ptr()), getenv(c"LIVE".as_ptr())) };
        let kind = if kind.is_null() { b'g' } else { unsafe { *kind } };
        KIND.store(kind | if live.is_null() { 0 } else { 128 }, Relaxed);
    }
    KIND.load(Relaxed)
}

#[inline]
fn count(size: usize, sign: isize) {
    if kind() >= 128 {
        LIVE[(size.ilog2() as usize).min(31)].fetch_add(sign * size as isize, Relaxed);
    }
}

macro_rules! pick {
    ($($call:tt)*) => {
        match kind() & 127 {
            b'j' => unsafe { tikv_jemallocator::Jemalloc.$($call)* },
            b'm' => unsafe { mimalloc::MiMalloc.$($call)* },
            _ => unsafe { System.$($call)* },
        }
    };
}

unsafe impl GlobalAlloc for Trial {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 1);
        pick!(alloc(layout))
    }
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 1);
        pick!(alloc_zeroed(layout))
    }
    unsafe fn dealloc(&self, at: *mut u8, layout: Layout) {
        count(layout.size(), -1);
        pick!(dealloc(at, layout))
    }
    unsafe fn realloc(&self, at: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(layout.size(), -1);
        count(size, 1);
        pick!(realloc(at, layout, size))
    }
}

/// Each second: the time, resident KiB, and the live KiB in each power of two of size.
pub fn watch() {
    use std::io::Write;
    let Ok(path) = std::env::var("LIVE") else { return };
    let mut file = std::fs::File::options().create(true).append(true).open(path).unwrap();
    std::thread::spawn(move || {
        loop {
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            let resident = status.split("RssAnon:").nth(1).unwrap().split_whitespace().next().unwrap();
            let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
            let live: Vec<_> = LIVE.iter().map(|live| (live.load(Relaxed) >> 10).to_string()).collect();
            _ = file.write_all(format!("{now} {resident} {}\n", live.join(" ")).as_bytes());
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
    });
}
