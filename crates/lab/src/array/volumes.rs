//! All volumes. In the folder, each is a symbolic link from its name to its top layer's file, and each identity
//! is one to a volume's name. A manifest is a plain file.

use super::Options;
use super::layer::{Base, Header, Layer};
use super::shelf::Shelf;
use super::volume::Volume;
use blockpool_array::manifests::ManifestName;
use blockpool_array::{Error, check_name, command};
use blockpool_block::VolumeId;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use tokio::sync::SetOnce;

const MAX_VOLUME_BYTES: u64 = 1 << 43;
const MARKER: &str = ".marker";

/// A volume as its connections see it.
pub struct Shared {
    /// By which faults name it.
    pub path: PathBuf,
    volume: RwLock<Option<Volume>>,
    /// Connections end with the volume, so that a new one of the same name is not mistaken for it.
    pub deleted: SetOnce<()>,
}

pub struct Volumes {
    shelf: Arc<Shelf>,
    catalog: Mutex<Catalog>,
}

struct Catalog {
    by_name: BTreeMap<String, Arc<Shared>>,
    identities: HashMap<VolumeId, String>,
    manifests: BTreeMap<ManifestName, Vec<u8>>,
    /// The identities whose first manifest may be added.
    prepared: HashSet<VolumeId>,
}

impl Shared {
    fn new(volume: Volume) -> Arc<Shared> {
        Arc::new(Shared { path: volume.path(), volume: RwLock::new(Some(volume)), deleted: SetOnce::new() })
    }

