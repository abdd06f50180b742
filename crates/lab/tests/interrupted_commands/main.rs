//! Every command that changes anything is stopped at each of its steps in turn, in several ways, and then run again.
//!
//! The real program is driven from outside. A *step* is a change or a flush that it asks of the slow mount, a request
//! to etcd, or etcd's answer to a request that writes. Nobody lists the steps: a command is stopped at its first, then
//! at its second, and so on until it ends without having been stopped.
//!
//! `cases` has the commands, and `trial` the ways to stop them and what must hold afterwards. A failure prints the
//! variables with which to repeat it: `ONLY` is a part of a series' name, or several with `|` between
//! them, and `STEP` is the number of one step. `LABS` is how many series run at once.

mod cases;
mod gate;
mod inventory;
mod relay;
mod site;
mod state;
mod trial;

use blockpool_lab::abilities::Ability;
use blockpool_lab::array::Loss;
use cases::{CASES, NOT_STOPPED};
use clap::CommandFactory;
use site::Site;
use state::{Kind, Listing, content};
use std::sync::Mutex;
use std::time::Instant;
use trial::Series;

#[test]
fn every_command_is_stopped_here_or_has_a_reason_not_to_be() {
    fn commands_under(parent: &clap::Command) -> Vec<String> {
        let with_children = |command: &clap::Command| match command.has_subcommands() {
            true => commands_under(command).iter().map(|child| format!("{} {child}", command.get_name())).collect(),
            false => vec![command.get_name().to_owned()],
        };
        parent.get_subcommands().flat_map(with_children).collect()
    }
    let commands = commands_under(&blockpool::cli::Cli::command());
    for command in &commands {
        let is_stopped = CASES.iter().any(|case| format!("{} ", case.command).starts_with(&format!("{command} ")));
        assert!(is_stopped != NOT_STOPPED.contains(&command.as_str()), "put `{command}` in one list in cases.rs");
    }
    assert!(NOT_STOPPED.iter().all(|listed| commands.iter().any(|command| command == listed)));
}

#[test]
fn adopting_a_volume_flushes_what_was_copied_there() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let site = Site::start().unwrap();
    for (name, command, kind) in [("vm", "disk adopt vm", Kind::DISK), ("base", "image adopt base", Kind::IMAGE)] {
        std::fs::write(site.lab.mount_point(None).join(name), content(name)).unwrap();
        site.run(command).unwrap();
        site.cut_power(Loss::default()).unwrap();
        Listing::of(&site).unwrap().ensure(&site, name, &kind.holding(content(name))).unwrap();
    }
}

#[test]
fn a_command_that_is_stopped_at_any_step_loses_nothing_and_is_finished_by_running_it_again() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let only = std::env::var("ONLY").unwrap_or_default();
    let step = std::env::var("STEP").ok().map(|step| step.parse().expect("STEP should be a number"));
    let all = CASES.iter().flat_map(|case| Series::all_of(case, step));
    let queue =
        Mutex::new(all.filter(|series| only.split('|').any(|part| series.to_string().contains(part))).peekable());
    assert!(queue.lock().unwrap().peek().is_some(), "no series has {only:?} in its name");

    let failures = Mutex::new(Vec::new());
    let work = || {
        while let Some(series) = { queue.lock().unwrap().next() } {
            let began = Instant::now();
            match series.run() {
                Ok(steps) => println!("{series}: {steps} steps in {:.0?}", began.elapsed()),
                Err(failure) => {
                    println!("FAILED {failure:#}\n");
                    failures.lock().unwrap().push(format!("{series}: {failure:#}"));
                }
            }
        }
    };
    // A series mostly waits, so there are more of them than cores.
    let labs = (std::thread::available_parallelism().map_or(1, usize::from) * 3 / 2).clamp(8, 48);
    let labs = std::env::var("LABS").map_or(labs, |labs| labs.parse().expect("LABS should be a number"));
    std::thread::scope(|scope| (0..labs).for_each(|_| _ = scope.spawn(work)));
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "these series failed:\n{}", failures.join("\n\n"));
}
