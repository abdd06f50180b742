//! A guest in the lab's own process. It checks every answer, and leaves a ledger for the check of the array.

use std::cell::{Cell, RefCell};

use anyhow::{Context, Result, bail};
use blockpool_block::{Random, Token, mix};
use blockpool_nbd::Client;
use futures::future::try_join_all;

use crate::cluster::{Arrival, Manager, export_name};
use crate::content::{Image, Pattern, pieces};
use crate::desktops::{Assignment, Ledger, disk_name};
use crate::scenario::boots::fleet;
use crate::scenario::rig::Rig;
use blockpool_workload::ledger::Write;

/// Its requests that are under way together must not overlap.
pub struct Vm<'a> {
    pub desktop: u32,
    rig: &'a Rig<'a>,
    manager: &'a Manager,
    ledger: RefCell<Ledger>,
    /// Of the attachment that may write.
    token: Cell<Option<Token>>,
}

/// One connection of a VM.
pub struct Plug {
    pub host: usize,
    pub client: Client,
    token: Option<Token>,
}

/// Gives `count` desktops a clone each.
pub fn create_disks(rig: &Rig, count: u32) -> Result<Vec<Assignment>> {
    let mut desktops = fleet(rig.scale(), rig.setup.seed);
    desktops.truncate(count as usize);
    rig.create_disks(&desktops).map(|()| desktops)
}

/// Starts all the VMs, then lets each live its life, and detaches their disks.
pub fn run<T>(rig: &Rig, desktops: &[Assignment], life: impl AsyncFn(&Vm, Plug) -> Result<T>) -> Result<Vec<T>> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let manager = &Manager::for_load(rig.lab).await?;
        let start = async |&Assignment { desktop, image, host, .. }: &Assignment| {
            let ledger = RefCell::new(Ledger::new(Image::new(rig.setup.seed, image)));
            let vm = Vm { desktop, rig, manager, ledger, token: Cell::new(None) };
            vm.plug_in(host, Arrival::Start).await.map(|plug| (vm, plug))
        };
        let live = async |(vm, plug): (Vm, Plug)| {
            let outcome = life(&vm, plug).await.with_context(|| disk_name(vm.desktop))?;
            vm.stop().await.map(|()| outcome)
        };
        try_join_all(try_join_all(desktops.iter().map(start)).await?.into_iter().map(live)).await
    })
}

impl Vm<'_> {
    /// The same for each seed, desktop and purpose.
    pub fn random(&self, purpose: u64) -> Random {
        Random::new(mix(self.rig.setup.seed ^ mix(u64::from(self.desktop) << 32 | purpose)))
    }

    pub async fn plug_in(&self, host: usize, arrival: Arrival) -> Result<Plug> {
        let (disk, lab) = (disk_name(self.desktop), self.rig.lab);
        let token = self.manager.attach(&disk, host, arrival).await?;
        if arrival != Arrival::Incoming {
            self.token.set(token);
        }
        let bare_array = lab.array().filter(|_| lab.spec().hosts == 0);
        let uri = bare_array.map_or_else(|| lab.host(host).nbd, |array| array.nbd);
        let client = Client::connect(&uri.replace("{disk}", &export_name(&disk, token)).parse()?).await?;
        Ok(Plug { host, client, token })
    }

    /// Ends a migration as a VM manager does: the source stops, and then the disk is handed over.
    pub async fn hand_over(&self, source: Plug, destination: &Plug) -> Result<()> {
        drop(source.client);
        self.token.set(destination.token);
        let Some(token) = source.token else { return Ok(()) };
        self.manager.handover(&disk_name(self.desktop), token).await
    }

    /// Writes content that occurs nowhere else.
    pub async fn write(&self, plug: &Plug, offset: u64, length: u32) -> Result<()> {
        let (mut bytes, number) = (vec![0; length as usize], self.ledger.borrow_mut().number_write());
        let patterns = pieces(offset, bytes.len()).map(|(block, start, range)| {
            let pattern = Pattern::of(&[self.rig.setup.seed, self.desktop.into(), number, block]);
            pattern.fill(start, &mut bytes[range]);
            pattern
        });
        let write = Write { offset, length, patterns: patterns.collect() };
        plug.client.write(offset, &bytes).await.inspect_err(|_| self.ledger.borrow_mut().doubt(&write))?;
        self.ledger.borrow_mut().acknowledge(&write);
        Ok(())
    }

    pub async fn read(&self, plug: &Plug, offset: u64, length: u32) -> Result<()> {
        let bytes = plug.client.read(offset, length).await?;
        match self.ledger.borrow().first_wrong(offset, &bytes, &[]) {
            Some(wrong) => bail!("it read wrong bytes at offset {wrong} on host {}", plug.host),
            None => Ok(()),
        }
    }

    async fn stop(self) -> Result<()> {
        if let Some(token) = self.token.get() {
            self.manager.detach(&disk_name(self.desktop), token).await?;
        }
        self.rig.keep_ledger(self.desktop, &self.ledger.into_inner())
    }
}
