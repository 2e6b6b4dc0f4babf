//! The background lane's tasks that copy or salvage a state.

use std::sync::atomic::Ordering;

use epochal_ledger::Tip;
use epochal_protocol::{Block, CommitProof, Hash, Position};

use super::{Store, WRONG_LANE};
use crate::StoreError;
use crate::error::Result;
use crate::file_names::Kind;
use crate::log::catalog::Stage;
use crate::log::record::Head;
use crate::salvage_task::{SalvageNeed, SalvageStep};
use crate::state::effects::LogSegment;
use crate::state::file::StateFile;
use crate::state::redo::Redo;
use crate::state::salvage::Salvage;
use crate::state::sync::journal::Journal;
use crate::state::sync::{Remainder, StateSync};
use crate::state::sync_effects;
use crate::state::watermarks::Watermarks;
use crate::task::{EffectsMark, RecoveredState, StateSyncResult, StateSyncTask, Tags, TaskResult};

/// About how far these blocks take a log that has this `end`. Only execution shows how many entries the ledger adds of its own.
fn reach_of(blocks: &[Block], end: Position) -> Position {
    blocks.iter().fold(end, |reach, block| {
        let committed = block.header().justify.vote_data.commits.map(|commit| commit.ledger_head.position);
        Position(reach.max(committed.unwrap_or_default()).0 + block.payload.requests().len().max(1) as u64)
    })
}

impl Store {
    /// Runs one task of a state sync.
    pub(super) fn run_state_sync<T: Tags>(
        &self,
        task: StateSyncTask<T>,
        state_file: &mut StateFile,
        under_way: &mut Option<StateSync>,
        mut report: impl FnMut(TaskResult<T>),
    ) -> Result<()> {
        let result = match (task, under_way.as_mut()) {
            (StateSyncTask::ReadEffects { .. } | StateSyncTask::Offer(..), _) => return Err(WRONG_LANE),
            (StateSyncTask::Serve(draft, tag), _) => StateSyncResult::Served(draft.finish(), tag),
            (StateSyncTask::Begin(start), _) => {
                let reach =
                    self.log_head().map(|(end, _, blocks)| reach_of(&blocks, end)).unwrap_or_default();
                let (sync, begun) =
                    StateSync::begin(self.dir.disk(), state_file, start, self.log_end(), reach)?;
                *under_way = Some(sync);
                self.is_catching_up.store(true, Ordering::Relaxed);
                StateSyncResult::Begun(begun)
            }
            // The sync that it ran beside has ended.
            (StateSyncTask::Salvage(_), None) => StateSyncResult::Salvage(SalvageNeed::Retry),
            (_, None) => return Err(StoreError::Misuse("sync the state without beginning to")),
            (StateSyncTask::Hash(chunk), Some(sync)) => {
                StateSyncResult::Hashed(chunk, sync.hash(state_file, chunk)?)
            }
            (StateSyncTask::Write(chunk, position), Some(sync)) => {
                sync.write(state_file, &chunk, position)?;
                sync.memory.add_pages(chunk.pages().count(), self.dir.options().cache_bytes);
                StateSyncResult::Written
            }
            (StateSyncTask::KeepEffects(effects), Some(sync)) => {
                sync.keep(effects)?;
                StateSyncResult::Recorded
            }
            (StateSyncTask::Advance { progress, budget }, Some(sync)) => {
                sync.advance(state_file, progress, budget)?;
                StateSyncResult::Recorded
            }
            (StateSyncTask::Salvage(step), Some(sync)) => {
                let head = self.log.lock().0.head().cloned();
                StateSyncResult::Salvage(match (step, head) {
                    (_, None) => SalvageNeed::Retry,
                    (SalvageStep::Begin { depth }, Some(head)) => {
                        sync.begin_salvage(&self.dir, head.tip, depth)?
                    }
                    (SalvageStep::Continue(offers), _) => sync.continue_salvage(&self.dir, offers)?,
                    (SalvageStep::Adopt, Some(head)) => match sync.take_salvaged() {
                        None => SalvageNeed::Retry,
                        Some(salvage) => {
                            *under_way = None;
                            let state = self.finish_salvage(state_file, salvage, head)?;
                            report(TaskResult::StateSynced(state.map(Box::new)));
                            return Ok(());
                        }
                    },
                })
            }
            (StateSyncTask::Finish { tip, commit_proof }, Some(_)) => {
                let sync = under_way.take().expect("a sync is under way");
                let remainder = sync.finish(state_file, tip.ledger_head.position)?;
                let state = self.finish_state_sync(state_file, remainder, tip, commit_proof)?;
                Journal::remove(self.dir.disk())?;
                self.report_history(true, &mut report);
                report(TaskResult::StateSynced(state.map(Box::new)));
                return Ok(());
            }
        };
        report(TaskResult::StateSync(result));
        Ok(())
    }

