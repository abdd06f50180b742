//! Finds a disk's head on the array, and checks it against etcd (S7).

use super::array::Array;
use super::ask::{ask, ask_patiently};
use super::detour;
use crate::interface::command::Trouble;
use crate::interface::etcd::{EtcdOp, EtcdReply, Reader, ReaderChange, Witness};
use crate::interface::head::{Head, Tenure};
use crate::interface::message::{Query, Question};
use crate::state::disk::Disk;
use crate::state::watch::NOTICE;
use blockpool_block::{FolderOp, FolderReply};
use blockpool_store::{Epoch, Position};
use futures::future::join_all;

/// A head that the disk had, on the array and in etcd, at some moment during the call. Callers share their looks.
pub(crate) async fn look(disk: &Disk) -> Result<Head, Trouble> {
    let arrived = disk.io.serial();
    let mut last = disk.last_look().lock().await;
    if let Some((_, found)) = last.as_ref().filter(|(began, _)| *began > arrived) {
        return found.clone();
    }
    let began = disk.io.serial();
    let found = look_afresh(disk).await;
    if let Err(trouble) = &found {
        disk.change(|state| state.troubles.look = Some(trouble.clone()));
    }
    *last = Some((began, found.clone()));
    found
}

async fn look_afresh(disk: &Disk) -> Result<Head, Trouble> {
    let known = disk.state().head().cloned();
    let mut head = match known {
        Some(known) if known.tenure == Tenure::Deleted => return Ok(known),
        Some(known) if is_confirmed(disk, &known).await => known,
        Some(_) => read_or_deleted(disk).await?,
        None => {
            let head = read_or_deleted(disk).await?;
            match read_entry(disk).await? {
                Some(entry) if entry.head == head && disk.state().head().is_none() => {
                    disk.learn(&head);
                    return Ok(head);
                }
                Some(_) => head,
                None => match read_unwitnessed(disk, head).await? {
                    (head, None) => head,
                    (head, Some(later)) => {
                        return Err(Trouble::WentBack { on_array: head.epoch.number, witnessed: later.number });
                    }
                },
            }
        }
    };
    loop {
        let witnessed = witness(disk, &head).await;
        if witnessed.is_err() {
            Box::pin(learn_from_owner(disk, &head)).await;
        }
        let Some(newer) = witnessed? else {
            disk.state().troubles.look = None;
            return Ok(head);
        };
        let again = read_or_deleted(disk).await?;
        if again == head {
            return Err(Trouble::WentBack { on_array: head.epoch.number, witnessed: newer.epoch.number });
        }
        head = again;
    }
}

/// No takeover tells a host that only reads the disk. Asked about an older epoch, the owner that the array names gives
/// its own newest head, which etcd has had.
async fn learn_from_owner(disk: &Disk, on_array: &Head) {
    let only_reads = disk.state().epochs().next().is_none() && !disk.state().is_changing_head;
    let known = disk.state().head().map(|known| known.epoch).filter(|known| on_array.supersedes(*known));
    if let (true, Some(known), Some(owner)) = (only_reads, known, on_array.owner())
        && owner != disk.io.me
    {
        ask(disk, owner, disk.io.serial(), known, Question::Query(Query::Describe)).await;
    }
}

/// For a head that has just been read, and that etcd knows nothing of. Gives the present one, and a later epoch if the
/// folder's files show that it has had one.
pub(crate) async fn read_unwitnessed(disk: &Disk, head: Head) -> Result<(Head, Option<Epoch>), Trouble> {
    if head.tenure == Tenure::Deleted {
        return Ok((head, None));
    }
    let latest = blockpool_store::latest_epoch(&Array::of(disk), disk.id()).await?;
    let after = |head: &Head| latest.filter(|latest| latest.number > head.epoch.number);
    // Another host may have changed the head, and written, since it was read.
    let head = if after(&head).is_some() { read_head(disk).await? } else { head };
    let later = after(&head);
    Ok((head, later))
}

async fn is_confirmed(disk: &Disk, head: &Head) -> bool {
    let reply = detour::folder(disk, FolderOp::ConfirmHead { disk: disk.id(), head: head.name() }).await;
    matches!(reply, Ok(FolderReply::Confirmed(true)))
}

/// What the array says, which etcd may contradict.
pub(crate) async fn read_head(disk: &Disk) -> Result<Head, Trouble> {
    match detour::folder(disk, FolderOp::ReadHead { disk: disk.id() }).await? {
        FolderReply::Head(name) => Head::try_from(name).map_err(|error| Trouble::Damaged(error.to_string())),
        _ => Err(Trouble::Array("reading the head has got the wrong kind of answer".into())),
    }
}

