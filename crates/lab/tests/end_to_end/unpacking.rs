//! `image import` of other formats, compressed files and pipes, all made by the real tools.

use crate::harness::{Cluster, MIB, Run, assert_same, program, random_bytes, tool};
use rustix::fs::inotify;
use std::fs;

/// In the lab's folder, where `import` is `blockpool image import`.
fn shell(cluster: &Cluster, script: &str) -> String {
    let script = format!("import() {{ \"$BLOCKPOOL\" image import \"$@\"; }}\n{script}");
    let mut bash = tool("bash");
    bash.env("BLOCKPOOL", program("blockpool")).env("BLOCKPOOL_CONFIG", cluster.config_path());
    bash.current_dir(cluster.path("")).args(["-euo", "pipefail", "-c", &script]).succeeds()
}

/// With the file `raw`, which has zeros in its middle and at its end.
fn start() -> (Cluster, Vec<u8>) {
    let cluster = Cluster::start();
    let content = [random_bytes(1, MIB), vec![0; MIB], random_bytes(2, MIB), vec![0; MIB]].concat();
    cluster.file("raw", &content);
    (cluster, content)
}

#[track_caller]
fn assert_refused(cluster: &Cluster, file: &str, reason: &str) {
    let images = || {
        let rows: Vec<serde_json::Value> = serde_json::from_str(&cluster.ok("image list --json")).unwrap();
        Vec::from_iter(rows.iter().map(|row| row["pinned_name"].clone()))
    };
    let before = images();
    // Options may follow the name.
    let refusal = cluster.fails(&format!("image import golden {}", cluster.path(file)));
    assert!(refusal.contains(reason), "{file}: {refusal}");
    assert_eq!(images(), before);
}

#[test]
fn each_format_and_compression_gives_the_same_image_from_a_file_and_from_a_pipe() {
    let (cluster, content) = start();
    let ways = [
        ("raw", "cp raw packed"),
        ("qcow2", "qemu-img convert -O qcow2 raw packed"),
        ("QCOW2", "qemu-img convert -O qcow2 -c -o compat=0.10 raw packed"),
        ("qcow2", "qemu-img convert -O qcow2 -o preallocation=metadata raw packed"),
        ("vmdk", "qemu-img convert -O vmdk raw packed"),
        ("vmdk", "qemu-img convert -O vmdk -o subformat=streamOptimized raw packed"),
        ("vhdx", "qemu-img convert -O vhdx raw packed"),
        ("vhd", "qemu-img convert -O vpc -o force_size raw packed"),
        ("vhd", "qemu-img convert -O vpc -o force_size,subformat=fixed raw packed"),
        ("vdi", "qemu-img convert -O vdi raw packed"),
        ("raw.gz", "gzip -1 <raw >packed; truncate -s +70K packed"),
        ("zst", "cat raw | zstd --long=28 >packed"),
        ("qcow2.xz", "qemu-img convert -O qcow2 raw inner; xz -0 <inner >packed"),
    ];
    // In two streams, as parallel compressors write them.
    let in_halves =
        |(suffix, tool)| (suffix, format!("(head -c 2M raw | {tool} -1; tail -c 2M raw | {tool} -1) >packed"));
    let tools = [("gz", "gzip"), ("raw.xz", "xz"), ("zst", "zstd"), ("zst", "pzstd"), ("bz2", "bzip2")];
    let ways = ways.map(|(format, way)| (format, way.to_owned())).into_iter().chain(tools.map(in_halves));
    for (number, (format, way)) in ways.enumerate() {
        let is_raw = format.starts_with("raw") || ["gz", "zst", "bz2"].contains(&format);
        let proof = if is_raw { "--size 4M" } else { "" };
        shell(&cluster, &format!("{way}; cat packed | import pipe{number} - --format {format} {proof}"));
        shell(&cluster, &format!("mv packed disk.{format}; import file{number} disk.{format}"));
        for image in ["file", "pipe"] {
            assert_same(&way, &cluster.content(&cluster.uri(0, &format!("{image}{number}"))), &content);
        }
    }
}

