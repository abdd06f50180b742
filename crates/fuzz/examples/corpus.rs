//! Writes the well-formed samples to `fuzz/corpus`, for libFuzzer to start from.

use blockpool_fuzz::samples;

fn main() -> std::io::Result<()> {
    let targets = [
        ("vhost_rings", samples::vhost_rings()),
        ("vhost_messages", samples::vhost_messages()),
        ("nbd_server", samples::nbd_server()),
        ("nbd_client", samples::nbd_client()),
        ("index", samples::index()),
        ("manifest", samples::manifest()),
        ("head", samples::head()),
        ("segment", samples::segment()),
        ("map_page", samples::map_page()),
        ("boot_trace", samples::boot_trace()),
    ];
    for (target, samples) in targets {
        let folder = format!("{}/../../fuzz/corpus/{target}", env!("CARGO_MANIFEST_DIR"));
        std::fs::create_dir_all(&folder)?;
        for (index, sample) in samples.iter().enumerate() {
            std::fs::write(format!("{folder}/sample-{index}"), sample)?;
        }
    }
    Ok(())
}
