//! Images' trace volumes, as the operator's commands see them. Hosts fill them by themselves.

use crate::Operator;
use crate::on_array::make_anew;
use anyhow::Result;
use blockpool_array::Error;
use blockpool_block::{BLOCK_BYTES, Volume, VolumeId};
use blockpool_pool::boot_trace::{self, Boot, Header, SLOTS};

impl Operator {
    /// Does nothing if the image has one.
    pub(crate) async fn create_trace_volume(&self, image: VolumeId) -> Result<()> {
        let volume = Volume::boot_trace(image);
        if self.array.sync(&volume).await.is_err() {
            make_anew(&self.array, &volume).await?;
        }
        Ok(())
    }

    /// The boots of the newest save that is whole. [`boot_trace::merge`] makes them one trace.
    pub async fn read_boot_trace(&self, image: VolumeId) -> Result<Vec<Boot>> {
        let volume = Volume::boot_trace(image);
        let mut saves = Vec::new();
        for (offset, header) in self.trace_headers(image).await? {
            let slot = self.array.read(&volume, offset, header.blocks() as usize * BLOCK_BYTES).await?;
            saves.extend(boot_trace::decode(image, &slot).map(|boots| (header.generation, boots)));
        }
        Ok(saves.into_iter().max_by_key(|(generation, _)| *generation).map(|(_, boots)| boots).unwrap_or_default())
    }

    /// Those that are valid, each with its slot's offset.
    pub(crate) async fn trace_headers(&self, image: VolumeId) -> Result<Vec<(u64, Header)>> {
        let (volume, mut headers) = (Volume::boot_trace(image), Vec::new());
        for offset in (0..SLOTS).map(slot_offset) {
            let head = match self.array.read(&volume, offset, BLOCK_BYTES).await {
                Err(Error::Gone(_) | Error::NotFound(_)) => break,
                head => head?,
            };
            headers.extend(Header::parse(image, &head).map(|header| (offset, header)));
        }
        Ok(headers)
    }

    /// Gives an image a first trace, which any that the hosts save will supersede.
    pub async fn write_boot_trace(&self, image: VolumeId, boots: &[Boot]) -> Result<()> {
        let volume = Volume::boot_trace(image);
        self.array.store(&volume, slot_offset(0), boot_trace::encode(image, 0, boots).into()).await?;
        Ok(self.array.sync(&volume).await?)
    }
}

fn slot_offset(generation: u64) -> u64 {
    boot_trace::slot_start(generation) * BLOCK_BYTES as u64
}
