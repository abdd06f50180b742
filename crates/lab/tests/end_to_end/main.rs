//! The real programs, as separate processes, judged by clients that we didn't write.
//!
//! `make test` installs those clients. To run a part: `cargo build --workspace && cargo test --test end_to_end NAME`.

mod harness;

mod attachments;
mod bad_input;
mod block_status;
mod boot_traces;
mod cached_names;
mod cells;
mod clients;
mod copies;
mod deleting;
mod departures;
mod disk_names;
mod fence_agent;
mod file_back_end;
mod files_in_use;
mod fleet;
mod floods;
mod folders;
mod formats;
mod guide;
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
mod old_names;
mod outages;
mod package;
mod power_cuts;
mod records;
mod recovery;
mod releasing;
mod reopening;
mod repeating;
mod security;
mod starting;
mod status;
mod stored;
mod unfenced;
mod upgrading;
mod virtual_machines;
mod write_buffers;
mod writer_process;
