//! `epochal bank run`: repeats each step while it waits or its files change, and runs each part once it is ready.
//!
//! Each step has a thread, so one that waits for the network holds up no other. A part is a child process, which ends with this one.
//! It is never restarted for a change of settings, since only its operator can tell when the network can spare a validator.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use epochal_protocol::ClientId;
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGURG};

use super::file::{Bank, CREDENTIAL, ENCRYPTION_KEY, Part};
use super::report::Report;
use super::{cosigner, enrolment, gateway, node, papers};
use crate::output::Output;

const TICK: Duration = Duration::from_millis(100);
/// How often a step looks at its files. It runs once a change has stood for one more look.
const LOOK_GAP: Duration = Duration::from_millis(250);
/// How long a step rests while it waits or fails, and once it has nothing to do.
const WAITING_GAP: Duration = Duration::from_secs(2);
const SETTLED_GAP: Duration = Duration::from_secs(60);
const RESTART_GAP: Duration = Duration::from_secs(2);

struct Process {
    part: Part,
    is_ready: Arc<AtomicBool>,
    child: Option<Child>,
    not_before: Instant,
}

pub fn run(bank: &Bank, parts: &[Part], output: Output) -> Result<()> {
    crate::hangups::accept()?;
    let [is_stopping, is_prompted] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    for (signal, flag) in
        [(SIGTERM, &is_stopping), (SIGINT, &is_stopping), (SIGHUP, &is_prompted), (SIGURG, &is_prompted)]
    {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    let mut processes = Vec::new();
    for &part in parts {
        let is_ready = match part {
            Part::Cosigner => repeat(bank, part, output, |bank, report| cosigner::apply(bank?, report)),
            Part::Node => repeat(bank, part, output, move |bank, report| node::apply(bank?, output, report)),
            Part::Gateway => {
                repeat(bank, part, output, |bank, report| enrolment::apply(bank?, None, report));
                let home = bank.home(part);
                repeat(bank, part, output, move |bank, report| {
                    gateway::apply(bank.inspect_err(|_| _ = gateway::mark_outdated(&home))?, report)
                })
            }
        };
        processes.push(Process { part, is_ready, child: None, not_before: Instant::now() });
    }
    let outcome = (|| {
        while !is_stopping.load(SeqCst) {
            let is_prompted = is_prompted.swap(false, SeqCst);
            for process in &mut processes {
                process.tend(bank, is_prompted, parts.len() == 1, output)?;
            }
            sleep(TICK);
        }
        Ok(())
    })();
    // The node goes before its cosigner, which it needs in order to step down.
    for mut child in processes.into_iter().rev().filter_map(|process| process.child) {
        drop(child.stdin.take());
        _ = child.wait();
    }
    if is_stopping.load(SeqCst) { Ok(()) } else { outcome }
}

impl Process {
    /// A part that stops is started again, so that it does not take the others down. One that `is_alone` ends this process, so that
    /// its supervisor sees that.
    fn tend(&mut self, bank: &Bank, is_prompted: bool, is_alone: bool, output: Output) -> Result<()> {
        let name = self.part.name();
        match &mut self.child {
            None if self.is_ready.load(SeqCst) && Instant::now() >= self.not_before => {
                self.child =
                    Some(self.start(bank, output).with_context(|| format!("cannot start the {name}"))?);
            }
            None => {}
            Some(child) => match child.try_wait()? {
                Some(status) if is_alone => bail!("the {name} has stopped, with {status}"),
                Some(status) => {
                    output.remark(format_args!(
                        "The {name} has stopped, with {status}. It will be started again."
                    ));
                    (self.child, self.not_before) = (None, Instant::now() + RESTART_GAP);
                }
                None if is_prompted => _ = kill_process(Pid::from_child(child), Signal::URG),
                None => {}
            },
        }
        Ok(())
    }

    fn start(&self, bank: &Bank, output: Output) -> std::io::Result<Child> {
        let (mut command, home) = (Command::new(crate::own_program::path()), bank.home(self.part));
        command
            .args([self.part.name(), "--stop-with-stdin"])
            .args(output.json.then_some("--json"))
            .stdin(Stdio::piped());
        match self.part {
            Part::Gateway => command
                .arg("--config")
                .arg(home.join(gateway::CONFIG))
                .arg("--profile")
                .arg(gateway::profile_of(bank)),
            Part::Cosigner | Part::Node => command.arg("--home").arg(home),
        };
        crate::hangups::held_back(|| command.spawn())
    }
}

/// Repeats a step for as long as the process runs, with the bank's file or with why that cannot be used. The flag is set once the step
/// has found its part ready.
fn repeat(
    first: &Bank,
    part: Part,
    output: Output,
    step: impl Fn(Result<&Bank>, &mut Report) -> Result<()> + Send + 'static,
) -> Arc<AtomicBool> {
    let (file, home, is_ready) = (first.file.clone(), first.home(part), Arc::new(AtomicBool::new(false)));
    let (flag, mut watch) = (is_ready.clone(), epochal_serving::reload::Watch::new(inputs(first, part)));
    std::thread::spawn(move || {
        let (mut told, mut due, mut latest) = (Vec::new(), Instant::now(), None);
        loop {
            if let Some(bank) = &latest {
                watch.files = inputs(bank, part);
            }
            if watch.is_due(Instant::now() >= due) {
                let mut report = Report::default();
                let bank = Bank::read(&file).and_then(|bank| {
                    ensure!(bank.home(part) == home, "its `home` has changed, which takes a restart");
                    bank.check_machine(&[part])?;
                    Ok(&*latest.insert(bank))
                });
                let outcome = step(bank, &mut report);
                let (is_settled, mut lines) = (outcome.is_ok() && report.waiting.is_empty(), report.lines());
                flag.fetch_or(report.is_ready, SeqCst);
                lines.extend(outcome.err().map(|error| format!("Cannot go on: {error:#}")));
                for line in lines.iter().filter(|line| !told.contains(*line)) {
                    output.remark(format_args!("{}: {line}", part.name()));
                }
                (told, due) = (lines, Instant::now() + if is_settled { SETTLED_GAP } else { WAITING_GAP });
            }
            sleep(LOOK_GAP);
        }
    });
    is_ready
}

/// The files whose changes give a part's steps something to do.
fn inputs(bank: &Bank, part: Part) -> Vec<PathBuf> {
    // A genesis can be large, and a step that needs one is waiting anyway.
    let papers = [papers::NODE, papers::GATEWAY].map(|name| bank.papers().join(name));
    let mut files = Vec::from_iter([bank.file.clone()].into_iter().chain(papers));
    if part == Part::Gateway {
        files.extend([gateway::ENROLMENT, papers::GATEWAY].map(|name| bank.home(part).join(name)));
        files.extend([
            gateway::profile_of(bank),
            bank.keys().join(CREDENTIAL),
            bank.keys().join(ENCRYPTION_KEY),
        ]);
        files.extend(bank.gateway_settings(ClientId(0)).into_iter().flat_map(|settings| settings.tokens));
        files.extend(papers::all(bank, "signed").unwrap_or_default());
    }
    files
}
