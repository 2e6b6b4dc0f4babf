//! How the node's disks are doing: their free space, the latency of `fsync`, and what waits for the archive.

use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochal_storage::{Disk, FsDisk, Store};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::Home;

type ByFolder<Metric, Make = fn() -> Metric> = Family<[(&'static str, &'static str); 1], Metric, Make>;

/// Watches the home's two folders, which may be on different disks.
pub struct DiskMetrics {
    folders: [(&'static str, PathBuf); 2],
    syncs: ByFolder<Histogram>,
    store: Weak<Store>,
}

impl DiskMetrics {
    /// Knows nothing of the archive until it is shown [the store](Self::watch).
    pub fn new(home: &Home) -> Self {
        Self {
            folders: [("data", home.data()), ("keys", home.keys())],
            syncs: Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.000_25, 2.0, 15))),
            store: Weak::new(),
        }
    }

    /// The same disk, with each `fsync` timed under the folder's name.
    pub fn timed(&self, folder: &'static str, disk: FsDisk) -> Arc<dyn Disk> {
        let syncs = self.syncs.get_or_create(&[("folder", folder)]).clone();
        Arc::new(disk.reporting_syncs(Arc::new(move |took: Duration| syncs.observe(took.as_secs_f64()))))
    }

    /// The store is asked at each scrape, since the archive's own thread may be the one that hangs.
    pub fn watch(&mut self, store: &Arc<Store>) {
        self.store = Arc::downgrade(store);
    }

    /// Adds the present figures to a scrape's registry.
    pub fn register(&self, registry: &mut Registry) {
        let [size, free] = [(); 2].map(|()| ByFolder::<Gauge>::default());
        for (folder, path) in &self.folders {
            let Ok(space) = rustix::fs::statvfs(path) else { continue };
            size.get_or_create(&[("folder", folder)])
                .set(space.f_blocks.saturating_mul(space.f_frsize) as i64);
            free.get_or_create(&[("folder", folder)])
                .set(space.f_bavail.saturating_mul(space.f_frsize) as i64);
        }
        registry.register("disk_size_bytes", "The size of the file system that holds the folder", size);
        registry.register("disk_free_bytes", "How much of it the node may still fill", free);
        registry.register("disk_sync_seconds", "One fsync of a file in the folder", self.syncs.clone());
        let lag = self.store.upgrade().map_or(0, |store| store.archive_lag());
        let help = "Entries in closed segments that are waiting for this node's archive, if it has one";
        registry.register("archive_lag_entries", help, ConstGauge::new(lag as i64));
    }
}
