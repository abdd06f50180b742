//! Resets (D12).

use crate::rig::Rig;
use blockpool_block::DiskId;
use blockpool_disk::{Command, CommandError};
use blockpool_store::Change;

fn reset(rig: &Rig, disk: DiskId) -> Command {
    Command::Alter { change: Change::Reset { origin: None }, seen: rig.head(disk).attachments_since }
}

#[test]
fn a_late_or_repeated_reset_spares_the_vm_that_has_started_since() {
    for is_repeated in [false, true] {
        let mut rig = Rig::of(3);
        let disk = rig.create();
        let late = reset(&rig, disk);
        if is_repeated {
            rig.command(1, disk, late.clone()).unwrap();
        }
        let client = rig.attach(0, disk);
        rig.write(client, 0, 4);
        assert_eq!(rig.command(1, disk, late), Err(CommandError::Overtaken));
        rig.write(client, 4, 4);
        rig.assert_written(client, 0, 8);
    }
}
