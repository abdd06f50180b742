//! `image index` as a daemon runs it, for an index that is lost (R13). The digest decides, so no operator has to.

use crate::Operator;
use crate::folders::{CheckedImage, Storage};
use anyhow::{Context, Result};
use blockpool_block::{ImageId, Incarnation};
use blockpool_cluster::etcd::Named;
use blockpool_config::Config;
use tokio::runtime::Handle;

/// Only the first of the hosts that wait for the index reads the image. More would do no harm.
pub fn mend_index(config: &Config, me: Incarnation, id: ImageId) -> Result<()> {
    Handle::current().block_on(Box::pin(async {
        let operator = Operator::connect(config).await?;
        let survey = operator.contacts.survey().await?;
        if survey.answers().any(|other| other.id < me && other.host.pool.images_awaiting_index.contains(&id)) {
            return Ok(());
        }
        let names = operator.etcd.names().await?.into_iter();
        let named = names.filter_map(|name| if let Named::Image(image) = name.named { Some(image) } else { None });
        let nameless = operator.users_of_nameless_images().await?.into_iter().map(|(_, image)| image);
        if let Some(image) = named.chain(nameless).find(|image| image.id == id)
            && CheckedImage::lacks_index(&Storage::of(&operator.array), &image).await
        {
            operator.index_image(&image.volume.name).await.with_context(|| format!("image {}", image.volume))?;
        }
        Ok(())
    }))
}
