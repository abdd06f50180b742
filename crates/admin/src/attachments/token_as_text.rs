//! A token in JSON, as the text that commands print.

use blockpool_block::Token;
use serde::{Deserialize, Deserializer, Serializer, de};

pub fn serialize<S: Serializer>(token: &Token, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(token)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Token, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
}
