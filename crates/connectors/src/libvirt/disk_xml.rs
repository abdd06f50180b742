//! The `<disk>` element for a VM's XML.

use crate::manager::RECONNECT_SECONDS;
use crate::manager::site::{Manager, Site};
use anyhow::{Context, Result, anyhow};
use blockpool_admin::Operator;
use blockpool_block::AttachmentName;
use blockpool_cluster::vhost_paths::socket_of;
use clap::{Args, ValueEnum};
use quick_xml::Writer;
use std::io;
use std::path::Path;

#[derive(Args)]
pub struct DiskXml {
    /// The disk's name
    pub disk: String,
    /// Its name in the VM, on the virtio bus
    #[arg(long, default_value = "vda", value_name = "DEVICE")]
    pub target: String,
    /// The NAME in the export DISK@NAME. Two VMs must not share one, so by default it is drawn at random
    #[arg(long = "as", value_name = "NAME")]
    pub name: Option<String>,
    /// How QEMU is to read the disk's bytes
    #[arg(long, value_enum, default_value_t = Format::Raw)]
    pub format: Format,
    /// The image on which the disk holds a qcow2 overlay. It implies `--format qcow2`
    #[arg(long, value_name = "IMAGE", conflicts_with = "format")]
    pub backing: Option<String>,
    /// Only read it, by its pinned name. It may then also be an image, or DISK/SNAPSHOT
    // Lets many VMs share it. Off, since a VM usually writes to its disk (journal/pinned-names.md).
    #[arg(long, conflicts_with = "name")]
    pub read_only: bool,
    /// Use vhost-user in the place of NBD. The disk must be raw, and the VM's memory shared
    // As for `disk attach` (journal/vhost-user.md).
    #[arg(long, conflicts_with_all = ["format", "backing", "read_only"])]
    pub vhost_user: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Format {
    Raw,
    Qcow2,
}

pub async fn xml(config: &Path, request: &DiskXml) -> Result<String> {
    let site = Site::load(config, Manager::Libvirt)?;
    request.element(&site, &site.operator().await?, &request.attachment_name()?).await
}

impl DiskXml {
    pub(super) fn attachment_name(&self) -> Result<String> {
        let name = self.name.clone().unwrap_or_else(|| format!("vm-{:08x}", rand::random::<u32>()));
        name.parse::<AttachmentName>().map_err(|why| anyhow!("--as {name:?}: {why}"))?;
        Ok(name)
    }

    pub(super) async fn element(&self, site: &Site, operator: &Operator, name: &str) -> Result<String> {
        let export = if self.read_only {
            operator.pinned_export(&self.disk).await?
        } else {
            operator.attachments_of(&self.disk).await?;
            format!("{}@{name}", self.disk)
        };
        if self.vhost_user {
            return self.vhost_element(&socket_of(&site.socket, &export).map_err(anyhow::Error::msg)?);
        }
        let backing = match &self.backing {
            Some(image) => Some(operator.pinned_name_of(image).await?),
            None => None,
        };
        let socket = site.socket.to_str().context("the path of host.nbd_socket is not UTF-8")?;
        let format = if self.format == Format::Qcow2 || backing.is_some() { "qcow2" } else { "raw" };
        let driver = [("name", "qemu"), ("type", format), ("cache", "none"), ("discard", "unmap")];
        let on_errors = [("error_policy", "stop"), ("rerror_policy", "stop")];

        let mut writer = Writer::new_with_indent(Vec::new(), ' ', 2);
        let disk = writer.create_element("disk").with_attributes([("type", "network"), ("device", "disk")]);
        disk.write_inner_content(|writer| {
            writer.create_element("driver").with_attributes(driver).with_attributes(on_errors).write_empty()?;
            write_source(writer, &export, socket)?;
            if let Some(image) = &backing {
                writer.create_element("backingStore").with_attribute(("type", "network")).write_inner_content(
                    |writer| {
                        writer.create_element("format").with_attribute(("type", "raw")).write_empty()?;
                        write_source(writer, image, socket)?;
                        writer.create_element("backingStore").write_empty().map(drop)
                    },
                )?;
            }
            if self.read_only {
                writer.create_element("readonly").write_empty()?;
            }
            let target = [("dev", &*self.target), ("bus", "virtio")];
            writer.create_element("target").with_attributes(target).write_empty().map(drop)
        })?;
        Ok(String::from_utf8(writer.into_inner())?)
    }

    fn vhost_element(&self, socket: &Path) -> Result<String> {
        let socket = socket.to_str().context("the path of host.nbd_socket is not UTF-8")?;
        let mut writer = Writer::new_with_indent(Vec::new(), ' ', 2);
        let disk = writer.create_element("disk").with_attributes([("type", "vhostuser"), ("device", "disk")]);
        disk.write_inner_content(|writer| {
            writer.create_element("driver").with_attributes([("name", "qemu"), ("type", "raw")]).write_empty()?;
            let source = writer.create_element("source").with_attributes([("type", "unix"), ("path", socket)]);
            source.write_inner_content(|writer| {
                let every_second = [("enabled", "yes"), ("timeout", "1")];
                writer.create_element("reconnect").with_attributes(every_second).write_empty().map(drop)
            })?;
            let target = [("dev", &*self.target), ("bus", "virtio")];
            writer.create_element("target").with_attributes(target).write_empty().map(drop)
        })?;
        Ok(String::from_utf8(writer.into_inner())?)
    }
}

fn write_source(writer: &mut Writer<Vec<u8>>, export: &str, socket: &str) -> io::Result<()> {
    let source = writer.create_element("source").with_attributes([("protocol", "nbd"), ("name", export)]);
    source.write_inner_content(|writer| {
        writer.create_element("host").with_attributes([("transport", "unix"), ("socket", socket)]).write_empty()?;
        writer
            .create_element("reconnect")
            .with_attribute(("delay", &*RECONNECT_SECONDS.to_string()))
            .write_empty()
            .map(drop)
    })?;
    Ok(())
}
