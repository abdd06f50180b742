//! The real programs, as separate processes, judged by clients that we didn't write.
//!
//! `make test` installs those clients. To run a part: `cargo build --workspace && cargo test --test end_to_end NAME`.

mod harness;

mod attachments;
mod bad_input;
mod boot_traces;
mod cached_names;
mod cells;
mod clients;
mod copies;
mod deleting;
mod departures;
// mod direct_writes;
mod disk_names;
mod fence_agent;
mod file_back_end;
mod fleet;
mod floods;
mod folders;
mod files_in_use;
mod formats;
// mod guide;
mod health;
mod identity;
mod in_and_out;
mod indexes;
mod interface;
mod labels;
mod layouts;
mod libvirt_hook;
mod long_reads;
mod membership_costs;
mod monitoring;
mod mount_races;
mod mounts;
mod nbd_features;
mod nfs;
mod outages;
mod package;
mod power_cuts;
mod old_names;
mod records;
mod recovery;
// mod redo_logs;
mod reopening;
mod releasing;
mod repeating;
mod security;
mod starting;
mod status;
// mod stored_disks;
mod unfenced;
// mod upgrading;
mod virtual_machines;
mod write_buffers;
mod writer_process;