/// A deleted disk's last head outlives its folder in etcd (D11).
async fn read_or_deleted(disk: &Disk) -> Result<Head, Trouble> {
    match read_head(disk).await {
        Err(Trouble::NoFolder) => {
            let head = read_entry(disk).await?.map(|entry| entry.head);
            head.filter(|head| head.tenure == Tenure::Deleted).ok_or(Trouble::NoFolder)
        }
        found => found,
    }
}

/// Has etcd witness a head that has landed, and learns it. If another supersedes it, learns and returns that one.
pub(crate) async fn witness(disk: &Disk, head: &Head) -> Result<Option<Head>, Trouble> {
    if planted!(NoWitness) {
        disk.learn(head);
        return Ok(None);
    }
    let known = disk.state().head().filter(|known| known.epoch.number >= head.epoch.number).cloned();
    // A read is cheaper, and enough unless etcd has lost what it had.
    let stored = if known.is_some() { read_entry(disk).await? } else { None };
    let newest = known.as_ref().unwrap_or(head);
    let stored = match stored.filter(|stored| stored.head.epoch.number >= newest.epoch.number) {
        Some(stored) => stored,
        None => raise(disk, newest, None).await?,
    };
    disk.learn(&stored.head);
    Ok([Some(stored.head), known].into_iter().flatten().find(|other| other.supersedes(head.epoch)))
}

pub(crate) async fn read_entry(disk: &Disk) -> Result<Option<Witness>, Trouble> {
    ask_for_entry(disk, EtcdOp::Read { disk: disk.id() }).await
}

pub(crate) async fn read_furthest(disk: &Disk) -> Result<Option<Witness>, Trouble> {
    ask_for_entry(disk, EtcdOp::ReadFurthest { disk: disk.id() }).await
}

async fn ask_for_entry(disk: &Disk, op: EtcdOp) -> Result<Option<Witness>, Trouble> {
    match disk.io.etcd(op).await {
        EtcdReply::Entry(entry) => Ok(entry.map(|entry| *entry)),
        EtcdReply::Unknown => Err(Trouble::NoEtcd),
    }
}

/// Returns the entry as it is afterwards.
pub(crate) async fn change_readers(
    disk: &Disk,
    epoch: Epoch,
    change: ReaderChange,
) -> Result<Option<Witness>, Trouble> {
    ask_for_entry(disk, EtcdOp::ChangeReaders { disk: disk.id(), epoch, change }).await
}

/// The same.
pub(crate) async fn raise(disk: &Disk, head: &Head, drained: Option<Position>) -> Result<Witness, Trouble> {
    loop {
        let entry = Box::new(Witness::new(head.clone(), drained));
        match ask_for_entry(disk, EtcdOp::Raise { disk: disk.id(), entry }).await? {
            Some(stored) if stored.head.epoch.number >= head.epoch.number => return Ok(stored),
            Some(stored) if stored.readers.has_notice => Box::pin(dismiss_readers(disk, &stored)).await?,
            _ => return Err(Trouble::NoEtcd),
        }
    }
}

/// S18. A reader ends its watch as a holder seals its log. Any run of a host may still live, so silence shows nothing.
async fn dismiss_readers(disk: &Disk, noticed: &Witness) -> Result<(), Trouble> {
    let epoch = noticed.head.epoch;
    let dismiss = async |&Reader(host, _): &Reader| {
        let question = Question::Page { index: 0, by_fingerprint: false };
        if host == disk.io.me {
            disk.seal(epoch);
        } else if ask_patiently(disk, host, epoch, question).await.is_none() {
            return false;
        }
        true
    };
    let have_answered = async {
        if join_all(noticed.readers.named.iter().map(dismiss)).await.contains(&false) || noticed.readers.has_others {
            std::future::pending().await
        }
    };
    if disk.io.within(NOTICE, have_answered).await.is_none() {
        // A deleted disk's folder may be gone.
        match read_head(disk).await {
            Ok(on_array) if on_array.epoch.number <= epoch.number => return Err(Trouble::Contended),
            Ok(_) | Err(Trouble::NoFolder) => {}
            Err(trouble) => return Err(trouble),
        }
    }
    change_readers(disk, epoch, ReaderChange::Dismiss).await.map(drop)
}