    /// Ends a state sync. The entries before `tip` become a gap. The file is marked as a valid state last, once
    /// everything that recovery would need to rebuild it has been synced.
    fn finish_state_sync(
        &self,
        state_file: &mut StateFile,
        Remainder { marks, first, effects, memory }: Remainder,
        tip: Tip,
        commit_proof: CommitProof,
    ) -> Result<Option<RecoveredState>> {
        // The server may lag by empty blocks. This log has dropped those, so its blocks follow only from its own head.
        let own = self.log.lock().0.head().cloned().filter(|own| {
            own.position() == tip.ledger_head.position && own.tip.ledger_head.time > tip.ledger_head.time
        });
        let (tip, commit_proof) =
            own.and_then(|own| Some((own.tip, own.commit_proof?))).unwrap_or((tip, commit_proof));
        sync_effects::save(self.dir.disk(), &(first..tip.ledger_head.position), &effects)?;
        drop(effects);
        let segments = self.log_segments_after(marks.oldest());
        let redo = Redo { dir: &self.dir, segments: &segments, marks, tip: &tip };
        let Some((mut ledger, marks)) = redo.run(state_file)? else { return Ok(None) };
        ledger.state().take_memory(memory);
        self.log.lock().0.rebase(tip, commit_proof.clone())?;
        state_file.resume(&self.dir, marks)?;
        Ok(Some(RecoveredState {
            ledger,
            commit_proof: Some(commit_proof),
            blocks: self.log.lock().0.blocks(),
        }))
    }

    /// Ends a state sync with the state that was salvaged, which is that of the log's `head`.
    fn finish_salvage(
        &self,
        state_file: &mut StateFile,
        salvage: Salvage,
        head: Head,
    ) -> Result<Option<RecoveredState>> {
        self.log.lock().0.write(true)?;
        Journal::remove(self.dir.disk())?;
        if !salvage.write(state_file)? {
            return Ok(None);
        }
        let marks = Watermarks::all_at(head.position());
        let redo = Redo { dir: &self.dir, segments: &[], marks, tip: &head.tip };
        let Some((ledger, marks)) = redo.run(state_file)? else { return Ok(None) };
        state_file.resume(&self.dir, marks)?;
        self.dir.catalog().anchor_head();
        Ok(Some(RecoveredState {
            ledger,
            commit_proof: head.commit_proof,
            blocks: self.log.lock().0.blocks(),
        }))
    }

    /// The segments that hold this node's own effects after a position, oldest first.
    fn log_segments_after(&self, position: Position) -> Vec<LogSegment> {
        let catalog = self.dir.catalog();
        let logs = catalog
            .segments_from(position.0)
            .filter(|segment| segment.name.kind == Kind::Log && !matches!(segment.stage, Stage::Pruned));
        logs.map(|segment| LogSegment {
            name: segment.name,
            until: Position(segment.leaves.end),
            index: segment.open_index().is_none().then(|| segment.index_name()),
        })
        .collect()
    }

    /// Where this node's own chain of effects ends.
    fn log_end(&self) -> EffectsMark {
        let head = self.log.lock().0.head().map(|head| head.tip.ledger_head);
        EffectsMark {
            position: head.map_or(Position(0), |head| head.position),
            hash: head.map_or(Hash::ZERO, |head| head.effects_hash),
        }
    }
}
