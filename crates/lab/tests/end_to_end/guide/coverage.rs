//! No command gets into the guide without a test, or with words that the program doesn't know.

use super::TESTED;
use super::page::{self, Code, Kind, Procedure};
use crate::harness::repository;
use blockpool::cli::Cli;
use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};
use pulldown_cmark::{Event, Tag};

/// Pages under docs/ that tell an operator to do nothing. Any other, a new one too, is a part of the guide.
const FOR_DEVELOPERS: &str = "architecture daemon design design-commands lab lab-faults measuring policies promises \
    promises-in-detail scenarios store-format storm-model";

/// They say what commands promise, or list them all.
const ONLY_DESCRIBE: [&str; 3] = ["docs/guarantees.md", "docs/commands.md", "docs/commands-for-disks.md"];

/// Their procedures need a VM manager, and have tests of their own.
const TESTED_ELSEWHERE: [&str; 2] = ["docs/libvirt.md", "docs/proxmox.md"];

/// Paths in the repository, in or below `folder`.
fn files(folder: &str, extension: &str) -> Vec<String> {
    let mut found = Vec::new();
    for entry in std::fs::read_dir(repository().join(folder)).unwrap().map(Result::unwrap) {
        let path = format!("{folder}/{}", entry.file_name().display());
        if entry.path().is_dir() {
            found.extend(files(&path, extension));
        } else if path.ends_with(extension) {
            found.push(path);
        }
    }
    found
}

fn pages() -> Vec<String> {
    let mut pages = files("docs", ".md");
    pages.retain(|page| !FOR_DEVELOPERS.split(' ').any(|name| *page == format!("docs/{name}.md")));
    pages.into_iter().chain([super::README.to_owned()]).collect()
}

fn describe(code: &Code) -> String {
    format!("{}, under \"{}\": {}\n", code.place, code.heading, code.text.lines().next().unwrap_or_default())
}

#[test]
fn every_procedure_has_a_test() {
    let mut untested = String::new();
    for page in pages().into_iter().filter(|page| !ONLY_DESCRIBE.iter().chain(&TESTED_ELSEWHERE).any(|it| it == page)) {
        for code in page::read(&page) {
            let has_test =
                TESTED.iter().any(|(tested, headings)| *tested == page && headings.contains(&&*code.heading));
            // A block of commands under another label would escape the tests.
            let is_mislabelled =
                matches!(&code.kind, Kind::Listing(it) if !["text", "toml", "xml", "yaml"].contains(&&**it));
            if code.needs_test() && !has_test || is_mislabelled {
                untested += &describe(&code);
            }
        }
    }
    assert!(untested.is_empty(), "no test runs these (see CONTRIBUTING.md):\n{untested}");
}

/// The arguments of each `blockpool …` in a script or a quotation, which may leave the program out, as in `disk list`.
fn invocations(text: &str) -> Vec<Vec<&str>> {
    let arguments = |command| {
        let words: Vec<&str> = str::split_whitespace(command).skip_while(|it| ["until", "do"].contains(it)).collect();
        let has_subcommands = |word| Cli::command().find_subcommand(word).is_some_and(|it| it.has_subcommands());
        let start = match words[..] {
            ["blockpool", _, ..] => 1,
            [first, _, ..] if has_subcommands(first) => 0,
            _ => return None,
        };
        let words =
            words[start..].iter().take_while(|word| !word.starts_with(['>', '#', '\\']) && !word.starts_with("${"));
        // A token and a size have fixed forms, which their placeholders lack.
        let filled = words.map(|word| match *word {
            "$size" => "1G",
            _ if word.to_lowercase().contains("token") => "0123456789abcdef",
            _ => word.trim_matches(['[', ']']),
        });
        Some(filled.collect())
    };
    text.split(['\n', ';', '|', '&', '(', ')']).filter_map(arguments).collect()
}

/// Prose may name a command without all its arguments, but with no word or option that the command lacks.
fn complaints(text: &str) -> Vec<String> {
    let complaint = |arguments: Vec<&str>| {
        let error = Cli::try_parse_from(["blockpool"].iter().chain(&arguments)).err()?;
        let is_only_short = matches!(
            error.kind(),
            ErrorKind::MissingRequiredArgument
                | ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand
                | ErrorKind::DisplayHelp
        );
        (!is_only_short).then(|| format!("`{}`: {}", arguments.join(" "), error.kind()))
    };
    invocations(text).into_iter().filter_map(complaint).collect()
}

