//! The grammar of the command line. Its doc comments are the help text and the manual.
//!
//! Every switch here is off by default. A plain comment says what it gains, why it is off and when to use it. No gain was
//! measured, unless the comment gives a figure. `--json` and `--watch` only choose the form of the output.

use super::snapshots::SnapshotCommand;
use super::stored::{FolderArguments, ReadingCommand, ToleranceArguments};
use blockpool_block::Token;
use clap::{Args, Parser, Subcommand, ValueEnum};
use std::ffi::OsString;
use std::path::PathBuf;

/// A pooled, deduplicated cache between virtual machines and their storage array
///
/// Every hypervisor runs `blockpool host`, and offers every image and disk as a read-only NBD export of that name.
/// `blockpool disk attach` gives the URI to write to. Reads come
/// from the memory of all hosts, and writes are acknowledged once they are in the memory of this host and N others.
/// After `blockpool drain` the array holds all that was written, and `blockpool disk release` leaves a plain volume.
#[derive(Parser)]
#[command(name = "blockpool", version)]
pub struct Cli {
    /// The configuration file
    #[arg(long, global = true, value_name = "FILE", env = "BLOCKPOOL_CONFIG", hide_env_values = true)]
    #[arg(default_value = blockpool_config::DEFAULT_PATH)]
    pub config: PathBuf,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    #[command(flatten)]
    Setup(crate::setup::Command),
    /// Run the daemon, one per hypervisor
    ///
    /// While idle it loads the images' boots, and then their other content unless host.prewarm is false.
    /// In a VM it has each read of a disk confirmed by that disk's peers, unless host.clock_may_stop is false.
    /// On SIGTERM it hands all that it holds to other hosts or to the array, and then ends.
    Host,
    /// Make the writes of the daemon that starts this
    #[command(hide = true)]
    Writer,
    /// Keep a migration's log alive for the daemon that starts this
    #[command(hide = true)]
    Standby,
    /// Keep volumes locked while the daemon that starts this is away
    #[command(hide = true)]
    LockHolder { nbd_socket: PathBuf },
    /// Show hosts, hit rates, dirty data, and whatever needs attention
    ///
    /// Exits with 0 if all is well, 1 for a warning, 2 if some disk can't be used or soon won't be, and 3 if it can't tell.
    Status {
        /// Keep it live, with hit rates since the last refresh
        #[arg(long)]
        watch: bool,
        /// Print JSON; with --watch, one line for each refresh
        #[arg(long)]
        json: bool,
    },
    /// Set the array up
    #[command(subcommand)]
    Array(ArrayCommand),
    /// Rebuild an empty etcd from the array
    ///
    /// It refuses if an old daemon's etcd still answers. Otherwise those daemons put their writes on the array and end,
    /// and every image and disk that the array describes gets its name back. If it is interrupted, run it again.
    Recover {
        /// Take the hosts that don't answer for gone. Their certificates stay valid until `blockpool forget`
        // Frees their names for new machines, and lets a reopen go on without them. Off, since a silent host may hold
        // the only copy of a write. Use it when those hosts are known to be lost (journal/recovering-names-only.md).
        #[arg(long)]
        abandon_hosts: bool,
        /// Also reopen the disks that have lost all their hosts, once a daemon has joined
        // Saves a command. Off, since the operator has then not seen what each disk lacks. Use it when those disks' VMs
        // will be started afresh anyway (journal/plain-name-outlives-reopen.md).
        #[arg(long)]
        accept_data_loss: bool,
        /// Vouch that the array's folder is no old copy, so that no LUN is held back. It can also be given afterwards
        // Brings back the LUNs that were in use at a power cut. Off, since an old folder would overwrite a LUN's newer
        // data. Use it unless the folder came from a backup (journal/recovering-names-only.md).
        #[arg(long)]
        folder_is_current: bool,
        /// Take an array that is older than the one which this host has last used
        // Gains a site from a snapshot or a backup. Off, since every disk loses its later writes. Use it when the array
        // has been put back on purpose (journal/bugs/recover-accepts-former-array.md).
        #[arg(long)]
        allow_older: bool,
    },
    /// Finish an upgrade, after which no host can go back
    ///
    /// Run it once every host runs this version. From 0.3.0 or earlier, run it while every daemon is stopped, and from
    /// 0.2.0 drain first. etcd and the array must run. If it is interrupted, run it again. See docs/upgrading.md.
    #[command(args_conflicts_with_subcommands = true)]
    Upgrade {
        #[command(subcommand)]
        command: Option<UpgradeCommand>,
        /// Only for version 0.1.0: the names and records that it had in etcd after its last drain
        file: Option<PathBuf>,
        /// The old cluster's etcd is lost: convert only the array, and then run `blockpool recover`
        // Gains the upgrade of an array alone. Off, since only etcd shows a disk whose last writes were still in memory.
        // Use it when that etcd is gone for good (journal/upgrading-to-folders.md).
        #[arg(long, conflicts_with = "file")]
        without_etcd: bool,
        /// Vouch that each volume and its redo log are of one instant, so that what only the volume has is erased
        // Gains the upgrade of disks that were reopened after a power cut. Off, since a volume that was copied later than
        // its redo log looks the same. Use it on the array itself or a snapshot (journal/bugs/upgrade-erases-newer-volume.md).
        #[arg(long, requires = "without_etcd")]
        trust_files: bool,
    },
    /// Judge the configuration
    #[command(subcommand)]
    Config(ConfigCommand),
    #[command(flatten)]
    Cluster(ClusterCommand),
    /// Give disks to libvirt's VMs
    ///
    /// The package's hook attaches, hands over and detaches them as the VMs start, migrate and stop.
    #[command(subcommand)]
    Libvirt(blockpool_connectors::libvirt::Command),
    /// Make and revoke the cluster's certificates
    /// What Proxmox VE's storage plug-in calls
    #[command(subcommand, hide = true)]
    Proxmox(blockpool_connectors::proxmox::Command),
    /// Make, list and revoke certificates
    #[command(subcommand)]
    Ca(super::certificates::CaCommand),
    /// Write the manual pages into a folder
    #[command(hide = true)]
    Manual { dir: PathBuf },
    /// Print a shell's completion script
    Completions {
        /// Which shell
        shell: clap_complete::Shell,
    },
}

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Manage images: volumes that never change again
    #[command(subcommand)]
    Image(ImageCommand),
    /// Manage disks: writable volumes
    #[command(subcommand)]
    Disk(DiskCommands),
    /// Manage sets of desktops: many clones of one image
    ///
    /// Each command first says what happens to how many. If one is interrupted, run it again. See docs/desktops.md.
    #[command(subcommand)]
    Desktops(super::desktops::DesktopsCommand),
    /// Show what takes room on the array, by image, set and disk, and whether the hosts' memory holds all boots
    ///
    /// LIVE is what a disk has written and still reads, and COMPRESSED is the room that this takes. SNAPSHOTS is what only
    /// those keep. GARBAGE is the rest, with maps and headers. Writes count once they are logged.
    Df(super::df::DfArguments),
    /// Show how the boots went: their storage wait, the slowest and why, the array's peak, and what the cache saved
    ///
    /// A boot is the first five minutes of an attachment. Its wait is the time in which its host had any request of it to
    /// answer, with the attach. Each host keeps its own figures, so those of a host that is down are lacking until it is
    /// back. See docs/desktops.md.
    Report(super::report::ReportArguments),
    /// Show the busiest hosts and disks, live
    ///
    /// Rates and mean latencies are those of the last two seconds. HITS is the share of reads that the array was spared.
    Top(super::top::TopArguments),
    /// Flush on the array all that has been acknowledged so far
    ///
    /// Clients go on working meanwhile. A disk with no client is left clean, so that it outlives every host. It fails
    /// if one of the disks is waiting, after draining the others.
    Drain {
        /// Which disks; all of them if none is named
        #[arg(value_name = "DISK")]
        disks: Vec<String>,
    },
    /// Move all that a host holds elsewhere, and end its daemon
    ///
    /// Once this returns, the host can be powered off. Starting the daemon brings it back.
    Evacuate {
        /// The host's name
        host: String,
        /// Go ahead although it has clients, and close their connections
        // Gains an evacuation that doesn't wait for VMs to move. Off, since it takes their disks away. Use it when the
        // host must go and its VMs can't be moved (journal/departures.md).
        #[arg(long)]
        disconnect: bool,
    },
    /// Stop missing a host that is gone for good, and revoke its certificate
    Forget {
        /// The host's name
        host: String,
        /// It will come back as it is, so revoke nothing
        // Saves joining or enrolling the host again. Off, since whoever gets a retired machine could delete disks with its
        // key. Use it for a host that is only switched off, or gets a new address (journal/revocation.md).
        #[arg(long)]
        keep_certificate: bool,
    },
    /// Vouch that a dead host can't write to the array any more
    ///
    /// Where the array can't be fenced, a dead host's plain disks are served, but can't be drained without this or a
    /// fence agent's report. If the host has started again since, this speaks only of its earlier runs.
    Fence {
        /// The host's name
        host: String,
        /// It is off, or has been. If that is not so, its old writes may land on top of newer ones
        // Lets a dead host's disks be drained. Off, since blockpool can't check it. Use it only after seeing the
        // machine off (journal/proofs-and-reports.md).
        #[arg(long)]
        powered_off: bool,
    },
}

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Show which host runs which version, and what to do next
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Subcommand)]
pub enum ConfigCommand {
    /// Say whether this version accepts the file, and what it names on this machine
    ///
    /// It needs no daemon, etcd or array, and changes nothing. Run it before a restart.
    Check,
}

