//! What operators do after a quorum is lost for good. It takes the place of `epochal disaster`.

use std::convert::Infallible;
use std::sync::Arc;

use epochal_disaster::{
    Approval, CosignerLink, Error, Export, Plan, Recovery, Report, ReportOptions, SignedReport, Survivor,
    stand_down,
};
use epochal_protocol::{Certifiable, CertifiedCheckpoint, QuorumSignature};
use epochal_replica::{Lane, Recovered, Task};
use epochal_storage::{FaultyDisk, Store};

use crate::{Crash, MachineId, Verdict, World};

impl World {
    /// A machine's data disk and keys disk, so that a script can make them fail during the steps below.
    pub fn disks(&self, id: MachineId) -> [FaultyDisk; 2] {
        [self.machines[id].data.clone(), self.machines[id].keys.clone()]
    }

    /// The disk of a machine's cosigner, likewise.
    pub fn cosigner_disk(&self, id: MachineId) -> FaultyDisk {
        self.cosigner(id).disk.clone()
    }

    /// Stops a machine if it is running, and has it stand down and report.
    pub fn stand_down(&mut self, id: MachineId) -> Result<SignedReport, Error> {
        if self.is_up(id) {
            self.crash(id, Crash::Kill);
        }
        self.note(id, "stood down");
        let (store, recovered) = self.open_store(id)?;
        let (machine, now) = (&self.machines[id], self.clock(id));
        let node_key = &self.participants.banks[machine.bank].node;
        let options = ReportOptions { recover_again: true, ..ReportOptions::default() };
        let cosigner = &mut self.cosigners[machine.cosigner];
        let pairing = cosigner.pairing.clone();
        let exchange =
            &mut |request: &_| cosigner.exchange(self.now, request).map_err(|error| error.to_string());
        let keys = (node_key, CosignerLink { pairing, exchange });
        stand_down(&store, recovered, machine.trust.latest(), keys, options, now, &mut self.rng.fork())
    }

    /// Signs any report with a machine's node key and its operator's, as a Byzantine survivor would.
    pub fn sign_report(&self, id: MachineId, report: Report) -> SignedReport {
        let bank = &self.participants.banks[self.machines[id].bank];
        let sign = |network, domain, message: &[u8]| {
            Ok::<_, Infallible>(bank.operator.sign(network, domain, message))
        };
        let Ok(signed) = report.sign(&bank.node).vouch(bank.operator.public(), sign);
        signed
    }

    /// Drafts a plan in a stopped machine's home.
    pub fn draft_plan(&self, id: MachineId, reports: &[SignedReport]) -> Result<Plan, Error> {
        let (store, recovered) = self.open_store(id)?;
        let survivor = Survivor { store: &store, recovered, node_key: self.machines[id].node_key };
        Ok(Recovery::draft(survivor, reports.to_vec(), self.clock(id))?.plan().clone())
    }

    /// Works out an export in a stopped machine's home.
    pub fn export(&self, id: MachineId, reports: &[SignedReport]) -> Result<Export, Error> {
        let (store, recovered) = self.open_store(id)?;
        Export::work_out(Survivor { store: &store, recovered, node_key: self.machines[id].node_key }, reports)
    }

    /// The approvals of these machines' operators.
    pub fn approvals(&self, plan: &Plan, ids: impl IntoIterator<Item = MachineId>) -> Vec<Approval> {
        let approve = |id: MachineId| {
            let key = &self.participants.banks[self.machines[id].bank].operator;
            let sign =
                |network, domain, message: &[u8]| Ok::<_, Infallible>(key.sign(network, domain, message));
            let Ok(approval) = Approval::sign(&plan.checkpoint, key.public(), sign);
            approval
        };
        ids.into_iter().map(approve).collect()
    }

    /// Has a stopped machine check a plan and adopt it. It is a violation if the plan contradicts anything that any
    /// machine has ever committed. The inner result is the command's own.
    pub fn adopt_plan(
        &mut self,
        id: MachineId,
        plan: &Plan,
        approvals: &[Approval],
    ) -> Verdict<Result<(), Error>> {
        let checked = self.open_store(id).and_then(|(store, recovered)| {
            let survivor = Survivor { store: &store, recovered, node_key: self.machines[id].node_key };
            if survivor.has_adopted(plan)? {
                return Ok(None);
            }
            let approved = Recovery::check(survivor, plan.clone(), self.clock(id))?.approve(approvals)?;
            Ok(Some((store, approved)))
        });
        let Ok(Some((store, approved))) = checked else { return Ok(checked.map(drop)) };
        self.give_digest(id, plan);
        self.history.recoveries.push(plan.checkpoint.clone());
        let tasks: Vec<Task> = approved.into_tasks();
        // The history wants to see a close before its checkpoint.
        let (checkpoints, entries): (Vec<_>, Vec<_>) =
            tasks.iter().partition(|task| matches!(task, Task::Keep(_)));
        for task in entries.into_iter().chain(checkpoints) {
            self.history.observe(task).map_err(|wrong| wrong.at(id))?;
        }
        Ok(store.run(Lane::Log, tasks, drop).map_err(Error::from))
    }

    /// Makes the plan's checkpoint a machine's trust anchor, from its next start.
    pub fn give_digest(&mut self, id: MachineId, plan: &Plan) {
        self.note(id, "was given a recovery checkpoint");
        self.machines[id].trust =
            epochal_replica::Trust::new(plan.checkpoint.certified_by(QuorumSignature::NONE))
                .expect("it seats a committee");
    }

    /// Gives a stopped machine the digest of the latest checkpoint, as `epochal trust renew` does, however old that is.
    pub fn renew_trust(&mut self, id: MachineId) {
        let latest = CertifiedCheckpoint::clone(self.history.latest_checkpoint());
        let renewed = epochal_replica::Trust::renewed(latest, self.clock(id)).expect("it seats a committee");
        self.machines[id].trust = renewed.continuing(self.machines[id].trust.clone());
    }

    fn open_store(&self, id: MachineId) -> Result<(Store, Recovered), Error> {
        assert!(!self.is_up(id), "m{id} must be stopped");
        let [data, keys] = self.disks(id);
        Ok(Store::open(Arc::new(data), Arc::new(keys), self.plan.store.clone())?)
    }
}