    /// Zero once it is deleted.
    pub fn size_bytes(&self) -> u64 {
        self.view(|volume| Ok(volume.top.header.size_bytes)).unwrap_or(0)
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
        let dir = dir.canonicalize()?;
        let lock = File::open(&dir)?;
        lock.try_lock().map_err(|_| io::Error::other("another array is using it"))?;
        let paths = fs::read_dir(&dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        let next_layer = paths.iter().filter_map(|path| layer_id(path)).max().map_or(0, |id| id + 1).into();
        let shelf = Arc::new(Shelf { dir, volatile_cache, store_patterns, next_layer, _lock: lock });

        let (mut layers, mut by_name) = (HashMap::new(), BTreeMap::new());
        for path in &paths {
            let name = path.file_name().and_then(|name| name.to_str()).filter(|name| check_name(name).is_ok());
            if let (Some(name), Some(id)) = (name, fs::read_link(path).ok().and_then(|target| layer_id(&target))) {
                let top = shelf.load_layer(id, &mut layers)?;
                by_name.insert(name.to_owned(), Shared::new(Volume::new(name, shelf.clone(), top)));
            }
        }
        let mut identities = HashMap::new();
        for (path, id) in paths.iter().filter_map(|path| Some((path, identity(path)?))) {
            match fs::read_link(path)?.to_string_lossy().into_owned() {
                name if by_name.contains_key(&name) => drop(identities.insert(id, name)),
                _left_by_a_crash => fs::remove_file(path)?,
            }
        }
        let manifest = |path: &PathBuf| {
            let name = ManifestName::parse(path.file_name()?.to_str()?)?;
            Some(fs::read(path).map(|content| (name, content)))
        };
        let manifests = paths.iter().filter_map(manifest).collect::<io::Result<_>>()?;
        Ok(Volumes { shelf, catalog: Mutex::new(Catalog { by_name, identities, manifests, prepared: HashSet::new() }) })
    }

    pub fn read_marker(&self) -> Result<Option<Vec<u8>>, Error> {
        match fs::read(self.shelf.dir.join(MARKER)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            content => content.map(Some).map_err(failed),
        }
    }

    pub fn write_marker(&self, content: &[u8], old: Option<Vec<u8>>) -> Result<(), Error> {
        let _alone = self.catalog();
        if self.read_marker()? != old {
            return Ok(());
        }
        let draft = self.shelf.dir.join(format!("{MARKER}.new"));
        fs::write(&draft, content).and_then(|()| fs::rename(draft, self.shelf.dir.join(MARKER))).map_err(failed)
    }

    pub fn prepare_manifest(&self, id: VolumeId) {
        self.catalog().prepared.insert(id);
    }

    /// False if the name is taken.
    pub fn add_manifest(&self, name: ManifestName, content: Vec<u8>) -> Result<bool, Error> {
        let mut catalog = self.catalog();
        if catalog.manifests.contains_key(&name) {
            return Ok(false);
        } else if name.number == 0 && !catalog.prepared.remove(&name.volume) {
            return Err(Error::Gone(name.volume.to_string()));
        }
        let (draft, path) = (self.shelf.dir.join(".manifest.new"), self.shelf.dir.join(name.to_string()));
        fs::write(&draft, &content).and_then(|()| fs::rename(draft, path)).map_err(failed)?;
        catalog.manifests.insert(name, content);
        Ok(true)
    }

    pub fn read_manifest(&self, name: ManifestName) -> Option<Vec<u8>> {
        self.catalog().manifests.get(&name).cloned()
    }

    pub fn remove_manifest(&self, name: ManifestName) -> Result<(), Error> {
        let mut catalog = self.catalog();
        if name.number == 0 {
            catalog.prepared.remove(&name.volume);
        }
        let remove = |_| fs::remove_file(self.shelf.dir.join(name.to_string())).map_err(failed);
        catalog.manifests.remove(&name).map_or(Ok(()), remove)
    }

    pub fn manifest_names(&self) -> Vec<String> {
        self.catalog().manifests.keys().map(ManifestName::to_string).collect()
    }

    pub fn names(&self) -> Vec<String> {
        self.catalog().by_name.keys().cloned().collect()
    }

    /// By its name, or by the export's name for one of its identities.
    pub fn get(&self, export: &str) -> Result<Arc<Shared>, Error> {
        let catalog = self.catalog();
        let identified = command::identity_in(export).and_then(|id| catalog.identities.get(&id));
        let name = identified.map_or(export, String::as_str);
        catalog.by_name.get(name).cloned().ok_or_else(|| Error::NotFound(export.into()))
    }

    pub fn create(&self, name: &str, id: Option<VolumeId>, size_bytes: u64, base: Base) -> Result<(), Error> {
        check_size(size_bytes)?;
        self.add(name, id, Header { size_bytes, base }, None)
    }

    pub fn grow(&self, export: &str, size_bytes: u64) -> Result<(), Error> {
        check_size(size_bytes)?;
        self.get(export)?.change(|volume| volume.grow(size_bytes)).map_err(failed)
    }

    pub fn clone_volume(&self, name: &str, id: Option<VolumeId>, from: &str) -> Result<(), Error> {
        let parent = self.get(from)?.change(|volume| volume.flush().map(|()| volume.top.clone())).map_err(failed)?;
        self.add(name, id, Header { base: Base::Layer(parent.id), ..parent.header }, Some(parent))
    }

    /// Gives the volume's size, and its other identities.
    pub fn adopt(&self, name: &str, id: VolumeId) -> Result<(u64, Vec<VolumeId>), Error> {
        let mut catalog = self.catalog();
        let size_bytes = catalog.by_name.get(name).ok_or_else(|| Error::NotFound(name.into()))?.size_bytes();
        let others = catalog.identities_of(name);
        self.identify(&mut catalog, name, id)?;
        Ok((size_bytes, others))
    }

    pub fn release(&self, id: VolumeId) -> Result<(), Error> {
        self.forget(&mut self.catalog(), id)
    }

    pub fn delete(&self, id: VolumeId) -> Result<(), Error> {
        let mut catalog = self.catalog();
        let Some(name) = catalog.identities.get(&id).cloned() else { return Ok(()) };
        let Some(shared) = catalog.by_name.remove(&name) else { return Ok(()) };
        _ = shared.deleted.set(());
        let volume = shared.volume.write().expect("not poisoned").take();
        fs::remove_file(self.shelf.dir.join(&name)).map_err(failed)?;
        catalog.identities_of(&name).into_iter().try_for_each(|id| self.forget(&mut catalog, id))?;
        self.remove_layers(volume)
    }

    /// Layers stay for as long as a clone rests on them.
    fn remove_layers(&self, volume: Option<Volume>) -> Result<(), Error> {
        let mut next = volume.map(|volume| volume.top);
        while let Some(layer) = next.and_then(Arc::into_inner) {
            Layer::paths(&self.shelf.dir, layer.id).into_iter().try_for_each(fs::remove_file).map_err(failed)?;
            next = layer.parent;
        }
        Ok(())
    }

    fn add(&self, name: &str, id: Option<VolumeId>, header: Header, parent: Option<Arc<Layer>>) -> Result<(), Error> {
        check_name(name)?;
        let mut catalog = self.catalog();
        if catalog.by_name.contains_key(name) {
            return Err(Error::Exists(name.into()));
        }
        id.map_or(Ok(()), |id| self.identify(&mut catalog, name, id))?;
        let top = self.shelf.add_layer(name, header, parent).map_err(failed);
        let top = top.inspect_err(|_| _ = id.map(|id| self.forget(&mut catalog, id)))?;
        catalog.by_name.insert(name.into(), Shared::new(Volume::new(name, self.shelf.clone(), top)));
        Ok(())
    }

    fn identify(&self, catalog: &mut Catalog, name: &str, id: VolumeId) -> Result<(), Error> {
        std::os::unix::fs::symlink(name, self.identity_link(id)).map_err(failed)?;
        catalog.identities.insert(id, name.into());
        Ok(())
    }

    fn forget(&self, catalog: &mut Catalog, id: VolumeId) -> Result<(), Error> {
        catalog.identities.remove(&id).map_or(Ok(()), |_| fs::remove_file(self.identity_link(id)).map_err(failed))
    }

    fn identity_link(&self, id: VolumeId) -> PathBuf {
        self.shelf.dir.join(format!(".{}", command::export_name(id)))
    }

    fn catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock().expect("not poisoned")
    }
}

impl Catalog {
    fn identities_of(&self, name: &str) -> Vec<VolumeId> {
        self.identities.iter().filter(|(_, named)| *named == name).map(|(id, _)| *id).collect()
    }
}

fn identity(link: &Path) -> Option<VolumeId> {
    command::identity_in(link.file_name()?.to_str()?.strip_prefix('.')?)
}

fn check_size(size_bytes: u64) -> Result<(), Error> {
    if size_bytes > MAX_VOLUME_BYTES {
        return Err(Error::Failed("the stand-in array's volumes hold at most 8 TiB".into()));
    }
    Ok(())
}

fn layer_id(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.strip_prefix('.')?.strip_suffix(".layer")?.parse().ok()
}

pub fn failed(error: io::Error) -> Error {
    Error::Failed(format!("the stand-in array's storage: {error}"))
}