#[derive(Subcommand)]
pub enum ArrayCommand {
    /// Mark the array as this cluster's; run it once, where the array is mounted
    ///
    /// Hosts and commands use the array only where they find this marker, so they never take a bare mount point for it.
    /// Volumes that are there already stay as they are.
    Init {
        /// Do so although this cluster has had another array or another copy of it, or the array is another cluster's
        /// and has no images or disks. Stop every daemon first
        // Lets a cluster change its array. Off, since a bare mount point or an old copy would pass too. Use it for a
        // planned move of the array (journal/redo-log-operations.md).
        #[arg(long)]
        take_over: bool,
    },
}

#[derive(Subcommand)]
pub enum ImageCommand {
    /// Copy a disk's file to the array as an image
    ///
    /// It may be raw, qcow2, VMDK, VHDX, VHD or VDI, and compressed with gzip, xz, zstd or bzip2. Its suffixes or --format
    /// say which, and otherwise it must be raw. All but a raw file are unpacked in TMPDIR, or else in /var/tmp. A file that
    /// depends on another, as an overlay does, is refused.
    Import {
        /// The new image's name, and its volume's
        name: String,
        /// A file, a block device or a pipe, or - for standard input
        file: PathBuf,
        /// For a file whose name doesn't tell: raw, qcow2, vmdk, vhdx, vhd or vdi, with .gz, .xz, .zst or .bz2 added if
        /// that is compressed
        #[arg(long, conflicts_with = "as_is")]
        format: Option<blockpool_admin::Packing>,
        /// Refuse unless the disk has exactly this size, such as 40G. A raw disk from a pipe, compressed or not, needs
        /// this or --sha256
        #[arg(long, value_parser = blockpool_admin::parse_size)]
        size: Option<u64>,
        /// Refuse unless the file, before any unpacking, has this checksum
        #[arg(long, value_name = "HEX")]
        sha256: Option<blockpool_admin::Sha256>,
        #[command(flatten)]
        reuse: ReuseName,
        /// Neither unpack nor refuse what looks like another format. Clients will see these very bytes
        // Gains a volume whose content only looks like another format. Off, since a guest would otherwise see a qcow2
        // file's bytes as its disk. Use it when those bytes are meant, as for a released overlay (journal/overlays.md).
        #[arg(long)]
        as_is: bool,
    },
    /// Make an image that is a copy of one moment of a disk
    ///
    /// The disk stays as it is, and a layered disk's VM may be running. The image then has what a power cut would leave if
    /// it lost no acknowledged write.
    Create {
        /// The new image's name, and its volume's
        name: String,
        /// The disk's name
        #[arg(long, value_name = "DISK")]
        from_disk: String,
        /// Copy this snapshot of the disk
        #[arg(long, value_name = "NAME")]
        snapshot: Option<String>,
        #[command(flatten)]
        tolerance: ToleranceArguments,
        #[command(flatten)]
        reuse: ReuseName,
    },
    /// Take a volume on the array as an image, without copying it
    ///
    /// It is read once, but for its holes, to make its index. Nothing may write to the volume afterwards.
    Adopt {
        /// The volume's name
        name: String,
        /// Accept it even if it looks like qcow2, VMDK, VHDX or another format. Clients will see it unconverted
        // As for `image import` (journal/overlays.md).
        #[arg(long)]
        as_is: bool,
        /// Only for the lab's stand-in array, whose images are made up and too large to read
        // Saves reading the image once, and the checks of guests' reads (journal/cost-of-the-fixes.md has what those
        // cost). Off, and refused on a real array, since nothing would notice a changed image
        // (journal/changed-image-served.md). Use it only in the lab.
        #[arg(long, hide = true)]
        no_index: bool,
        /// Take it although a manifest or a disk's folder says that it was in use. The folder's writes are left out
        // Gains a volume that `recover` and `disk restore` can't bring back. Off, since the writes in its folder are
        // left out. Use it when both have failed (journal/manifests.md).
        #[arg(long)]
        volume_only: bool,
        #[command(flatten)]
        reuse: ReuseName,
    },
    /// Give an image an index, or repair the one that it has
    ///
    /// An index lists the fingerprints of the image's blocks. With it, hosts don't read from the array what they hold
    /// under another name, and notice if the image's volume changes. On files and LUNs, only an image with one is served.
    /// The image may be in use.
    Index {
        /// The image's name
        name: String,
    },
    /// Load the blocks of an image's boot trace into the pool and onto every host now
    ///
    /// An image that has no trace first borrows one from an image whose content it shares. The command returns once
    /// the pool and every host have the whole boot, or take no more of it.
    Warm {
        /// The image's name
        name: String,
    },
    /// Boot an image once under QEMU, so that its first desktops follow a trace
    ///
    /// Run it on a host. The VM has no network, and what it writes goes to a temporary file in TMPDIR, or else in
    /// /var/tmp. The command ends when the guest stops reading or powers off, and after five minutes at the latest. The
    /// boot is in the pool then. An image that logs a user in by itself gets that into its trace too.
    Rehearse(super::rehearse::RehearseArguments),
    /// List the images, and how much of each one's boot is in the pool
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Delete an image and its volume; refused while it has clones, overlays or clients
    Delete {
        /// The image's name
        name: String,
        /// Don't look for qcow2 overlays on the image. Any that there are will stop working, or be corrupted
        // Gains a removal that a guest's header or a missing volume would block. Off, since a real overlay loses its
        // base. Use it once the disk that the refusal names is known to be no overlay (journal/overlays.md).
        #[arg(long)]
        ignore_overlays: bool,
        /// Go ahead although a saved VM reads it
        // Gains a way out once a save is gone, which no hook tells. Off, since that VM could not be restored. Use it when
        // the refusal names it (journal/one-guard-for-discards.md).
        #[arg(long)]
        force: bool,
    },
    /// Forget an image and keep its volume; refused while it has clones, overlays or clients
    ///
    /// The volume is read through and checked first.
    Release {
        /// The image's name
        name: String,
        /// Don't look for qcow2 overlays on the image. Any that there are will stop working, or be corrupted
        // As for `image delete` (journal/overlays.md).
        #[arg(long)]
        ignore_overlays: bool,
        /// Go ahead although a saved VM reads it
        // As for `image delete` (journal/one-guard-for-discards.md).
        #[arg(long)]
        force: bool,
    },
}

