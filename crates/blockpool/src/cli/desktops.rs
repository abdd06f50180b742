//! `blockpool desktops`. Switches are commented on as in `arguments.rs`.

use super::flags::forced;
use super::print;
use anyhow::Result;
use blockpool_admin::{NameReuse, Operator, Run, SetRow};
use clap::{Args, Subcommand};

#[derive(Subcommand)]
pub enum DesktopsCommand {
    /// Make a set of desktops: the clones NAME-0001, NAME-0002 and so on
    ///
    /// libvirt's hook resets each of them whenever its VM has shut down, unless the set is persistent.
    Create {
        /// The new set's name
        name: String,
        /// The image that they begin as
        #[arg(long)]
        image: String,
        /// How many
        #[arg(long, value_name = "N")]
        count: u32,
        /// They keep what they write, and no push or rollback touches them
        // Gains desktops that belong to their users. Off, since those can't be patched by a push. Use it unless the
        // users' files are kept elsewhere (journal/sets-of-desktops.md).
        #[arg(long)]
        persistent: bool,
        #[command(flatten)]
        reuse: Reuse,
        #[command(flatten)]
        dry: DryRun,
    },
    /// List the sets, and how far each push has come
    List {
        /// Only this set
        name: Option<String>,
        /// Print JSON, which also names each set's disks
        #[arg(long)]
        json: bool,
    },
    /// Add desktops to a set, or delete its last ones
    ///
    /// Any that is missing below the count is made anew. Nothing is deleted while one of those that would go is running,
    /// saved or persistent.
    Resize {
        /// The set's name
        name: String,
        /// How many it is to have
        #[arg(long, value_name = "N")]
        count: u32,
        #[command(flatten)]
        forced: Forced,
        #[command(flatten)]
        reuse: Reuse,
        #[command(flatten)]
        dry: DryRun,
    },
    /// Take a set to another image
    ///
    /// It loads the image's boot into the pool first. Desktops that are off get the image at once, and the others when
    /// their VMs have shut down. Persistent desktops are left alone.
    Push {
        /// The set's name
        name: String,
        /// The new image
        #[arg(long)]
        image: String,
        #[command(flatten)]
        dry: DryRun,
    },
    /// Take a set back to the image that it had before its last push
    ///
    /// It works as a push does. A second rollback goes to the same image, and not further back.
    Rollback {
        /// The set's name
        name: String,
        #[command(flatten)]
        dry: DryRun,
    },
    /// Delete a set and its desktops; refused while one of them is running, saved or persistent
    Delete {
        /// The set's name
        name: String,
        #[command(flatten)]
        forced: Forced,
        #[command(flatten)]
        dry: DryRun,
    },
}

#[derive(Args)]
pub struct DryRun {
    /// Say what would happen to how many desktops, and change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Args)]
pub struct Forced {
    /// Delete persistent desktops too, and as `disk delete --force` does, those that are attached, saved or have
    /// snapshots. If one is in use, nothing is deleted
    // Gains a way to remove users' own desktops. Off, since their data can't be made again. Use it once they are backed
    // up or not wanted (journal/sets-of-desktops.md).
    #[arg(long)]
    force: bool,
}

#[derive(Args)]
pub struct Reuse {
    /// Give the names of deleted desktops again, although a host can't tell that nobody still reads those
    // Lets a set grow back while a host is down. Off, since such a reader would reconnect into other content. Use it when
    // the refusal names it (journal/sets-of-desktops.md).
    #[arg(long)]
    reuse_name: bool,
}

pub async fn run(operator: Operator, command: DesktopsCommand) -> Result<()> {
    match command {
        DesktopsCommand::List { name, json } => {
            operator.if_current(operator.list_desktops(name.as_deref())).await.map(|rows| print_sets(&rows, json))
        }
        command => operator.changing_names(async |operator| change(operator, command).await).await,
    }
}

async fn change(operator: Operator, command: DesktopsCommand) -> Result<()> {
    let naming = |operator: Operator, Reuse { reuse_name }| {
        operator.with_name_reuse(if reuse_name { NameReuse::Allow } else { NameReuse::IfUnread })
    };
    let force = |Forced { force }| forced(force);
    let run = |DryRun { dry_run }| if dry_run { Run::Dry } else { Run::Real };
    match command {
        DesktopsCommand::Create { name, image, count, persistent, reuse, dry } => {
            naming(operator, reuse).create_desktops(&name, &image, count, persistent, run(dry)).await
        }
        DesktopsCommand::Resize { name, count, forced, reuse, dry } => {
            naming(operator, reuse).resize_desktops(&name, count, force(forced), run(dry)).await
        }
        DesktopsCommand::Push { name, image, dry } => operator.push_desktops(&name, &image, run(dry)).await,
        DesktopsCommand::Rollback { name, dry } => operator.roll_back_desktops(&name, run(dry)).await,
        DesktopsCommand::Delete { name, forced, dry } => operator.delete_desktops(&name, force(forced), run(dry)).await,
        DesktopsCommand::List { .. } => unreachable!("a listing changes no names"),
    }
}

fn print_sets(rows: &[SetRow], as_json: bool) {
    let header = ["SET", "IMAGE", "PREVIOUS", "KIND", "DESKTOPS", "ATTACHED", "NOTES"];
    if as_json {
        print::json(&rows)
    } else {
        print::text(&print::table(header, rows.iter().map(cells)))
    };
}

fn cells(row: &SetRow) -> [String; 7] {
    let notes = [
        (row.at_shutdown, "get the image at shutdown"),
        (row.kept, "stay on another image"),
        (row.behind, "are behind: repeat the push or rollback"),
        (row.count as usize - row.disks.len(), "are missing: repeat the last command, or resize to make them"),
    ];
    [
        row.name.clone(),
        row.image.clone().unwrap_or("(deleted)".into()),
        row.previous_image.clone().unwrap_or("-".into()),
        if row.persistent { "persistent" } else { "resetting" }.into(),
        row.disks.len().to_string(),
        row.attached.to_string(),
        Vec::from_iter(notes.iter().filter(|it| it.0 > 0).map(|(count, what)| format!("{count} {what}"))).join("; "),
    ]
}