#[test]
fn every_quoted_command_fits_the_grammar() {
    let mut quotations: Vec<(String, String)> = Vec::new();
    for page in pages() {
        let code = page::read(&page).into_iter().filter(|code| !matches!(code.kind, Kind::Listing(_)));
        quotations.extend(code.map(|code| (code.place, code.text)));
    }
    // The alerts, the comments of the configuration and the unit, and the advice in the program's own messages.
    let sources = ["admin", "array", "blockpool", "connectors"].map(|name| files(&format!("crates/{name}/src"), ".rs"));
    for file in [files("packaging", ""), sources.concat()].concat() {
        let text = std::fs::read_to_string(repository().join(&file)).unwrap();
        for (start, _) in text.match_indices("`blockpool ") {
            let quotation = text[start + 1..].split('`').next().unwrap();
            // The program fills the whole command in.
            if quotation.starts_with("blockpool {") {
                continue;
            }
            let words = quotation.split_whitespace().filter(|word| !["\\", "///", "//!", "//", "#"].contains(word));
            quotations.push((file.clone(), words.collect::<Vec<_>>().join(" ")));
        }
    }
    let checked: usize = quotations.iter().map(|(_, text)| invocations(text).len()).sum();
    assert!(checked > 100, "only {checked} commands were found");
    let mut wrong = String::new();
    for (place, text) in &quotations {
        wrong.extend(complaints(text).iter().map(|complaint| format!("{place}: {complaint}\n")));
    }
    assert!(wrong.is_empty(), "{wrong}");
}

/// A procedure often continues on another page.
#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let anchor = |heading: &str| {
        heading.to_lowercase().replace(' ', "-").replace(|c: char| !c.is_alphanumeric() && c != '-', "")
    };
    let tops = [super::README, "CHANGELOG.md", "CONTRIBUTING.md"].map(str::to_owned);
    for page in files("docs", ".md").iter().chain(&tops).map(|page| repository().join(page)) {
        for event in pulldown_cmark::Parser::new(&std::fs::read_to_string(&page).unwrap()) {
            let Event::Start(Tag::Link { dest_url: link, .. }) = event else { continue };
            let (file, wanted) = link.split_once('#').unwrap_or((&link, ""));
            let file = if file.is_empty() { page.clone() } else { page.parent().unwrap().join(file) };
            let text = std::fs::read_to_string(&file).unwrap_or_default();
            let mut headings =
                text.lines().filter_map(|line| line.strip_prefix('#')?.trim_start_matches('#').strip_prefix(' '));
            let is_found = if wanted.is_empty() { file.exists() } else { headings.any(|it| anchor(it) == wanted) };
            assert!(is_found || link.starts_with("https:"), "{} links to {link}", page.display());
        }
    }
}

#[test]
fn these_checks_notice_a_step_that_is_left_out_and_a_wrong_word() {
    let markdown = "# Steps\n\nThere is `blockpool forget HOST`. Run `blockpool drain`.\n\n\
        1. `blockpool evacuate HOST`, and `blockpool status`\n\n   ```sh\n   true\n   ```\n\n\
        | To | Do |\n|---|---|\n| End | `systemctl stop blockpool` |\n";
    let guide = Procedure::of(page::parse("page", markdown), &["Steps"]);
    let not_run = || guide.not_run().iter().map(|code| code.text.trim()).collect::<Vec<_>>();
    assert_eq!(not_run(), ["blockpool drain", "blockpool evacuate HOST", "true", "systemctl stop blockpool"]);
    guide.next("true").script();
    guide.quoted("evacuate").with("HOST", "hv1").script();
    _ = guide.quoted("drain");
    assert_eq!(not_run(), ["blockpool drain", "systemctl stop blockpool"]);

    for wrong in ["blockpool dran", "disk remove NAME", "true && blockpool fence HOST --off", "blockpool forget a b"] {
        assert_eq!(complaints(wrong).len(), 1, "{wrong}");
    }
    assert!(complaints("blockpool disk delete").is_empty());
}