#[derive(Args)]
pub struct ReuseName {
    /// Take the name although a deleted or released image or disk had it. A client that still reads that disk by its plain
    /// name will read the new one, and a qcow2 overlay that names that image by its plain name will read wrong data
    // Lets a name be used again. Off, since an old reader or overlay would reach the new content. Use it once nothing that
    // used the name is left (journal/running-vm-gets-next-disk.md).
    #[arg(long)]
    pub reuse_name: bool,
}

#[derive(Args)]
pub struct LayoutChoice {
    /// Keep a raw volume on the array too, which holds the whole disk after a drain
    // Gains reads in order, and a file that other tools can back up. Off for clones, since each is then a copy of its image
    // and all its data is written twice. Use it for a database (journal/making-and-removing-disks.md).
    #[arg(long, conflicts_with = "layered")]
    pub plain: bool,
    /// Keep only what is written, in the disk's folder. `blockpool disk export` makes a raw file of it
    // Gains data that is written only once. Off for disks that are no clones, since reading them in order costs up to six
    // times the ops. Use it for a desktop's or a scratch disk (journal/making-and-removing-disks.md).
    #[arg(long)]
    pub layered: bool,
}

#[derive(Subcommand)]
pub enum AttachmentCommand {
    /// Give a VM the right to write to a disk, and print the URI to write to
    ///
    /// Run it at each start of the VM. It ends all earlier attachments of the disk: once it has returned, none of their
    /// writes can land. The URI works only on that host, and outlives restarts of its daemon.
    Attach(AttachArguments),
    /// Print a read-only URI that means a disk's present content, and never another
    ///
    /// It stops working once the disk is reset, reverted, reopened or attached again. It doesn't hold back a writer that
    /// is attached already, so for a consistent copy of a running VM's disk, read a snapshot.
    Uri {
        /// The name of a disk or an image, or DISK/SNAPSHOT
        disk: String,
        /// The host through which it will be read; by default this machine's
        #[arg(long)]
        host: Option<String>,
        /// Print the path of a socket for QEMU's vhost-user-blk, in the place of the NBD URI
        // As for `disk attach` (journal/vhost-user.md).
        #[arg(long)]
        vhost_user: bool,
    },
    /// End an attachment, after its VM has stopped
    ///
    /// It does nothing if the token is gone, so it may be late or repeated.
    Detach {
        /// The disk's name
        disk: String,
        /// From `blockpool disk attach --json` or `blockpool disk list`
        #[arg(required_unless_present = "readers")]
        token: Option<Token>,
        /// Say instead that the readers over TCP or behind a relay that have not said goodbye have ended
        // Lets such clients read the plain name again after a reset, and frees what they read for a delete. Off, since one that lives would reconnect into other
        // content. Use it when a refusal names it (journal/bugs/neighbour-lets-tcp-reader-mix.md).
        #[arg(long, conflicts_with = "token")]
        readers: bool,
    },
    /// End a migration: the source's attachment goes, and the destination's writes go ahead
    ///
    /// Run it only if the source has not run since it sent its memory, and never will. It does nothing if the token is
    /// gone, so it may be late or repeated.
    Handover {
        /// The disk's name
        disk: String,
        /// The source's token
        #[arg(required_unless_present = "to")]
        token: Option<Token>,
        /// Name the destination's token instead
        #[arg(long, value_name = "TOKEN", conflicts_with = "token")]
        to: Option<Token>,
    },
    /// Attach a disk, run a command on it, and detach it
    ///
    /// Each {} in the command stands for the URI, to which it may open several connections. Signals are passed on, and
    /// the exit status is the command's.
    Run {
        #[command(flatten)]
        target: AttachTarget,
        /// Such as: nbdcopy disk.raw {}
        #[arg(last = true, required = true, value_name = "COMMAND")]
        command: Vec<OsString>,
    },
}

