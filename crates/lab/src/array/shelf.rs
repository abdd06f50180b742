//! The folder that holds the volumes' layers.

use super::layer::{Base, Header, Layer};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Where and how layers are stored.
pub struct Shelf {
    pub dir: PathBuf,
    pub volatile_cache: bool,
    pub store_patterns: bool,
    pub(super) next_layer: AtomicU64,
    pub(super) _lock: File,
}

impl Shelf {
    /// Makes a layer, and points the name at it in one step.
    pub fn add_layer(&self, name: &str, header: Header, parent: Option<Arc<Layer>>) -> io::Result<Arc<Layer>> {
        let id = self.next_layer.fetch_add(1, Ordering::Relaxed);
        let layer = Layer::create(&self.dir, id, header, parent)?;
        let link = self.dir.join(format!(".{id}.link"));
        std::os::unix::fs::symlink(Layer::file_name(id), &link)?;
        fs::rename(link, self.dir.join(name))?;
        Ok(Arc::new(layer))
    }

    pub(super) fn load_layer(&self, id: u64, loaded: &mut HashMap<u64, Arc<Layer>>) -> io::Result<Arc<Layer>> {
        if let Some(layer) = loaded.get(&id) {
            return Ok(layer.clone());
        }
        let mut layer = Layer::load(&self.dir, id)?;
        if let Base::Layer(parent) = layer.header.base {
            layer.parent = Some(self.load_layer(parent, loaded)?);
        }
        Ok(loaded.entry(id).or_insert(Arc::new(layer)).clone())
    }
}