#[test]
fn a_refusal_says_what_to_type_for_a_file_whose_name_misleads() {
    let (cluster, content) = start();
    shell(&cluster, "qemu-img convert -O qcow2 raw cloud.img; xz -0k cloud.img; cp cloud.img.xz download");
    shell(
        &cluster,
        "cp raw raw.qcow2; gzip <raw >gzip.xz; cp cloud.img cloud.vmdk; qemu-img convert -O vpc -o force_size,subformat=fixed raw azure",
    );
    for (number, file) in
        ["cloud.img", "cloud.img.xz", "download", "raw.qcow2", "gzip.xz", "cloud.vmdk", "azure"].into_iter().enumerate()
    {
        let import = format!("image import image{number} {}", cluster.path(file));
        let advised = |command: &str| {
            let refusal = cluster.fails(command);
            let format = refusal.split_once("add --format ").expect(&refusal).1.split([';', '\n']).next().unwrap();
            format!("{import} --format {format}")
        };
        // Only decompressing shows what is inside.
        let command = if file == "download" { advised(&advised(&import)) } else { advised(&import) };
        cluster.ok(&command);
        assert_same(file, &cluster.content(&cluster.uri(0, &format!("image{number}"))), &content);
    }
}

#[test]
fn a_size_or_a_checksum_shows_that_the_file_is_whole() {
    let (cluster, content) = start();
    let sum = |file: &str| format!("--sha256 $(sha256sum <{file} | cut -c-64)");
    shell(&cluster, "head -c 3M raw >short; head -c 1M raw >stalled; truncate -s 4M stalled; gzip -k raw short");
    for (command, why) in [
        ("cat raw | import golden -".into(), "add --size"),
        ("cat raw | import golden - --as-is".into(), "add --size"),
        ("cat short.gz | import golden - --format raw.gz".into(), "add --size"),
        ("cat short.gz | import golden - --format raw.gz --size 4M".into(), "as --size says"),
        ("cat short.gz | import golden - --size 4M".into(), "add --format raw.gz"),
        ("cat short | import golden - --size 4M".into(), "as --size says"),
        ("cat raw raw | import golden - --size 4M".into(), "as --size says"),
        ("import golden short.gz --size 4M".into(), "as --size says"),
        (format!("cat short | import golden - {}", sum("raw")), "its SHA-256 is"),
        (format!("import golden stalled {}", sum("raw")), "its SHA-256 is"),
        (format!("import golden short.gz {}", sum("raw.gz")), "its SHA-256 is"),
    ] {
        let refusal = shell(&cluster, &format!("! {command} 2>&1"));
        assert!(refusal.contains(why), "{command}: {refusal}");
    }
    shell(
        &cluster,
        &format!("cat raw | import golden - {0}; import file raw {0}; import redirected - <raw", sum("raw")),
    );
    shell(&cluster, &format!("import packed raw.gz --size 4M {}", sum("raw.gz")));
    for image in ["golden", "file", "redirected", "packed"] {
        assert_same(image, &cluster.content(&cluster.uri(0, image)), &content);
    }
}

#[test]
fn as_is_unpacks_nothing() {
    let (cluster, _) = start();
    shell(
        &cluster,
        "qemu-img convert -O qcow2 raw q; gzip <raw >g; import q q --as-is; import g <(cat g) --as-is --size $(wc -c <g)",
    );
    for name in ["q", "g"] {
        let file = fs::read(cluster.path(name)).unwrap();
        assert_same(name, &cluster.connect(0, name).read(0, file.len()), &file);
    }
}

#[test]
fn a_stream_that_a_guest_has_compressed_is_not_taken_for_its_disk() {
    let (cluster, content) = start();
    shell(&cluster, "gzip -1 <raw >vm.raw; cp vm.raw packed.raw.gz; truncate -s 8M vm.raw");
    assert_refused(&cluster, "vm.raw", "--as-is");
    shell(&cluster, "qemu-img convert -f raw -O vpc -o force_size,subformat=fixed vm.raw vm.vhd");
    assert_refused(&cluster, "vm.vhd", "begins like a gzip file");
    shell(&cluster, "import packed packed.raw.gz");
    assert_same("packed", &cluster.content(&cluster.uri(0, "packed")), &content);
}