#[derive(Args)]
pub struct AttachTarget {
    /// The disk's name
    pub disk: String,
    /// The host through which it will be written; by default this machine's
    #[arg(long)]
    pub host: Option<String>,
    /// Go ahead although an earlier attachment has a client, whose requests then fail
    // Gains a start beside an old copy that hangs or can't be reached. Off, since it takes the disk from a VM that may be
    // in use. Use it when that copy is known to be dispensable (journal/attachment-commands.md).
    #[arg(long)]
    pub force: bool,
    /// Give the path of a socket for QEMU's vhost-user-blk, in the place of the NBD URI
    // Gains faster cache hits. Off, since the VM needs shared memory, and QEMU's block layer is left out. Use it for raw
    // disks whose VMs can do without both (journal/vhost-user.md).
    #[arg(long)]
    pub vhost_user: bool,
}

#[derive(Args)]
pub struct AttachArguments {
    #[command(flatten)]
    pub target: AttachTarget,
    /// Use the export DISK@NAME, which is the same at each start. It works only at the Unix socket
    #[arg(long = "as", value_name = "NAME")]
    pub name: Option<String>,
    /// For a migration's destination: keep the source's attachment, and let writes wait for `blockpool disk handover`
    // Gains a second attachment. Off, since its writes wait. Use it for each live migration
    // (journal/attachment-commands.md).
    #[arg(long)]
    pub incoming: bool,
    /// Refuse unless the source's attachment is on this host
    #[arg(long, value_name = "HOST", requires = "incoming")]
    pub from: Option<String>,
    /// For a VM whose memory was saved under this token: refuse if the disk has had another writer since
    #[arg(long, value_name = "TOKEN", conflicts_with = "incoming")]
    pub after: Option<Token>,
    /// Allow several connections at once. Otherwise each new one ends the earlier ones
    // Gains parallel copies. Off, since a write on a connection that its client has given up could land on a later one.
    // Use it for tools that never reconnect (journal/attachment-commands.md).
    #[arg(long)]
    pub multi_conn: bool,
    /// Print JSON, which also has the token
    #[arg(long)]
    pub json: bool,
}

