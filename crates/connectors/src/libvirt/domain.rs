//! What the hook needs of a VM's XML.

use super::stamp::{Announcement, NAMESPACE, Stamp};
use anyhow::{Context, Result, ensure};
use blockpool_block::{AttachmentName, Token};
use blockpool_cluster::pins::pinned_disk;
use blockpool_cluster::vhost_paths::export_at;
use quick_xml::Reader;
use quick_xml::events::Event;
use roxmltree::{Document, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Deref;
use std::path::PathBuf;
use std::str::FromStr;

/// A VM goes by this and not by its name, which may be any text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uuid(String);

pub struct Domain {
    pub uuid: Uuid,
    pub name: String,
    pub sources: Vec<Source>,
    /// The names that its writable disks have in the VM.
    pub writable_targets: Vec<String>,
    /// By a local file, the export that it rests on, directly or through other files.
    pub overlays: BTreeMap<String, String>,
    /// The local files that libvirt knows to have no backing store.
    pub whole_files: Vec<String>,
    /// Each export with libvirt's number for it, which is another after each insertion.
    pub insertions: BTreeSet<(String, String)>,
    /// libvirt then takes a shutdown for a reboot, and calls no hook.
    pub restarts_on_poweroff: bool,
    /// Its memory is a memfd or huge pages, which a daemon maps for vhost-user. libvirt itself asks that it is shared.
    pub has_mappable_memory: bool,
    pub stamp: Stamp,
    pub announcement: Option<Announcement>,
    /// The XML before and after the place of the stamp.
    around_stamp: [String; 2],
}

/// An NBD export at a Unix socket, which may be another server's, or an export at its own vhost-user socket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Source {
    /// The NBD socket, also for vhost-user.
    pub socket: PathBuf,
    pub disk: String,
    pub access: Access,
    pub layer: Layer,
    /// The name in the VM of the device that reads it directly.
    pub target: Option<String>,
    /// QEMU holds requests while the connection is broken.
    pub reconnects: bool,
    pub is_vhost_user: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Access {
    /// A plain or a pinned name, which is read-only.
    Plain,
    /// `DISK@NAME`, which the hook attaches.
    Named(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    Raw,
    Qcow2,
    /// The firmware's variables, as a qcow2.
    Qcow2Variables,
    /// The backing store of an overlay that outlives the VM's run.
    Backing,
    /// A CD, or a disk with `<readonly/>`.
    ReadOnly,
}

impl Domain {
    pub fn parse(xml: &str) -> Result<Domain> {
        let readable = without_others_metadata(xml).context("can't read the VM's XML")?;
        let document = Document::parse(&readable).context("can't read the VM's XML")?;
        let root = document.root_element();
        let uuid_element = child(root, "uuid").context("the VM's XML has no UUID")?;
        let uuid = uuid_element.text().unwrap_or_default().parse()?;
        let parts = root.children().filter(|part| part.has_tag_name("devices") || part.has_tag_name("os"));
        let nodes = parts.flat_map(|part| part.descendants());
        let sources = nodes.clone().filter_map(Source::of).collect();
        let insertion = |node: Node| Some((node.attribute("name")?.into(), node.attribute("index")?.into()));
        let insertions = nodes.clone().filter(|node| node.has_tag_name("source")).filter_map(insertion).collect();
        let disks = nodes.clone().filter(|node| node.has_tag_name("disk"));
        let target = |disk| attribute_of(disk, "target", "dev");
        let writable_targets = disks.filter(|disk| child(*disk, "readonly").is_none()).filter_map(target).collect();
        let stores = nodes.filter(|node| node.has_tag_name("backingStore"));
        let file_on = |store: Node| attribute_of(store.parent_element()?, "source", "file");
        let exports = stores.clone().filter_map(|store| Some((store, attribute_of(store, "source", "name")?)));
        let overlays = exports
            .flat_map(|(store, export)| {
                let chain = store.ancestors().take_while(|node| node.has_tag_name("backingStore"));
                chain.filter_map(file_on).map(move |file| (file, export.clone()))
            })
            .filter(|(_, export)| export.contains('@'))
            .collect();
        let whole_files = stores.filter(|store| !store.has_children()).filter_map(file_on).collect();
        let metadata = child(root, "metadata");
        let element = metadata.and_then(|metadata| metadata.children().find(Stamp::is_element));
        let at_start_of = |node: Node| node.range().start..node.range().start;
        let (place, [open, close]) = match (element, metadata.and_then(|it| it.first_child()), metadata) {
            (Some(element), ..) => (element.range(), ["", ""]),
            (_, Some(first), _) => (at_start_of(first), ["", ""]),
            (.., empty) => (empty.map_or(at_start_of(uuid_element), |it| it.range()), ["<metadata>", "</metadata>"]),
        };
        let around_stamp = [[&xml[..place.start], open].concat(), [close, &xml[place.end..]].concat()];
        let (stamp, announcement) = element.map(Stamp::parse).transpose()?.unwrap_or_default();
        let on_poweroff = child(root, "on_poweroff").and_then(|it| it.text());
        let restarts_on_poweroff = on_poweroff.is_some_and(|action| action.contains("restart"));
        let backing = child(root, "memoryBacking");
        let is_memfd = backing.and_then(|it| attribute_of(it, "source", "type")).is_some_and(|it| it == "memfd");
        let has_mappable_memory = is_memfd || backing.is_some_and(|it| child(it, "hugepages").is_some());
        let name = child(root, "name").and_then(|it| it.text()).unwrap_or_default().into();
        Ok(Domain {
            uuid,
            name,
            sources,
            writable_targets,
            overlays,
            whole_files,
            insertions,
            restarts_on_poweroff,
            has_mappable_memory,
            stamp,
            announcement,
            around_stamp,
        })
    }

    pub fn xml_with_stamp(&self, element: &str) -> String {
        self.around_stamp.join(element)
    }
}

/// Puts as many spaces in the place of other programs' metadata, where libvirt accepts prefixes that are not declared.
pub fn without_others_metadata(xml: &str) -> Result<String> {
    let (mut reader, mut readable, mut parents) = (Reader::from_str(xml), xml.to_owned(), Vec::new());
    loop {
        let start = reader.buffer_position() as usize;
        let event = reader.read_event()?;
        let is_others = parents == [false, true] && !xml[start..reader.buffer_position() as usize].contains(NAMESPACE);
        match event {
            Event::Eof => return Ok(readable),
            Event::Start(tag) if is_others => _ = reader.read_to_end(tag.name())?,
            Event::Empty(_) if is_others => {}
            Event::Start(tag) => {
                parents.push(tag.name().as_ref() == "metadata");
                continue;
            }
            Event::End(_) => {
                parents.pop();
                continue;
            }
            _ => continue,
        }
        let end = reader.buffer_position() as usize;
        readable.replace_range(start..end, &" ".repeat(end - start));
    }
}

impl Source {
    /// None also for a written `DISK@TOKEN`, which is the operator's own attachment, and for a backing image's pinned name.
    pub fn of(node: Node) -> Option<Source> {
        let holder = node.parent_element().filter(|_| node.has_tag_name("source"))?;
        let is_vhost_user = holder.has_tag_name("disk") && holder.attribute("type") == Some("vhostuser");
        let (socket, export) = if is_vhost_user {
            export_at(node.attribute("path")?.as_ref())?
        } else {
            let is_nbd = node.attribute("protocol") == Some("nbd");
            let host = child(node, "host").filter(|host| is_nbd && host.attribute("transport") == Some("unix"))?;
            (host.attribute("socket")?.into(), node.attribute("name")?.into())
        };
        let (export, layer) = (&*export, Layer::of(holder));
        let (disk, access) = match export.split_once('@') {
            None => (export, Access::Plain),
            Some(_) if pinned_disk(export).is_some() => (export, Access::Plain),
            Some((_, pin)) if layer == Layer::ReadOnly && pin.parse::<Token>().is_ok() => (export, Access::Plain),
            Some((disk, name)) => (disk, name.parse::<AttachmentName>().ok().map(|_| Access::Named(name.into()))?),
        };
        let target = child(holder, "target").and_then(|it| it.attribute("dev")).map(Into::into);
        let seconds = attribute_of(node, "reconnect", if is_vhost_user { "timeout" } else { "delay" });
        let reconnects = seconds.is_some_and(|seconds| seconds != "0");
        Some(Source { socket, disk: disk.into(), access, layer, target, reconnects, is_vhost_user })
    }
}

impl Layer {
    pub fn is_written(self) -> bool {
        !matches!(self, Layer::Backing | Layer::ReadOnly)
    }

    fn of(holder: Node) -> Layer {
        let is_backing = holder.ancestors().any(|node| node.has_tag_name("backingStore"));
        let format = child(holder, "driver").and_then(|driver| driver.attribute("type")).or(holder.attribute("format"));
        match format {
            _ if is_backing => Layer::Backing,
            _ if child(holder, "readonly").is_some() => Layer::ReadOnly,
            Some("qcow2") if holder.has_tag_name("nvram") => Layer::Qcow2Variables,
            Some("qcow2") => Layer::Qcow2,
            _ => Layer::Raw,
        }
    }
}

fn child<'a, 'input>(node: Node<'a, 'input>, name: &str) -> Option<Node<'a, 'input>> {
    node.children().find(|child| child.has_tag_name(name))
}

fn attribute_of(node: Node, child_name: &str, attribute: &str) -> Option<String> {
    child(node, child_name)?.attribute(attribute).map(Into::into)
}

impl Uuid {
    /// The last writer of this VM's disks after libvirt has ended it for a snapshot.
    pub fn ended_for_snapshot(&self) -> Token {
        Token(u64::from_le_bytes(blake3::hash(self.as_bytes()).as_bytes().as_chunks().0[0]))
    }

    /// The last writer of a disk to which a migration of this VM was copying its storage when it failed.
    pub fn failed_copy(&self) -> Token {
        Token(self.ended_for_snapshot().0.wrapping_add(1))
    }
}

impl FromStr for Uuid {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Uuid> {
        let has_form = text.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
        ensure!(has_form && text.chars().all(|c| c == '-' || c.is_ascii_hexdigit()), "{text:?} is not a UUID");
        Ok(Uuid(text.to_ascii_lowercase()))
    }
}

impl Deref for Uuid {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Uuid {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn source(export: &str) -> String {
        format!("<source protocol='nbd' name='{export}'><host transport='unix' socket='/a&amp;b'/></source>")
    }

    #[test]
    fn exports_are_found_wherever_qemu_opens_them_and_nowhere_else() {
        let [store, top, base, image, token, cd, noted] =
            ["vars@x", "007@1e3", "base@x", "gold", "own@00000000000000ab", "cd", "noted@x"].map(source);
        let xml = format!(
            "<domain><uuid>11111111-2222-3333-4444-555555555555</uuid><metadata>{noted}</metadata>
             <os><nvram type='network'>{store}</nvram></os><devices>
             <disk><driver type='qcow2'/>{top}<backingStore>{base}<backingStore>{image}</backingStore></backingStore></disk>
             <disk>{token}</disk><disk>{cd}<readonly/></disk><!-- <disk>{noted}</disk> -->
             <disk><source protocol='nbd' name='far@x'><host name='far'/></source></disk></devices></domain>"
        );
        let named = |name: &str| Access::Named(name.into());
        let expected = [
            ("vars", named("x"), Layer::Raw),
            ("007", named("1e3"), Layer::Qcow2),
            ("base", named("x"), Layer::Backing),
            ("gold", Access::Plain, Layer::Backing),
            ("cd", Access::Plain, Layer::ReadOnly),
        ];
        let expected = expected.map(|(disk, access, layer)| Source {
            socket: "/a&b".into(),
            disk: disk.into(),
            access,
            layer,
            target: None,
            reconnects: false,
            is_vhost_user: false,
        });
        assert_eq!(Domain::parse(&xml).unwrap().sources, expected);
    }

    #[test]
    fn a_vhost_user_disk_is_known_by_its_sockets_path() {
        let disk = |path| {
            format!(
                "<disk type='vhostuser'><source path='{path}'><reconnect timeout='1'/></source><target dev='vda'/></disk>"
            )
        };
        let [ours, others] = ["/run/nbd.sock.vhost/vm1@x", "/run/spdk/vm1@x"].map(disk);
        let xml = format!(
            "<domain><uuid>11111111-2222-3333-4444-555555555555</uuid>
             <memoryBacking><source type='memfd'/></memoryBacking><devices>{ours}{others}</devices></domain>"
        );
        let expected = Source {
            socket: "/run/nbd.sock".into(),
            disk: "vm1".into(),
            access: Access::Named("x".into()),
            layer: Layer::Raw,
            target: Some("vda".into()),
            reconnects: true,
            is_vhost_user: true,
        };
        let domain = Domain::parse(&xml).unwrap();
        assert_eq!((domain.sources, domain.has_mappable_memory), (vec![expected], true));
    }

    #[test]
    fn a_uuid_cannot_lead_out_of_a_folder() {
        for text in ["", "../../../-2222-3333-4444-555555555555", "../../..-2222-3333-4444-555555555555"] {
            assert!(text.parse::<Uuid>().is_err(), "{text}");
        }
    }
}
