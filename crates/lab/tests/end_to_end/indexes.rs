//! Images' indexes (R13): the commands that write them, and what hosts gain from them.

use crate::harness::{Cluster, MIB, assert_same, random_bytes};
use crate::in_and_out::{array_bytes, on_array};
use blockpool_block::{Volume, VolumeId};
use blockpool_lab::cluster::Backend;
use serde_json::Value;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

const BLOCK: usize = 4096;

fn on_files() -> Cluster {
    Cluster::with(|spec| spec.backend = Backend::Files)
}

fn row(cluster: &Cluster, image: &str) -> Value {
    let rows: Vec<Value> = serde_json::from_str(&cluster.ok("image list --json")).unwrap();
    rows.into_iter().find(|row| row["name"] == image).expect("the image should be listed")
}

fn index_files(cluster: &Cluster) -> Vec<PathBuf> {
    let paths = fs::read_dir(cluster.volumes_dir()).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.to_string_lossy().contains("/_blockpool-index-")).collect()
}

fn overwrite(path: &Path, offset: usize, bytes: &[u8]) {
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(bytes, offset as u64).unwrap();
    file.sync_all().unwrap();
}

#[test]
fn adopting_an_image_reads_its_content_once_and_none_of_its_holes() {
    let (cluster, content) = (Cluster::start(), random_bytes(1, MIB));
    on_array(&cluster, async |array| {
        let volume = Volume::new("golden", VolumeId(1), 100 << 30);
        array.create(&volume).await?;
        array.store(&volume, 0, content.clone().into()).await?;
        array.store(&volume, 70 << 30, content.clone().into()).await?;
        array.release("golden", volume.id).await
    });
    let written = array_bytes(&cluster, "write");
    cluster.ok("image adopt golden");
    assert_eq!(row(&cluster, "golden")["indexed"], true);
    assert_eq!(array_bytes(&cluster, "read"), BLOCK + 2 * MIB);
    // The header, and for each stretch two pieces and two blocks above them.
    assert_eq!(array_bytes(&cluster, "write") - written, 9 * BLOCK);
    assert_same("the image", &cluster.connect(0, "golden").read(70 << 30, MIB), &content);
}

#[test]
fn a_huge_sparse_file_is_imported_or_adopted_at_once_and_its_index_goes_with_the_image() {
    let (cluster, content) = (on_files(), random_bytes(1, MIB + 5));
    let (source, size) = (cluster.volumes_dir().join("adopted"), (1 << 40) + content.len());
    File::create(&source).unwrap();
    overwrite(&source, 1 << 40, &content);
    cluster.ok(&format!("image import imported {}", source.display()));
    cluster.ok("image adopt adopted");
    assert_eq!(index_files(&cluster).len(), 2);
    for index in index_files(&cluster).iter().map(|path| path.metadata().unwrap()) {
        assert!(index.len() as usize <= size * 8 / 1000 && index.blocks() * 512 < MIB as u64);
    }
    for image in ["imported", "adopted"] {
        assert_same(image, &cluster.connect(0, image).read(1 << 40, content.len()), &content);
    }
    cluster.ok("image delete imported");
    cluster.ok("image release adopted");
    assert_eq!(index_files(&cluster), [] as [PathBuf; 0]);
    assert_eq!(fs::read_dir(cluster.volumes_dir().join(".blockpool/volumes")).unwrap().count(), 1, "the metadata's");
}

#[test]
fn an_index_is_made_later_and_repaired_but_never_made_to_fit_a_changed_image() {
    let (cluster, content) = (on_files(), random_bytes(1, 4 * MIB));
    let image = cluster.volumes_dir().join("golden");
    fs::write(&image, &content).unwrap();
    cluster.ok("image adopt golden --no-index");
    cluster.ok("disk clone vm --from golden");
    let mut client = cluster.connect(0, "vm");
    client.write(0, &content[..BLOCK]);
    assert!(row(&cluster, "golden")["indexed"] == false && index_files(&cluster).is_empty());

    cluster.ok("image index golden");
    assert_eq!(row(&cluster, "golden")["indexed"], true);
    client.write(BLOCK, &content[BLOCK..2 * BLOCK]);
    assert_same("the clone", &client.read(0, content.len()), &content);

    let index = &index_files(&cluster)[0];
    let whole = fs::read(index).unwrap();
    let replace = || fs::rename(cluster.file("stranger", &whole[BLOCK..]), index).unwrap();
    let harms: [&dyn Fn(); 4] = [
        &|| overwrite(index, BLOCK, b"damage"),
        &|| fs::write(index, b"short").unwrap(),
        &|| fs::remove_file(index).unwrap(),
        &replace,
    ];
    for harm in harms {
        harm();
        cluster.ok("image index golden");
        assert_same("the repaired index", &fs::read(index).unwrap(), &whole);
    }

    overwrite(&image, MIB, b"change");
    assert!(cluster.fails("image index golden").contains("has changed"));
    assert_same("the index", &fs::read(index).unwrap(), &whole);
}
