//! `blockpool status`, once or live.

use super::print::{self, CLEAR_SCREEN, REFRESH, bytes, seconds};
use anyhow::Result;
use blockpool_admin::{HostRow, HostState, Operator, Severity, Status, Totals};
use blockpool_cluster::etcd::EtcdError;
use blockpool_cluster::links::Reads;
use blockpool_config::Config;
use std::io::IsTerminal;
use std::process::ExitCode;

pub async fn run(config: &Config, watch: bool, json: bool) -> Result<ExitCode> {
    let operator = Operator::connect(config).await.map_err(with_effects)?;
    if watch {
        keep_live(&operator, json).await;
        return Ok(ExitCode::SUCCESS);
    }
    let operator = operator.with_progress();
    let status = operator.if_current(operator.status()).await.map_err(with_effects)?;
    if json {
        print::json(&status)
    } else {
        print::text(&describe(&status, "since the hosts started"))
    };
    Ok(ExitCode::from(match status.health {
        Severity::Ok => 0,
        Severity::Warning => 1,
        Severity::Critical => 2,
    }))
}

/// Without etcd no host can be found and asked, so this is all that can be said of the guests.
fn with_effects(error: anyhow::Error) -> anyhow::Error {
    if !matches!(error.downcast_ref(), Some(EtcdError::Unreachable(_))) {
        return error;
    }
    anyhow::anyhow!(
        "{error:#}; until it is back, no VM can start or move, and VMs wait if they lose a peer or run on a host \
         whose array is mounted anew"
    )
}

/// Returns when nobody reads any more.
async fn keep_live(operator: &Operator, json: bool) {
    let top = if std::io::stdout().is_terminal() { CLEAR_SCREEN } else { "\n" };
    let mut before: Option<Status> = None;
    loop {
        let status = operator.if_current(operator.status()).await.map_err(with_effects);
        let is_read = match (&status, &before) {
            (Ok(status), _) if json => print::json(status),
            (Err(error), _) if json => {
                print::json(&serde_json::json!({"health": "unknown", "error": error.to_string()}))
            }
            (Ok(status), None) => print::text(&format!("{top}{}", describe(status, "since the hosts started"))),
            (Ok(status), Some(before)) => {
                print::text(&format!("{top}{}", describe(&since(status, before), "just now")))
            }
            (Err(error), _) => print::text(&format!("{top}UNKNOWN: {error:#}")),
        };
        if !is_read {
            return;
        }
        before = status.ok();
        tokio::time::sleep(REFRESH).await;
    }
}

/// With only the reads that came after `before`.
fn since(status: &Status, before: &Status) -> Status {
    let mut status = status.clone();
    for host in &mut status.hosts {
        let Some(before) = before.hosts.iter().find(|before| before.name == host.name) else { continue };
        // Fewer means that it has restarted.
        if before.totals.reads().total() <= host.totals.reads().total() {
            host.totals.forget_reads(&before.totals);
            status.totals.forget_reads(&before.totals);
        }
    }
    status
}

fn describe(status: &Status, period: &str) -> String {
    let totals = &status.totals;
    let up = status.hosts.iter().filter(|host| host.state == HostState::Up).count();
    let states = status.disks.iter().filter(|(_, count)| **count > 0);
    // Every disk with a VM is in the state `dirty`, even if the array has all its writes.
    let states: String = states.map(|(state, count)| format!(", {count} {}", state.replace("dirty", "open"))).collect();
    let mut lines = vec![
        format!(
            "{}: {up} of {} hosts up, N={}",
            word(status.health).to_uppercase(),
            status.hosts.len(),
            status.replicas
        ),
        String::new(),
        format!(
            "Disks  {}{states}; images: {}; clients: {}",
            status.disks.values().sum::<usize>(),
            status.images,
            totals.clients
        ),
        format!("Reads  {} {period}", describe_reads(totals.reads())),
        format!("       {} in the last {} minutes", describe_reads(totals.recent_reads), Reads::RECENT.as_secs() / 60),
        format!(
            "Pool   {} of distinct content in {} of memory",
            bytes(totals.cached_bytes),
            bytes(totals.memory_bytes)
        ),
        format!("Dirty  {}", describe_dirty(totals)),
    ];
    if status.unchecked_bytes > 0 {
        let unchecked = bytes(status.unchecked_bytes);
        lines.push(format!(
            "Checks up to {unchecked} of plain volumes has no fingerprints yet, and is served unchecked"
        ));
    }
    for problem in &status.problems {
        let label = if problem.severity == Severity::Ok { "note" } else { word(problem.severity) };
        lines.push(format!("\n[{label}] {problem}\n  next step: {}", problem.next_step));
    }
    let header =
        ["HOST", "DOMAIN", "STATE", "CLIENTS", "DISKS", "HITS", "CACHED", "DIRTY", "MIRRORED", "OLDEST", "DRAIN"];
    lines.push(format!("\n{}", print::table(header, status.hosts.iter().map(host_cells))));
    lines.join("\n")
}

fn word(severity: Severity) -> &'static str {
    match severity {
        Severity::Ok => "ok",
        Severity::Warning => "warning",
        Severity::Critical => "critical",
    }
}

fn describe_reads(reads: Reads) -> String {
    if reads.total() == 0 {
        return "none".into();
    }
    let share = |blocks| print::percent(Some(100.0 * blocks as f64 / reads.total() as f64));
    let [local, remote, array] = [reads.local, reads.remote, reads.array].map(share);
    format!("{local} from the same host, {remote} from another, {array} from the array,")
}

fn describe_dirty(totals: &Totals) -> String {
    let loss = match totals.unlogged_bytes.zip(totals.oldest_unlogged_seconds) {
        None => "an unknown amount; `blockpool disk list` shows of which disks".into(),
        Some((0, _)) => "nothing: the array has every write".into(),
        Some((unlogged, oldest)) => {
            let drain = match totals.drain_estimate_seconds {
                Some(estimate) => format!("logging that would take about {}", seconds(estimate)),
                None => "a drain would have to wait".into(),
            };
            format!("{}, written in the last {}; {drain}", bytes(unlogged), seconds(oldest))
        }
    };
    format!("a power cut now would lose {loss}")
}

fn host_cells(host: &HostRow) -> [String; 11] {
    let totals = &host.totals;
    let if_dirty = |time| if totals.dirty_bytes > 0 { seconds(time) } else { "-".into() };
    let mut cells = [
        host.name.clone(),
        host.domain.clone(),
        format!("{:?}", host.state).to_lowercase(),
        totals.clients.to_string(),
        host.disks.to_string(),
        print::percent(totals.recent_reads.hit_percent()),
        bytes(totals.cached_bytes),
        bytes(totals.dirty_bytes),
        bytes(totals.mirrored_bytes),
        if_dirty(totals.oldest_dirty_seconds),
        totals.drain_estimate_seconds.map_or("waits".into(), if_dirty),
    ];
    if matches!(host.state, HostState::Silent | HostState::Down) {
        cells[3..].fill("-".into());
    }
    cells
}
