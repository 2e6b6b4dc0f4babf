//! Child processes that cannot outlive the lab, and what the operating system says they use.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{self, Pid, Resource, Rlimit, Signal};

/// This name still works after a new build has replaced the file.
pub const OWN_BINARY: &str = "/proc/self/exe";

/// Starts `command` by way of [`become_tied`], with its output appended to `log`.
/// Call it on the main thread: the child dies with the thread that started it.
pub fn spawn_tied(command: &[OsString], environment: Vec<(&str, OsString)>, log: &Path) -> Result<Child> {
    let log =
        File::options().create(true).append(true).open(log).with_context(|| log.display().to_string())?;
    let mut child = Command::new(OWN_BINARY);
    child
        .args(["tied", &std::process::id().to_string(), "--"])
        .args(command)
        .env("NO_COLOR", "1")
        .envs(environment);
    // In a group of its own, Ctrl-C reaches only the lab, which then cleans up in order.
    Ok(child.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0).spawn()?)
}

/// Asks the kernel to kill this process when its parent dies, and then becomes `command`.
pub fn become_tied(parent: i32, command: &[OsString]) -> Result<std::convert::Infallible> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(process::getppid() == Pid::from_raw(parent), "the lab has already gone");
    // Clients would have machines of their own. Here they must not queue behind a thousand validators' threads.
    process::nice(10)?;
    let (program, arguments) = command.split_first().context("there is no command")?;
    Err(Command::new(program).args(arguments).exec()).with_context(|| program.display().to_string())
}

pub fn signal(child: &Child, signal: Signal) -> Result<()> {
    Ok(process::kill_process(Pid::from_child(child), signal)?)
}

/// Takes as many open files as this user may have, for the lab and its children, and says how many.
pub fn raise_file_limit() -> Result<u64> {
    let Rlimit { maximum, .. } = process::getrlimit(Resource::Nofile);
    process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn memory_mib() -> Option<usize> {
    let info = std::fs::read_to_string("/proc/meminfo").ok()?;
    let kib: usize = info.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse().ok()?;
    Some(kib >> 10)
}

/// User and system time of all the process's threads.
pub fn cpu_time(pid: u32) -> Option<Duration> {
    let (_, user, kernel) = name_and_times(&std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?)?;
    Some(user + kernel)
}

/// Reads the `stat` of a process or a thread: its name, and its time in its own code and in the kernel.
pub fn name_and_times(stat: &str) -> Option<(String, Duration, Duration)> {
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
    let time = |nth| {
        let ticks: u64 = fields.split_whitespace().nth(nth)?.parse().ok()?;
        Some(Duration::from_micros(ticks * 1_000_000 / rustix::param::clock_ticks_per_second()))
    };
    Some((name.into(), time(11)?, time(12)?))
}

pub fn threads(pid: u32) -> impl Iterator<Item = u32> {
    let entries = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

pub fn anonymous_kib(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?.split_whitespace().next()?.parse().ok()
}

pub fn processor() -> String {
    let info = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let model = info.lines().find_map(|line| line.strip_prefix("model name")?.split_once(": "));
    let ifma = if info.contains("avx512ifma") { "with" } else { "without" };
    format!("{}, {ifma} AVX-512 IFMA", model.map_or("unknown", |(_, model)| model))
}
