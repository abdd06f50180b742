//! `blockpool-lab fleet table`: where a run's time went, from the machines' records.

mod cluster;
mod limit;
mod machines;
mod page;
mod run;
mod times;
mod waits;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use super::description::Description;
use limit::Limit;
use page::Page;
use run::Run;

pub fn table(folder: &Path, records: &[PathBuf]) -> Result<String> {
    let description = Description::load(folder)?;
    let plan = description.desktops()?;
    let run = Run::load(records, &plan)?;
    let last = plan.iter().max_by_key(|desktop| desktop.power_on).context("the plan has no desktop")?;
    let limit = Limit::of(&run, &description.setup, last);

    let mut page = Page::default();
    times::against_the_limit(&mut page, &run, &limit, plan.len());
    times::phases(&mut page, &run, plan.len());
    times::requests(&mut page, &run);
    waits::split(&mut page, &run);
    waits::causes(&mut page, &run);
    machines::time_spent(&mut page, &run);
    cluster::totals(&mut page, &run);
    cluster::timeline(&mut page, &run);
    machines::each(&mut page, &run);
    Ok(page.0)
}