#[test]
fn no_file_that_a_header_names_is_opened() {
    let (cluster, _) = start();
    let script = r#"
mkdir other
for format in raw vmdk; do qemu-img convert -O $format raw other/$format; done
qemu-img create -f qcow2 -F raw -b "$PWD/other/raw" overlay; gzip -k overlay
qemu-img create -f qcow2 -o "data_file=$PWD/other/data,data_file_raw=on" external 1M
qemu-img create -f vmdk -F vmdk -b "$PWD/other/vmdk" child
qemu-img create -f vmdk -o subformat=monolithicFlat other/list.vmdk 1M
sed "s|list-flat|$PWD/other/&|" other/list.vmdk >list
# A sparse file with no capacity of its own, and that list as its descriptor.
qemu-img create -f vmdk embedded 1M
dd if=list of=embedded seek=1 conv=notrunc; dd if=/dev/zero of=embedded bs=1 seek=12 count=8 conv=notrunc
qemu-img create -f vpc differencing 1M; printf '\4' | dd of=differencing bs=1 seek=63 conv=notrunc
"#;
    shell(&cluster, script);
    let watch = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&watch, cluster.path("other"), inotify::WatchFlags::OPEN).unwrap();
    let was_opened = || rustix::io::read(&watch, &mut [0; 4096]).is_ok();
    let qcow2 = ["overlay", "overlay.gz", "external"].map(|file| (file, "qcow2"));
    let vmdk = ["child", "list", "embedded"].map(|file| (file, "vmdk"));
    for (file, format) in [&qcow2[..], &vmdk, &[("differencing", "vhd")]].concat() {
        assert_refused(&cluster, file, &format!("--format {format}"));
        assert_refused(&cluster, &format!("{file} --format {format}"), "depends on another file");
        assert!(!was_opened(), "{file}");
    }
    for file in ["overlay", "external", "child", "list", "embedded"] {
        shell(&cluster, &format!("qemu-img convert -O raw {file} followed"));
        assert!(was_opened(), "qemu-img alone follows the name in {file}");
    }
}

#[test]
fn what_is_no_whole_disk_is_refused_and_leaves_the_name_free() {
    let (cluster, _) = start();
    shell(&cluster, "tar cf tar raw; gzip -k tar; python3 -m zipfile -c zip raw; echo '<!DOCTYPE html>Gone' >page");
    for file in ["tar", "tar.gz", "zip", "page"] {
        assert_refused(&cluster, file, "is no disk");
    }
    for (tool, file) in [("gzip", "cut.gz"), ("xz", "cut.xz"), ("zstd", "cut.zst"), ("bzip2", "cut.bz2")] {
        shell(&cluster, &format!("{tool} -1 <raw >{file}; truncate -s -2 {file}"));
        assert_refused(&cluster, file, "can't be read to its end");
    }
    for format in
        ["qcow2", "qcow2 -c", "vmdk", "vmdk -o subformat=streamOptimized", "vhdx -o block_size=1M", "vpc", "vdi"]
    {
        for lost in ["20K", "1500K"] {
            let file = format!("{}-{lost}.{}", format.replace(' ', ""), format.split(' ').next().unwrap());
            shell(
                &cluster,
                &format!("head -c 3M raw >full; qemu-img convert -O {format} full {file}; truncate -s -{lost} {file}"),
            );
            assert_refused(&cluster, &file, "can't import");
        }
    }
    shell(&cluster, "qemu-img convert -O vmdk -o subformat=twoGbMaxExtentSparse raw split.vmdk");
    assert_refused(&cluster, "split-s001.vmdk", "can't import");
    assert!(shell(&cluster, "! true | import golden - --size 0B 2>&1").contains("not 0 bytes"));
    shell(&cluster, "import golden raw");
}

