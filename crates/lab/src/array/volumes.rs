//! All volumes. In the folder, each is a symbolic link from its name to its top layer's file.

use super::Options;
use super::layer::{Base, Header, Layer};
use super::volume::Volume;
use blockpool_array::{Error, check_name};
use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use tokio::sync::SetOnce;

const MAX_VOLUME_BYTES: u64 = 1 << 43;

/// Where and how layers are stored.
pub struct Shelf {
    dir: PathBuf,
    pub volatile_cache: bool,
    pub store_patterns: bool,
    next_layer: AtomicU64,
    _lock: File,
}

/// A volume as its connections see it.
pub struct Shared {
    pub size_bytes: u64,
    volume: RwLock<Option<Volume>>,
    /// Connections end with the volume, so that a new one of the same name is not mistaken for it.
    pub deleted: SetOnce<()>,
}

pub struct Volumes {
    shelf: Arc<Shelf>,
    by_name: Mutex<BTreeMap<String, Arc<Shared>>>,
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

    fn load_layer(&self, id: u64, loaded: &mut HashMap<u64, Arc<Layer>>) -> io::Result<Arc<Layer>> {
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

impl Shared {
    fn new(volume: Volume) -> Arc<Shared> {
        let size_bytes = volume.top.header.size_bytes;
        Arc::new(Shared { size_bytes, volume: RwLock::new(Some(volume)), deleted: SetOnce::new() })
    }

    pub fn view<T>(&self, view: impl FnOnce(&Volume) -> io::Result<T>) -> io::Result<T> {
        view(self.volume.read().expect("not poisoned").as_ref().ok_or(io::ErrorKind::NotFound)?)
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Volume) -> io::Result<T>) -> io::Result<T> {
        change(self.volume.write().expect("not poisoned").as_mut().ok_or(io::ErrorKind::NotFound)?)
    }
}

impl Volumes {
    pub fn load(options: &Options) -> io::Result<Volumes> {
        let Options { dir, volatile_cache, store_patterns, .. } = options.clone();
        fs::create_dir_all(&dir)?;
        let lock = File::open(&dir)?;
        lock.try_lock().map_err(|_| io::Error::other("another array is using it"))?;
        let paths = fs::read_dir(&dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        let next_layer = paths.iter().filter_map(|path| layer_id(path)).max().map_or(0, |id| id + 1).into();
        let shelf = Arc::new(Shelf { dir, volatile_cache, store_patterns, next_layer, _lock: lock });

        let (mut layers, mut by_name) = (HashMap::new(), BTreeMap::new());
        for path in paths {
            let name = path.file_name().and_then(|name| name.to_str()).filter(|name| check_name(name).is_ok());
            if let (Some(name), Some(id)) = (name, fs::read_link(&path).ok().and_then(|target| layer_id(&target))) {
                let top = shelf.load_layer(id, &mut layers)?;
                by_name.insert(name.to_owned(), Shared::new(Volume::new(name, shelf.clone(), top)));
            }
        }
        Ok(Volumes { shelf, by_name: Mutex::new(by_name) })
    }

    pub fn names(&self) -> Vec<String> {
        self.by_name().keys().cloned().collect()
    }

    pub fn get(&self, name: &str) -> Result<Arc<Shared>, Error> {
        self.by_name().get(name).cloned().ok_or_else(|| Error::NotFound(name.into()))
    }

    pub fn create(&self, name: &str, size_bytes: u64, base: Base) -> Result<(), Error> {
        if size_bytes > MAX_VOLUME_BYTES {
            return Err(Error::Failed("the stand-in array's volumes hold at most 8 TiB".into()));
        }
        self.add(name, Header { size_bytes, base }, None)
    }

    pub fn clone_volume(&self, name: &str, from: &str) -> Result<(), Error> {
        let parent = self.get(from)?.change(|volume| volume.flush().map(|()| volume.top.clone())).map_err(failed)?;
        self.add(name, Header { base: Base::Layer(parent.id), ..parent.header }, Some(parent))
    }

    /// Layers stay for as long as a clone rests on them.
    pub fn delete(&self, name: &str) -> Result<(), Error> {
        let mut by_name = self.by_name();
        let shared = by_name.remove(name).ok_or_else(|| Error::NotFound(name.into()))?;
        _ = shared.deleted.set(());
        let mut next = shared.volume.write().expect("not poisoned").take().map(|volume| volume.top);
        fs::remove_file(self.shelf.dir.join(name)).map_err(failed)?;
        while let Some(layer) = next.and_then(Arc::into_inner) {
            fs::remove_file(self.shelf.dir.join(Layer::file_name(layer.id))).map_err(failed)?;
            next = layer.parent;
        }
        Ok(())
    }

    fn add(&self, name: &str, header: Header, parent: Option<Arc<Layer>>) -> Result<(), Error> {
        check_name(name)?;
        let mut by_name = self.by_name();
        if by_name.contains_key(name) {
            return Err(Error::Exists(name.into()));
        }
        let top = self.shelf.add_layer(name, header, parent).map_err(failed)?;
        by_name.insert(name.into(), Shared::new(Volume::new(name, self.shelf.clone(), top)));
        Ok(())
    }

    fn by_name(&self) -> MutexGuard<'_, BTreeMap<String, Arc<Shared>>> {
        self.by_name.lock().expect("not poisoned")
    }
}

fn layer_id(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.strip_prefix('.')?.strip_suffix(".layer")?.parse().ok()
}

pub fn failed(error: io::Error) -> Error {
    Error::Failed(format!("the stand-in array's storage: {error}"))
}
