//! Reads the commands out of a Markdown page.

use crate::harness::repository;
use pulldown_cmark::{CodeBlockKind, Event, Options, Parser, Tag, TagEnd};
use std::cell::Cell;
use std::rc::Rc;

#[derive(Clone, Debug, PartialEq)]
pub enum Kind {
    /// A block of `sh`.
    Shell,
    /// A block in another language, or in none.
    Listing(String),
    /// Quoted in a list or a table, or after the word "run".
    Instruction,
    /// Quoted anywhere else.
    Mention,
}

/// A block or a quotation on a page.
#[derive(Clone, Debug)]
pub struct Code {
    /// The page and the line.
    pub place: String,
    pub heading: String,
    pub kind: Kind,
    pub text: String,
    was_run: Rc<Cell<bool>>,
}

impl Code {
    /// Fills in a placeholder, such as `NAME`.
    #[track_caller]
    pub fn with(mut self, placeholder: &str, value: &str) -> Code {
        assert!(self.text.contains(placeholder), "{} has no {placeholder}", self.place);
        self.text = self.text.replace(placeholder, value);
        self
    }

    /// The text, for a caller that is about to run it.
    pub fn script(&self) -> &str {
        self.was_run.set(true);
        &self.text
    }

    /// Whether some test has to run it: every shell block, and every instruction that changes something.
    pub fn needs_test(&self) -> bool {
        const PROGRAMS: &str = "apt blockpool cp etcdctl ln mv nbdcopy qemu-img rm rsync systemctl";
        const READING: [&str; 3] = ["blockpool status", "blockpool disk list", "blockpool image list"];
        let is_command = self.text.split_once(' ').is_some_and(|(first, _)| PROGRAMS.split(' ').any(|it| it == first));
        let only_reads = READING.iter().any(|command| self.text.starts_with(command));
        self.kind == Kind::Shell || self.kind == Kind::Instruction && is_command && !only_reads
    }
}

/// `page` is a path in the repository.
pub fn read(page: &str) -> Vec<Code> {
    parse(page, &std::fs::read_to_string(repository().join(page)).expect(page))
}

pub fn parse(page: &str, markdown: &str) -> Vec<Code> {
    let (mut found, mut heading, mut lists_and_tables) = (Vec::new(), "", 0);
    let mut events = Parser::new_ext(markdown, Options::ENABLE_TABLES).into_offset_iter();
    while let Some((event, range)) = events.next() {
        let before = &markdown[..range.start];
        let (kind, text) = match event {
            Event::Start(Tag::CodeBlock(block)) => {
                let lines = events.by_ref().map_while(|(event, _)| match event {
                    Event::Text(line) => Some(line.into_string()),
                    _ => None,
                });
                let kind = match block {
                    CodeBlockKind::Fenced(language) if &*language == "sh" => Kind::Shell,
                    CodeBlockKind::Fenced(language) => Kind::Listing(language.into_string()),
                    CodeBlockKind::Indented => Kind::Listing(String::new()),
                };
                (kind, lines.collect())
            }
            Event::Code(text) => {
                let follows_run =
                    before.split_whitespace().next_back().is_some_and(|it| it.eq_ignore_ascii_case("run"));
                (
                    if lists_and_tables > 0 || follows_run { Kind::Instruction } else { Kind::Mention },
                    text.into_string(),
                )
            }
            other => {
                match other {
                    Event::Start(Tag::Heading { .. }) => heading = markdown[range].trim_start_matches('#').trim(),
                    Event::Start(Tag::List(_) | Tag::Table(_)) => lists_and_tables += 1,
                    Event::End(TagEnd::List(_) | TagEnd::Table) => lists_and_tables -= 1,
                    _ => {}
                }
                continue;
            }
        };
        let place = format!("{page}:{}", before.matches('\n').count() + 1);
        found.push(Code { place, heading: heading.to_owned(), kind, text, was_run: Rc::default() });
    }
    found
}

/// The code under some headings of a page, each up to the next heading of any level.
pub struct Procedure {
    code: Vec<Code>,
    blocks_taken: Cell<usize>,
}

impl Procedure {
    #[track_caller]
    pub fn read(page: &str, headings: &[&str]) -> Procedure {
        Procedure::of(read(page), headings)
    }

    #[track_caller]
    pub fn of(mut code: Vec<Code>, headings: &[&str]) -> Procedure {
        code.retain(|it| headings.contains(&&*it.heading));
        for heading in headings {
            assert!(code.iter().any(|it| it.heading == *heading), "there is no code under a heading {heading:?}");
        }
        Procedure { code, blocks_taken: Cell::new(0) }
    }

    /// The next shell block, so that the page decides the order. `words` only show which block the test expects.
    #[track_caller]
    pub fn next(&self, words: &str) -> Code {
        let index = self.blocks_taken.replace(self.blocks_taken.get() + 1);
        let block = self.code.iter().filter(|it| it.kind == Kind::Shell).nth(index).expect("there is no further block");
        assert!(block.text.contains(words), "the next block, at {}, has no `{words}`", block.place);
        block.clone()
    }

    /// The first quotation or listing that has these words.
    #[track_caller]
    pub fn quoted(&self, words: &str) -> Code {
        let found = self.code.iter().find(|it| it.kind != Kind::Shell && it.text.contains(words));
        found.unwrap_or_else(|| panic!("nothing quotes `{words}`")).clone()
    }

    /// For a test that this machine can't run.
    pub fn skip(&self) {
        self.code.iter().for_each(|code| code.was_run.set(true));
    }

    /// What needs a test and has not been run. A command that is quoted twice has to be run once.
    pub fn not_run(&self) -> Vec<&Code> {
        let was_run = |code: &Code| {
            code.was_run.get()
                || code.kind != Kind::Shell && self.code.iter().any(|it| it.was_run.get() && it.text == code.text)
        };
        self.code.iter().filter(|it| it.needs_test() && !was_run(it)).collect()
    }
}
