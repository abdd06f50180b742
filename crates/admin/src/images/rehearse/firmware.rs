//! Which firmware an image needs, and where this machine has it.

use anyhow::{Context, Result};
use serde_json::Value;
use std::collections::BTreeMap;
use std::path::PathBuf;

const SECTOR_BYTES: usize = 512;
/// The boot record, the header of a GPT, and its usual 128 entries.
pub(super) const TABLES_BYTES: usize = 34 * SECTOR_BYTES;
const GPT_ENTRY_BYTES: usize = 128;
/// The type of an EFI system partition, as a GPT stores it and as a boot record does.
const EFI_GUID: [u8; 16] = *b"\x28\x73\x2a\xc1\x1f\xf8\xd2\x11\xba\x4b\x00\xa0\xc9\x3e\xc9\x3b";
const EFI_TYPE: u8 = 0xef;
const TYPES_IN_BOOT_RECORD: [usize; 4] = [450, 466, 482, 498];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Firmware {
    Bios,
    Uefi,
}

impl Firmware {
    /// By the first bytes of a disk. None if neither could boot it.
    pub(super) fn of(tables: &[u8]) -> Option<Firmware> {
        if tables.get(SECTOR_BYTES - 2..SECTOR_BYTES)? != [0x55, 0xaa] {
            return None;
        }
        let entries = tables.get(2 * SECTOR_BYTES..).filter(|_| tables[SECTOR_BYTES..].starts_with(b"EFI PART"));
        let has_efi_partition = TYPES_IN_BOOT_RECORD.iter().any(|place| tables[*place] == EFI_TYPE)
            || entries.unwrap_or_default().chunks(GPT_ENTRY_BYTES).any(|entry| entry.starts_with(&EFI_GUID));
        Some(if has_efi_partition { Firmware::Uefi } else { Firmware::Bios })
    }

    pub(super) fn word(self) -> &'static str {
        match self {
            Firmware::Bios => "BIOS",
            Firmware::Uefi => "UEFI",
        }
    }

    /// QEMU's arguments.
    pub(super) fn arguments(self) -> Result<Vec<String>> {
        if self == Firmware::Bios {
            return Ok(Vec::new());
        }
        let read = |path: PathBuf| serde_json::from_slice(&std::fs::read(path).ok()?).ok();
        descriptors().into_iter().filter_map(read).find_map(|it| flash_drives(&it)).context(
            "this machine has no UEFI firmware for QEMU; install the package ovmf, or if the image also boots by BIOS, \
             add --firmware bios",
        )
    }
}

/// The files by which distributions describe their firmware, in the order of QEMU's `docs/interop/firmware.json`.
fn descriptors() -> Vec<PathBuf> {
    let own = std::env::var_os("XDG_CONFIG_HOME").map(PathBuf::from);
    let own = own.or_else(|| Some(std::env::home_dir()?.join(".config")));
    let folders = [PathBuf::from("/usr/share"), "/etc".into()].into_iter().chain(own);
    let files = folders.flat_map(|folder| std::fs::read_dir(folder.join("qemu/firmware"))).flatten().flatten();
    BTreeMap::from_iter(files.map(|file| (file.file_name(), file.path()))).into_values().collect()
}

/// None unless this describes a UEFI for PCs without Secure Boot, which boots signed and unsigned systems alike.
fn flash_drives(descriptor: &Value) -> Option<Vec<String>> {
    let lists = |key: &str, word: &str| descriptor[key].as_array().is_some_and(|all| all.iter().any(|it| it == word));
    let is_for_pc = descriptor["targets"].as_array()?.iter().any(|target| target["architecture"] == "x86_64");
    let drive = |part: &str, access: &str| {
        let part = &descriptor["mapping"][part];
        let (format, file) = (part["format"].as_str()?, part["filename"].as_str()?.replace(',', ",,"));
        Some(["-drive".into(), format!("if=pflash,format={format},{access},file={file}")])
    };
    let drives = [drive("executable", "readonly=on")?, drive("nvram-template", "snapshot=on")?];
    (is_for_pc && lists("interface-types", "uefi") && !lists("features", "secure-boot")).then(|| drives.concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn the_partitions_tell_the_firmware() {
        let disk = |parts: &[(usize, &[u8])]| {
            let mut tables = vec![0; TABLES_BYTES];
            parts.iter().for_each(|(place, bytes)| tables[*place..][..bytes.len()].copy_from_slice(bytes));
            Firmware::of(&tables)
        };
        let (signature, gpt) = ((510, &[0x55, 0xaa][..]), (512, &b"EFI PART"[..]));
        assert_eq!(disk(&[]), None);
        assert_eq!(disk(&[signature]), Some(Firmware::Bios));
        assert_eq!(disk(&[signature, gpt]), Some(Firmware::Bios));
        assert_eq!(disk(&[signature, (1024, &EFI_GUID)]), Some(Firmware::Bios));
        assert_eq!(disk(&[signature, gpt, (1024 + 14 * 128, &EFI_GUID)]), Some(Firmware::Uefi));
        assert_eq!(disk(&[signature, (466, &[EFI_TYPE])]), Some(Firmware::Uefi));
        (0..1100).for_each(|length| _ = Firmware::of(&[0x55, 0xaa].repeat(550)[..length]));
    }

    #[test]
    fn only_a_uefi_for_pcs_without_secure_boot_is_taken() {
        let descriptor = |architecture: &str, feature: &str| {
            let file = |name: &str| json!({"filename": name, "format": "raw"});
            flash_drives(&json!({
                "interface-types": ["uefi"],
                "mapping": {"executable": file("/a,b/code"), "nvram-template": file("/vars")},
                "targets": [{"architecture": architecture}],
                "features": [feature],
            }))
        };
        let drives = "-drive if=pflash,format=raw,readonly=on,file=/a,,b/code -drive if=pflash,format=raw,snapshot=on,file=/vars";
        assert_eq!(descriptor("x86_64", "acpi-s3").unwrap().join(" "), drives);
        assert_eq!(
            [descriptor("x86_64", "secure-boot"), descriptor("aarch64", ""), flash_drives(&json!(1))],
            [None, None, None]
        );
    }
}