#[test]
fn a_terminal_shows_the_progress() {
    let (cluster, _) = start();
    let script = r#"qemu-img convert -O qcow2 raw q.qcow2; TERM=xterm script -qec '"$BLOCKPOOL" image import q q.qcow2' /dev/null"#;
    let shown = shell(&cluster, script);
    assert!(["reading [", "converting [", "importing ["].iter().all(|bar| shown.contains(bar)), "{shown}");
}

#[test]
fn a_guests_header_hides_none_of_a_raw_disk() {
    let (cluster, content) = start();
    let formats =
        ["qcow2", "qcow2 -c", "vmdk", "vmdk -o subformat=streamOptimized", "vhdx", "vpc -o force_size", "vdi"];
    for (number, format) in formats.into_iter().enumerate() {
        shell(&cluster, &format!("qemu-img convert -O {format} raw inner.raw; cat inner.raw raw >disk"));
        assert_refused(&cluster, "disk", "neither its name nor --format says so");
        assert_refused(&cluster, "inner.raw", "neither its name nor --format says so");
        let suffix = format.split(' ').next().unwrap().replace("vpc", "vhd");
        shell(&cluster, &format!("gzip -1 <disk >disk.{suffix}.gz; import named{number} disk.{suffix}.gz"));
        assert_same(format, &cluster.content(&cluster.uri(0, &format!("named{number}"))), &content);
    }
}

#[test]
fn a_compressed_qcow2_that_lacks_a_few_bytes_is_refused() {
    let (cluster, _) = start();
    let content = Vec::from_iter(random_bytes(3, MIB).iter().map(|byte| byte | 0xc0));
    cluster.file("dense", &content);
    for (number, options) in ["compat=0.10", "extended_l2=on", "compression_type=zstd"].into_iter().enumerate() {
        shell(&cluster, &format!("qemu-img convert -f raw -c -O qcow2 -o {options} dense whole"));
        let whole = fs::read(cluster.path("whole")).unwrap();
        let last = whole.iter().rposition(|byte| *byte != 0).unwrap();
        for lost in [8, 600, 20_000] {
            cluster.file("cut", &whole[..last - lost]);
            assert_refused(&cluster, "cut --format qcow2", "is cut short");
        }
        // Older versions of QEMU don't pad the last cluster.
        cluster.file("unpadded", &whole[..whole.len().min(last + 4)]);
        shell(&cluster, &format!("import unpadded{number} unpadded --format qcow2"));
        assert_same(options, &cluster.content(&cluster.uri(0, &format!("unpadded{number}"))), &content);
    }
}

/// Versions before 10 are played by a wrapper, which goes by the geometry unless it is told otherwise.
#[test]
fn a_vhds_size_doesnt_depend_on_the_version_of_qemu_img() {
    let (cluster, content) = start();
    shell(&cluster, "qemu-img convert -O vpc -o force_size raw vhd");
    let mut file = fs::read(cluster.path("vhd")).unwrap();
    for start in [0, file.len() - 512] {
        let footer = &mut file[start..start + 512];
        footer[28..32].copy_from_slice(b"vbox");
        footer[56..60].copy_from_slice(&[0, 120, 4, 17]);
        footer[64..68].fill(0);
        let sum: u32 = footer.iter().map(|byte| u32::from(*byte)).sum();
        footer[64..68].copy_from_slice(&(!sum).to_be_bytes());
    }
    cluster.file("vhd", &file);
    let script = r#"
mkdir earlier; cat >earlier/qemu-img <<'END'
#!/bin/bash
by_geometry='"vpc","force_size_calc":"chs"'
[[ $* = *force_size_calc* ]] || set -- "${@/\"vpc\"/$by_geometry}"
PATH=${PATH#*:} exec qemu-img "$@"
END
chmod +x earlier/qemu-img; PATH=$PWD/earlier:$PATH import golden vhd --format vhd
"#;
    shell(&cluster, script);
    assert_same("the image", &cluster.content(&cluster.uri(0, "golden")), &content);
}