#[derive(Subcommand)]
pub enum DiskCommands {
    #[command(flatten)]
    Managing(DiskCommand),
    #[command(flatten)]
    Reading(ReadingCommand),
    #[command(flatten)]
    Attaching(AttachmentCommand),
    #[command(flatten)]
    Snapshots(SnapshotCommand),
}

#[derive(Subcommand)]
pub enum DiskCommand {
    /// Make an empty disk, which is plain unless --layered is given
    Create {
        /// The new disk's name, and its volume's
        name: String,
        /// Such as 40G. As in qemu-img, K, M, G and T are powers of 1024, and it is rounded up to whole sectors
        #[arg(long, value_parser = blockpool_admin::parse_size)]
        size: u64,
        #[command(flatten)]
        layout: LayoutChoice,
        #[command(flatten)]
        reuse: ReuseName,
    },
    /// Make disks that begin as an image, which are layered unless --plain is given
    ///
    /// A layered clone copies nothing. A plain one's volume is a copy of the image, thin if the storage can clone.
    Clone {
        /// The new disks' names
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
        /// The image's name
        #[arg(long, value_name = "IMAGE")]
        from: String,
        #[command(flatten)]
        layout: LayoutChoice,
        /// Give them auto-reset from the start
        // Saves a `disk auto-reset`. Off, since it discards what their guests write. Use it for desktops that keep
        // nothing (journal/sets-of-desktops.md).
        #[arg(long, conflicts_with = "plain")]
        auto_reset: bool,
        #[command(flatten)]
        reuse: ReuseName,
    },
    /// Take a volume on the array as a plain disk, without copying it
    ///
    /// Stop whatever uses the volume first. From then on, write to it only through blockpool. With --layered it is
    /// copied into the disk's folder, and then kept under another name.
    ///
    /// A volume that a manifest or a disk's folder describes is refused: see `blockpool recover` and `disk restore`.
    Adopt {
        /// The volume's name
        name: String,
        #[command(flatten)]
        layout: LayoutChoice,
        /// Take it although a manifest or a disk's folder says that it was in use. The folder's writes are left out
        // As for `image adopt` (journal/manifests.md).
        #[arg(long)]
        volume_only: bool,
        #[command(flatten)]
        reuse: ReuseName,
        /// Accept it even if it looks like qcow2, VMDK, VHDX or another format. Clients will see it unconverted
        // As for `image import` (journal/overlays.md).
        #[arg(long)]
        as_is: bool,
    },
    /// Make a disk from a snapshot of the array's folder
    ///
    /// The disk is as after a power cut at the snapshot's instant, and has the settings that it had then.
    /// If its image is gone, that is restored too. The snapshot is only read, and a name that is in use is refused.
    #[command(mut_arg("from", |from| from.required(true)))]
    Restore {
        /// The disk's name in the snapshot
        name: String,
        /// Give the new disk another name
        #[arg(long = "as", value_name = "NEW")]
        new_name: Option<String>,
        /// Take the content from this one of the disk's own snapshots
        #[arg(long, value_name = "NAME")]
        snapshot: Option<String>,
        /// Whether the new disk has auto-reset, which discards the restored content at its VM's next boot. A disk that had
        /// it needs this choice
        #[arg(long, value_name = "SWITCH")]
        auto_reset: Option<Switch>,
        #[command(flatten)]
        from: FolderArguments,
        #[command(flatten)]
        tolerance: ToleranceArguments,
        #[command(flatten)]
        reuse: ReuseName,
    },
    /// List the disks
    ///
    /// A disk is clean (closed, and whole on the array), dirty (open), recovering, or waiting (see `blockpool status`).
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Show why a disk is slow: its latencies, where its reads come from, what it waits for, and its last boot
    Show {
        /// The disk's name
        name: String,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Delete disks, with their folders and volumes; refused for one that is attached, is being read or has snapshots
    ///
    /// It also deletes a disk that is waiting, or whose folder is lost. After an interruption, run the same command
    /// again. For a name that is half adopted or half released, it frees the name and keeps the volume.
    Delete {
        /// The disks' names
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
        /// Delete a disk that has snapshots, or is attached, read, saved or under an overlay too, unless a token is in use or
        /// its hosts don't answer
        // Gains a way out for a disk that can be neither detached nor reopened. Off, since a VM may be about to start
        // on the disk. Use it when the refusal names it (journal/making-and-removing-disks.md).
        #[arg(long)]
        force: bool,
    },
    /// Discard all that layered disks have written, and take clones back to their image, or any on to another
    ///
    /// The disks keep their names, switches and snapshots, and never shrink. One that is attached is refused, and the
    /// others are still reset. With --to, an attached disk that has auto-reset gets the image once its VM has shut down.
    /// After an interruption, run the same command again.
    Reset {
        /// The disks' names
        #[arg(value_name = "NAME", required_unless_present = "clones_of")]
        names: Vec<String>,
        /// Every layered clone of this image that has auto-reset or has not been written. The others are named, and skipped
        #[arg(long, value_name = "IMAGE", conflicts_with = "names")]
        clones_of: Option<String>,
        /// The image that they are to be clones of from now on
        #[arg(long, value_name = "IMAGE")]
        to: Option<String>,
        /// Reset an attached disk too, unless it is in use or its host doesn't answer. Its attachments end. With --clones-of,
        /// also discard the written clones that have no auto-reset
        // Saves a detach for each VM that has died with its host. Off, since a VM may be about to start on the
        // disk. Use it when those VMs are known to have ended (journal/resetting-disks.md).
        #[arg(long)]
        force: bool,
    },
    /// Have libvirt's hook reset layered clones whenever their VMs have shut down
    ///
    /// A reboot of the guest, a migration and a save keep the disk. It can be switched while the disks are in use.
    AutoReset {
        /// The disks' names
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
        /// The new setting
        switch: Switch,
    },
    /// Make a disk larger, also while it is in use
    ///
    /// The new part reads as zeros. A plain disk's volume grows with it, but a LUN must be grown on the array first. NBD
    /// tells a client the size only when it connects. For a running VM of libvirt, use `blockpool libvirt resize`.
    Resize {
        /// The disk's name
        name: String,
        /// The new size, such as 80G. It is rounded up to whole sectors
        #[arg(long, value_parser = blockpool_admin::parse_size)]
        size: u64,
        /// Then hang up on the disk's writer, so that it connects again and learns the size
        // Lets QEMU's `block_resize` work with no restart. Off, since a client without `reconnect-delay` gets errors. Use
        // it for a running QEMU that has that option (journal/growing-disks.md).
        #[arg(long)]
        reconnect: bool,
    },
    /// Drain a disk, forget it, and leave a raw volume that holds all of it; refused while it is attached
    ///
    /// A plain disk's volume is read through and checked first. A layered disk is copied into a new volume, which takes
    /// as much room on the array as its data.
    Release {
        /// The disk's name
        name: String,
    },
    /// Acknowledge a disk's writes only once they are flushed on the array
    ///
    /// For backups that read the array directly. It can be switched while the disk is in use, and once switching it
    /// on has returned, the array holds all that has been acknowledged, and so does a plain disk's volume.
    WriteThrough {
        /// The disk's name
        name: String,
        /// The new setting
        switch: Switch,
    },
    /// Answer a guest's flush only once all its writes are on the array
    ///
    /// What the guest has flushed then outlives a power cut of all hosts, and each flush waits for the array. It can
    /// be switched while the disk is in use.
    DurableFlush {
        /// The disk's name
        name: String,
        /// The new setting
        switch: Switch,
    },
    /// Serve a waiting disk again, without the writes that were lost
    ///
    /// For when more than N hosts have crashed, or the disk's files are damaged or old. The disk comes back as it really was
    /// at some moment: usually its last logged one, as a physical disk does after a power cut. Damaged blocks stay unreadable
    /// until they are written again. The command first says what each disk would lose, and with no option does no more.
    /// Stop the disk's VM first. All attachments end.
    Reopen {
        /// Which disks
        #[arg(value_name = "NAME", required_unless_present = "all")]
        names: Vec<String>,
        /// Every disk that waits for this
        // Saves naming each disk. Off, since a reopen gives writes up. Use it after a power cut of the whole site
        // (journal/reopen-gives-up-sound-redo-log.md).
        #[arg(long, conflicts_with = "names")]
        all: bool,
        /// Give up the writes that were acknowledged and had not reached the array
        // Gains a disk that is served again. Off, since a host that comes back may still have the writes. Use it once
        // none can (journal/reopen-gives-up-sound-redo-log.md).
        #[arg(long)]
        accept_data_loss: bool,
        /// Also give up what damaged or old files lack. A run without this option shows that, and gives the code for it
        // Gains a way out when the array has lost data. Off, since that gives up drained writes. Use it when the right
        // files can't be put back (journal/commands-on-the-new-core.md).
        #[arg(long, value_name = "CODE", requires = "accept_data_loss")]
        accept_damage: Option<String>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Switch {
    On,
    Off,
}
