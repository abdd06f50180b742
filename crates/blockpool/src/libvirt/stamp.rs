//! A running VM's tokens, as an element of its `<metadata>`.
//!
//! libvirt copies that into a save file and sends it along with a migration, so the memory itself says which tokens it
//! belongs to, on any host. A stamp that is late or left over can only cause a refusal, since no token is used twice.

use anyhow::{Context, Result, anyhow};
use blockpool_block::Token;
use quick_xml::Writer;
use roxmltree::Node;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub const NAMESPACE: &str = "urn:blockpool:libvirt:1";
const ELEMENT: &str = "attachments";

/// By the names of the disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp(pub BTreeMap<String, Token>);

impl Stamp {
    pub fn is_element(node: &Node) -> bool {
        node.has_tag_name((NAMESPACE, ELEMENT))
    }

    pub fn of(element: Node) -> Result<Stamp> {
        let entry = |node: Node| {
            let (disk, token) = node.attribute("name").zip(node.attribute("token")).context("a disk has no token")?;
            anyhow::Ok((disk.to_owned(), token.parse().map_err(|why| anyhow!("{why}"))?))
        };
        let entries = element.children().filter(Node::is_element).map(entry).collect::<Result<_>>();
        entries.map(Stamp).context("blockpool's element in the VM's metadata is damaged")
    }

    pub fn token(&self, disk: &str) -> Option<Token> {
        self.0.get(disk).copied()
    }

    /// Without the namespace, which libvirt adds.
    pub fn to_xml(&self) -> Result<String> {
        let mut writer = Writer::new(Vec::new());
        writer.create_element(ELEMENT).write_inner_content(|writer| {
            self.0.iter().try_for_each(|(disk, token)| {
                let attributes = [("name", &**disk), ("token", &token.to_string())];
                writer.create_element("disk").with_attributes(attributes).write_empty().map(drop)
            })
        })?;
        Ok(String::from_utf8(writer.into_inner())?)
    }
}
