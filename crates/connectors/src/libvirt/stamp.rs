//! blockpool's element of a running VM's `<metadata>`.
//!
//! libvirt copies that into a save file and sends it along with a migration, so the memory itself says which tokens it
//! belongs to, on any host.
//!
//! ```xml
//! <attachments serial="…">
//!   <disk name="vm1" token="…"/>
//!   <unplugged name="scratch" token="…"/>
//!   <resumed name="vm1" token="…"/>
//!   <shared name="apps" version="…"/>
//!   <restore serial="…"><disk name="vm1" token="…"/></restore>  <!-- or <migration>, until the VM runs -->
//! </attachments>
//! ```

use anyhow::{Context, Result, anyhow};
use blockpool_block::Token;
use blockpool_cluster::etcd::Versions;
use quick_xml::Writer;
use roxmltree::Node;
use std::collections::BTreeMap;
use std::io;

pub const NAMESPACE: &str = "urn:blockpool:libvirt:1";
const ELEMENT: &str = "attachments";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// Tells copies of the memory apart that have the same tokens. Releases before 0.3.0 wrote none.
    pub serial: Option<u64>,
    /// Its host's libvirt doesn't tell the hook that a VM has migrated.
    pub cannot_migrate: bool,
    /// The site's disks kept their versions when the VM arrived, so a revert can judge them by these tokens.
    pub has_lineage: bool,
    /// By the names of the disks.
    pub tokens: BTreeMap<String, Token>,
    /// The last tokens of the disks that had left the VM before a migration or a save.
    pub unplugged: BTreeMap<String, Token>,
    /// The last writers that the VM was restored on, which stay until it writes.
    pub resumed: BTreeMap<String, Token>,
    /// The versions that the VM's read-only disks had when it got them on this host.
    pub shared: Versions,
}

/// What a save under a stamp leaves as a disk's last writer.
pub struct SaveNames {
    /// If no other copy of the memory has that stamp.
    pub certain: Token,
    /// If the operator must say which file is the save.
    pub unconfirmed: Token,
}

/// `prepare` is called alike for a start, a migration and a restore. The call before it may change the XML, and says
/// there that the VM brings its memory along.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announcement {
    pub way: Way,
    /// The stamp that the memory came with.
    pub from: Stamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Migration,
    Restore,
}

impl Way {
    fn tag(self) -> &'static str {
        match self {
            Way::Migration => "migration",
            Way::Restore => "restore",
        }
    }
}

impl Stamp {
    pub fn new(tokens: BTreeMap<String, Token>) -> Stamp {
        Stamp { serial: Some(rand::random()), tokens, ..Stamp::default() }
    }

    pub fn is_element(node: &Node) -> bool {
        node.has_tag_name((NAMESPACE, ELEMENT))
    }

    pub fn parse(element: Node) -> Result<(Stamp, Option<Announcement>)> {
        let announced = |way: Way| Some((way, element.children().find(|it| it.has_tag_name(way.tag()))?));
        let announcement = [Way::Migration, Way::Restore].into_iter().find_map(announced);
        let announcement = announcement.map(|(way, node)| Stamp::of(node).map(|from| Announcement { way, from }));
        Ok((Stamp::of(element)?, announcement.transpose()?))
    }

    fn of(element: Node) -> Result<Stamp> {
        const DAMAGED: &str = "blockpool's element in the VM's metadata is damaged";
        let entries = |tag: &str, key: &str| {
            let entry = |node: Node| {
                let (disk, token) = node.attribute("name").zip(node.attribute(key)).context("a disk has no token")?;
                anyhow::Ok((disk.to_owned(), token.parse().map_err(|why| anyhow!("{why}"))?))
            };
            let nodes = element.children().filter(|it| it.has_tag_name(tag));
            nodes.map(entry).collect::<Result<BTreeMap<String, Token>>>().context(DAMAGED)
        };
        Ok(Stamp {
            serial: element.attribute("serial").map(str::parse).transpose().context(DAMAGED)?,
            cannot_migrate: element.attribute("migrates") == Some("no"),
            has_lineage: element.attribute("lineage") == Some("yes"),
            tokens: entries("disk", "token")?,
            unplugged: entries("unplugged", "token")?,
            resumed: entries("resumed", "token")?,
            shared: entries("shared", "version")?.into_iter().map(|(name, version)| (name, version.0)).collect(),
        })
    }

    pub fn token(&self, disk: &str) -> Option<Token> {
        self.tokens.get(disk).copied()
    }

    /// A save may come before the stamp has the disk's token. It then goes by the VM and the serial number.
    pub fn save_names(&self, vm: &str, disk: &str) -> SaveNames {
        if let Some(token) = self.token(disk) {
            return SaveNames { unconfirmed: token, certain: Token(token.0 ^ self.serial.unwrap_or(0)) };
        }
        let hash = blake3::hash(format!("{vm} {}", self.serial.unwrap_or(0)).as_bytes());
        let [unconfirmed, certain] = [0, 1].map(|n| Token(u64::from_le_bytes(hash.as_bytes().as_chunks().0[n])));
        SaveNames { unconfirmed, certain }
    }

    /// Without the namespace, which libvirt adds.
    pub fn to_xml(&self) -> Result<String> {
        self.element(ELEMENT, None, "")
    }

    pub fn to_xml_with_namespace(&self) -> Result<String> {
        self.element(ELEMENT, Some(NAMESPACE), "")
    }

    pub fn to_xml_with(&self, Announcement { way, from }: &Announcement) -> Result<String> {
        self.element(ELEMENT, Some(NAMESPACE), &from.element(way.tag(), None, "")?)
    }

    fn element(&self, tag: &str, namespace: Option<&str>, more_xml: &str) -> Result<String> {
        let (mut writer, serial) = (Writer::new(Vec::new()), self.serial.map(|serial| serial.to_string()));
        let attributes = [
            namespace.map(|it| ("xmlns", it)),
            serial.as_deref().map(|it| ("serial", it)),
            self.cannot_migrate.then_some(("migrates", "no")),
            self.has_lineage.then_some(("lineage", "yes")),
        ];
        writer.create_element(tag).with_attributes(attributes.into_iter().flatten()).write_inner_content(|writer| {
            let entries = (self.tokens.iter().map(|(disk, token)| ("disk", disk, "token", *token)))
                .chain(self.unplugged.iter().map(|(disk, token)| ("unplugged", disk, "token", *token)))
                .chain(self.resumed.iter().map(|(disk, token)| ("resumed", disk, "token", *token)))
                .chain(self.shared.iter().map(|(name, version)| ("shared", name, "version", Token(*version))));
            for (tag, name, key, value) in entries {
                let attributes = [("name", &**name), (key, &value.to_string())];
                writer.create_element(tag).with_attributes(attributes).write_empty()?;
            }
            io::Write::write_all(writer.get_mut(), more_xml.as_bytes())
        })?;
        Ok(String::from_utf8(writer.into_inner())?)
    }
}
