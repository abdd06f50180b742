//! A hash of all that happens in a run, for showing that a change to the code alters no behaviour.
//!
//! It covers values and not names, so renaming a type, a variant or a field leaves it the same.

use crate::queue::Nanos;
use blockpool_host::{Message, Output};
use std::fmt::{self, Write};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;

#[derive(Default)]
pub struct Digest {
    hasher: DefaultHasher,
    text: String,
    wire: Vec<u8>,
}

impl Digest {
    /// Adds the time, and those words of the text that are values: booleans, and all that contain a digit.
    pub fn add_text(&mut self, now: Nanos, text: fmt::Arguments) {
        now.hash(&mut self.hasher);
        self.text.clear();
        let _ = self.text.write_fmt(text);
        let is_value = |word: &&str| matches!(*word, "true" | "false") || word.bytes().any(|it| it.is_ascii_digit());
        let words = self.text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        words.filter(is_value).for_each(|word| word.hash(&mut self.hasher));
    }

    /// Adds what `add_text` misses of an output: which variant it is, and a message's bytes.
    pub fn add_output(&mut self, output: &Output) {
        discriminant(output).hash(&mut self.hasher);
        match output {
            Output::Send { to, message } => {
                to.hash(&mut self.hasher);
                self.add_message(message);
            }
            Output::Reply { reply, .. } => discriminant(reply).hash(&mut self.hasher),
            Output::Array { op, .. } => discriminant(op).hash(&mut self.hasher),
            Output::Etcd { op, .. } => discriminant(op).hash(&mut self.hasher),
            _ => {}
        }
    }

    fn add_message(&mut self, message: &Message) {
        self.wire.clear();
        message.encode(&mut self.wire);
        self.wire.hash(&mut self.hasher);
    }

    pub fn finish(&self) -> u64 {
        self.hasher.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest_of(now: Nanos, text: &str) -> u64 {
        let mut digest = Digest::default();
        digest.add_text(now, format_args!("{text}"));
        digest.finish()
    }

    #[test]
    fn times_and_values_count_but_names_do_not() {
        let digest = digest_of(1, "Read { tag: 7, quiet: true }");
        assert_eq!(digest, digest_of(1, "Fetch { number: 7, is_idle: true }"));
        assert_ne!(digest, digest_of(2, "Read { tag: 7, quiet: true }"));
        assert_ne!(digest, digest_of(1, "Read { tag: 8, quiet: true }"));
        assert_ne!(digest, digest_of(1, "Read { tag: 7, quiet: false }"));
    }
}
