//! The names and sizes that an image or a disk may have.

use anyhow::{Context, Result, bail, ensure};
pub(crate) use blockpool_block::SECTOR_BYTES;

/// Addresses of blocks then fit 32 bits.
const MAX_DISK_BYTES: u64 = 16 << 40;
/// Leaves room for a dot and an identity in the longest name that a volume may have.
pub(crate) const KEPT_NAME_CHARS: usize = 183;

pub(crate) fn check_name(name: &str) -> Result<()> {
    blockpool_array::check_name(name)?;
    ensure!(!name.starts_with('_'), "names that begin with '_' are blockpool's own; choose another than {name}");
    Ok(())
}

pub(crate) fn check_size(size_bytes: u64) -> Result<()> {
    ensure!(
        (1..=MAX_DISK_BYTES).contains(&size_bytes),
        "the size must be from 1 byte to 16 TiB, not {size_bytes} bytes"
    );
    Ok(())
}

/// A size in bytes, from one as qemu-img takes it, or with KiB, MiB and so on. What may mean something else is refused.
pub fn parse_size(text: &str) -> Result<u64> {
    let (number, unit) = text.split_at(text.find(|it: char| !it.is_ascii_digit() && it != '.').unwrap_or(text.len()));
    let number: f64 = number.parse().ok().context("write a number and a unit, such as 40G")?;
    let shift = match &*unit.trim().to_ascii_lowercase() {
        "" if number < SECTOR_BYTES as f64 => bail!("a number alone counts bytes; add a unit, as in {text}G"),
        "" | "b" => 0,
        "k" | "ki" | "kib" => 10,
        "m" | "mi" | "mib" => 20,
        "g" | "gi" | "gib" => 30,
        "t" | "ti" | "tib" => 40,
        "p" | "pi" | "pib" => 50,
        _ => bail!("use K, M, G or T, which are powers of 1024 as in qemu-img, or a number of bytes"),
    };
    // Every size that a disk may have is exact as an f64.
    Ok((number * (1u64 << shift) as f64).ceil() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_mean_what_they_do_to_qemu_img_or_are_refused() {
        for (text, bytes) in [("40G", 40 << 30), ("40 GiB", 40 << 30), ("500m", 500 << 20), ("1.5T", 3 << 39)] {
            assert_eq!(parse_size(text).unwrap(), bytes, "{text}");
        }
        assert_eq!(parse_size("17592186044415").unwrap(), MAX_DISK_BYTES - 1);
        for text in ["40", "0", "40GB", "", "G", "-1G", "1e3", "1.2.3G", "40é"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
        assert!(check_size(parse_size("99999999999999999999999T").unwrap()).is_err());
    }
}
