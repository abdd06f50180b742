//! The pages on commands, settings and metrics are made from the programs. `make reference` writes them.

use crate::harness::{Cluster, repository};
use blockpool::cli::Cli;
use clap::{Arg, Command, CommandFactory};
use std::fs;

fn assert_page_is(name: &str, title: &str, introduction: &str, body: &str) {
    let text = format!("# {title}\n\n<!-- `make reference` writes this page. -->\n\n{introduction}\n{body}");
    let path = repository().join("docs").join(name);
    if std::env::var_os("WRITE_REFERENCE").is_some() {
        fs::write(&path, &text).unwrap();
    }
    assert!(fs::read_to_string(path).unwrap() == text, "docs/{name} is out of date: run `make reference`");
}

fn argument_row(argument: &Arg) -> String {
    let value = argument.get_value_names().map_or(argument.get_id().to_string().to_uppercase(), |it| it.join(" "));
    let name = match argument.get_long() {
        Some(long) if argument.get_action().takes_values() => format!("--{long} {value}"),
        Some(long) => format!("--{long}"),
        None => value,
    };
    let help = argument.get_help().map(ToString::to_string).unwrap_or_default();
    let default = argument.get_default_values().first().filter(|_| argument.get_action().takes_values());
    let default = default.map(|it| format!(". By default `{}`", it.display())).unwrap_or_default();
    format!("- `{name}`: {help}{default}\n")
}

/// A section for each command at or below this one.
fn sections(command: &Command, parent: &str) -> String {
    let name = format!("{parent} {}", command.get_name());
    let children = command.get_subcommands().filter(|it| !it.is_hide_set());
    let children: String = children.map(|child| sections(child, &name)).collect();
    if command.is_subcommand_required_set() {
        return children;
    }
    let about = command.get_about().expect("each command should say what it does");
    let arguments: String = command.get_arguments().filter(|it| !it.is_hide_set()).map(argument_row).collect();
    format!("\n## {name}\n\n{about}.\n{}{arguments}{children}", if arguments.is_empty() { "" } else { "\n" })
}

#[test]
fn the_pages_on_commands_are_up_to_date() {
    let program = Cli::command();
    let of = |are_for_disks: bool| -> String {
        let is_meant = |it: &&Command| ["disk", "image", "desktops"].contains(&it.get_name()) == are_for_disks;
        let commands = program.get_subcommands().filter(|it| !it.is_hide_set()).filter(is_meant);
        commands.map(|command| sections(command, "blockpool")).collect()
    };
    let more = "A command's `--help` and its manual page say more.";
    let introduction =
        format!("Those for [images, disks and desktops](commands-for-disks.md) have their own page. {more}");
    assert_page_is("commands.md", "Commands for the site", &introduction, &of(false));
    let introduction = format!("Those for [the site and its hosts](commands.md) have their own page. {more}");
    assert_page_is("commands-for-disks.md", "Commands for images, disks and desktops", &introduction, &of(true));
}

#[test]
fn the_page_on_settings_is_up_to_date() {
    let example = fs::read_to_string(repository().join("packaging/blockpool.toml")).unwrap();
    let introduction = "Each host reads `/etc/blockpool/blockpool.toml` when its daemon starts. \
        `blockpool config check` judges a file, and changes nothing.";
    assert_page_is("settings.md", "Settings", introduction, &format!("\n```toml\n{example}```\n"));
}

#[test]
fn the_page_on_metrics_is_up_to_date() {
    let metrics = Cluster::start().metrics(0).0;
    let described = |prefix| metrics.lines().filter_map(move |line| line.strip_prefix(prefix)?.split_once(' '));
    let row = |((name, help), (_, kind)): ((&str, &str), (&str, &str))| {
        format!("| `{name}{}` | {kind} | {help} |\n", if kind == "counter" { "_total" } else { "" })
    };
    let rows: String = described("# HELP ").zip(described("# TYPE ")).map(row).collect();
    let introduction = "Each host serves these at `/metrics`. [monitoring.md](monitoring.md) says how to collect them.";
    assert_page_is(
        "metrics.md",
        "Metrics",
        introduction,
        &format!("\n| Name | Kind | Meaning |\n|---|---|---|\n{rows}"),
    );
}
